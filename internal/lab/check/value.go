package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// A cell is the number of the slot that a value belongs to, or ownCell for the resource's.
type cell int64

const ownCell cell = -1

func cellOf(slot *uint32) cell {
	if slot == nil {
		return ownCell
	}
	return cell(*slot)
}

// A value is one version of what is in a cell.
type value struct {
	cell           cell
	version, token uint64
	data           string
	deleted        bool
}

// A put is all of one terminal's attempts to write one value. Together they
// take effect once at most.
type put struct {
	value
	writer   terminal
	first    *event
	possible bool    // some attempt was not refused
	from     instant // its first attempt, or the first that was not refused
	by       instant // when it was known to have been written
}

func gatherPuts(r *resource) (puts []*put) {
	type key struct {
		value
		writer terminal
	}
	known, byValue := map[key]*put{}, map[value][]*put{}
	for _, e := range r.events {
		request := e.Request.GetPut()
		if request == nil {
			continue
		}
		k := key{value{cellOf(request.Slot), request.Version, request.Token, string(request.Data), request.Delete}, e.Terminal}
		p := known[k]
		if p == nil {
			p = &put{value: k.value, writer: k.writer, first: e, from: e.Start, by: never}
			known[k] = p
			puts = append(puts, p)
		}
		if !e.refused() && !p.possible {
			p.possible = true
			p.first = e
			p.from = e.Start
			byValue[p.value] = append(byValue[p.value], p)
		}
		p.by = min(p.by, e.doneBy())
	}
	// A read vouches for a write whose own answer was lost.
	for _, e := range r.events {
		if v, ok := valueRead(e); ok && len(byValue[v]) == 1 {
			p := byValue[v][0]
			p.by = min(p.by, e.End)
		}
	}
	return puts
}

func valueRead(e *event) (value, bool) {
	get, v := e.Request.GetGet(), e.Response.GetValue()
	if get == nil || v == nil {
		return value{}, false
	}
	return value{cellOf(get.Slot), v.Version, v.Token, string(v.Data), v.Deleted}, true
}

// An access is a read or a write of the value, as Porcupine is given it.
type access struct {
	value
	write    bool
	from, by instant
	shown    *event
}

// register is the model. A piece of history starts with the write of whatever
// version it is about, so the first state is nil and takes any write.
var register = porcupine.Model{
	Init: func() any { return nil },
	Step: func(state, input, _ any) (bool, any) {
		a := input.(*access)
		present, started := state.(value)
		if a.write {
			return !started || a.version == present.version+1, a.value
		}
		return started && a.value == present, state
	},
}

// Porcupine's memory grows with the square of a history's length.
const (
	accessesPerPiece = 1000
	searchLimit      = 20 * time.Second
)

// checkValues checks each cell apart from the others.
func (w *worker) checkValues(r *resource, all []*put) {
	puts, reads, used := map[cell][]*put{}, map[cell][]*access{}, map[cell]bool{}
	for _, p := range all {
		puts[p.cell] = append(puts[p.cell], p)
		used[p.cell] = true
	}
	for _, e := range r.events {
		if v, ok := valueRead(e); ok {
			reads[v.cell] = append(reads[v.cell], &access{value: v, from: e.Start, by: e.End, shown: e})
			used[v.cell] = true
		}
	}
	deletions := poolDeletions(r)
	for _, c := range slices.Sorted(maps.Keys(used)) {
		if len(deletions) > 0 || slices.ContainsFunc(puts[c], func(p *put) bool { return p.deleted && p.possible }) {
			w.checkDeletedValue(r, puts[c], reads[c], deletions)
		} else {
			w.checkValue(r, c, puts[c], reads[c])
		}
	}
}

// checkValue checks that the Puts and Gets of a value that was never deleted are linearizable.
func (w *worker) checkValue(r *resource, c cell, puts []*put, reads []*access) {
	slices.SortStableFunc(reads, func(a, b *access) int { return cmp.Compare(a.version, b.version) })
	writes, flaw, shown := chainOfWrites(r, c, puts, reads)
	if flaw != "" {
		w.report.breach(Linearizable, r.id, shown, "%s", flaw)
		return
	}

	var all []*access
	for _, write := range writes {
		var same []*access
		same, reads = splitRun(reads, write.version, func(a *access) uint64 { return a.version })
		all = append(append(all, write), same...)
	}
	for piece := range slices.Chunk(all, accessesPerPiece) {
		first, last := piece[0].version, piece[len(piece)-1].version
		var operations []porcupine.Operation
		add := func(a *access) {
			operations = append(operations, porcupine.Operation{Input: a, Call: int64(a.from), Return: int64(a.by)})
		}
		for _, write := range writes[first:min(last+2, uint64(len(writes)))] {
			add(write)
		}
		for _, a := range piece {
			if !a.write {
				add(a)
			}
		}
		switch porcupine.CheckOperationsTimeout(register, operations, searchLimit) {
		case porcupine.Unknown:
			w.report.ValuesUnchecked += len(piece)
		case porcupine.Illegal:
			w.report.breach(Linearizable, r.id, suspects(piece, writes), "no order of the reads and writes of versions %d to %d fits their times", first, last)
			fallthrough
		default:
			w.report.ValueOperations += len(piece)
		}
	}
}

// chainOfWrites returns the one write of each version from 0 to the highest
// that was seen. Versions leave no doubt as to which Puts of unknown fate took
// effect, which spares Porcupine from trying both ways for each.
func chainOfWrites(r *resource, c cell, puts []*put, reads []*access) (chain []*access, flaw string, shown []*event) {
	var highest uint64
	rivals, seenBy := map[uint64][]*put{}, map[uint64]instant{}
	see := func(version uint64, by instant) {
		highest = max(highest, version)
		seenBy[version] = min(by, cmp.Or(seenBy[version], never))
	}
	for _, p := range puts {
		if p.possible {
			rivals[p.version] = append(rivals[p.version], p)
		}
		if p.by != never {
			see(p.version, p.by)
		}
	}
	read := map[value]bool{}
	for _, a := range reads {
		see(a.version, a.by)
		read[a.value] = true
	}

	chain = []*access{{value: value{cell: c}, write: true}}
	for version := uint64(1); version <= highest; version++ {
		candidates := slices.DeleteFunc(slices.Clone(rivals[version]), func(p *put) bool { return p.by == never && !read[p.value] })
		if i := slices.IndexFunc(candidates, func(p *put) bool { return p.value != candidates[0].value }); i >= 0 {
			return nil, fmt.Sprintf("version %d was written twice", version), []*event{candidates[0].first, candidates[i].first}
		}
		if len(candidates) == 0 {
			candidates = rivals[version] // one of them did it, and nobody saw which
		}
		if len(candidates) == 0 {
			return nil, fmt.Sprintf("it reached version %d, with no Put of version %d that could count", highest, version), nil
		}
		write := &access{value: candidates[0].value, write: true, from: never, shown: candidates[0].first}
		for _, p := range candidates {
			// Whatever became of its answer, a write lands while its lease lasts.
			by := never
			if l := r.byToken[p.token]; l != nil && p.from <= l.endedBy {
				by = l.endedBy
			}
			write.from = min(write.from, p.from)
			write.by = max(write.by, by)
		}
		chain = append(chain, write)
	}
	// Versions only rise, so a write was done by the first sight of any later one.
	// That lets each piece be checked apart from the others.
	by := never
	for _, write := range slices.Backward(chain[1:]) {
		by = min(by, write.by, cmp.Or(seenBy[write.version], never))
		write.by = by
		if by < write.from {
			return nil, fmt.Sprintf("version %d had been reached by %v, before it was sent", write.version, by), []*event{write.shown}
		}
	}
	return chain, "", nil
}

// suspects returns the reads that cannot be right, each with the write that it contradicts.
func suspects(piece, writes []*access) (shown []*event) {
	for _, a := range piece {
		switch own := writes[a.version]; {
		case a.write:
		case a.value != own.value:
			shown = append(shown, own.shown, a.shown)
		case a.version+1 < uint64(len(writes)) && writes[a.version+1].by < a.from:
			shown = append(shown, writes[a.version+1].shown, a.shown)
		}
	}
	return shown
}
