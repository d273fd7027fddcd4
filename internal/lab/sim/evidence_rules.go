package sim

import (
	"bytes"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

// The rule of evidence holds even beyond the budget of faults: a replica that drops a confirmed entry keeps a copy on its disk.
// A shard may then have several histories, so this file follows the tree of all entries, and not the oracle's one log.

type evidence struct {
	entries map[entryID]*treeEntry
	// highest is the furthest index that has been confirmed in each shard.
	highest map[domain.ShardID]uint64
	// diverged means that some shard has confirmed two entries with one index.
	diverged bool
}

type entryID struct {
	shard domain.ShardID
	domain.SummedPosition
}

type treeEntry struct {
	domain.SummedPosition
	previous  *treeEntry // nil for the origin
	confirmed bool
	data      []byte // once it is confirmed
}

// A logSeen is how a process's log stood after its last Work.
type logSeen struct{ start, end domain.SummedPosition }

func newEvidence() *evidence {
	return &evidence{entries: map[entryID]*treeEntry{}, highest: map[domain.ShardID]uint64{}}
}

// entryAt returns one of a log's entries, and adds any that are new to the tree.
func (e *evidence) entryAt(shard domain.ShardID, log *store.Log, index uint64) *treeEntry {
	at, _ := log.At(index)
	entry := e.entries[entryID{shard, at}]
	if entry == nil {
		entry = &treeEntry{SummedPosition: at}
		if index > log.Start().Index {
			entry.previous = e.entryAt(shard, log, index-1)
		}
		e.entries[entryID{shard, at}] = entry
	}
	return entry
}

// noteConfirmed is told of every entry that any replica applies.
func (p *process) noteConfirmed(index uint64, data []byte) {
	e := p.world.evidence
	if e == nil || p.node == nil {
		return
	}
	entry := e.entryAt(p.shard, p.node.Raft.Store.Log, index)
	if !entry.confirmed {
		entry.confirmed = true
		entry.data = data
		e.diverged = e.diverged || index <= e.highest[p.shard]
		e.highest[p.shard] = max(e.highest[p.shard], index)
	}
}

// checkEvidence comes before a replica's first Work, and after each.
func (p *process) checkEvidence() {
	e, log, before := p.world.evidence, p.node.Raft.Store.Log, p.logSeen
	if e == nil {
		return
	}
	p.logSeen.start, _ = log.At(log.Start().Index)
	p.logSeen.end = log.SummedEnd()
	dropped, fork := droppedBetween(e.entries[entryID{p.shard, before.end}], e.entryAt(p.shard, log, log.End().Index))
	dropped = slices.DeleteFunc(dropped, func(entry *treeEntry) bool { return len(entry.data) == 0 })
	if len(dropped) == 0 {
		return
	}
	files := p.disk.synced().image()
	for _, entry := range dropped {
		isKept := func(path string) bool { return bytes.Contains(files[path], entry.data) }
		switch {
		case slices.ContainsFunc(files.matching(store.DroppedDir+"/*"), isKept):
			p.world.counts["beyond the budget: dropped entries that were kept"]++
		case entry.Index <= before.start.Index && fork.isWithinATerm(): // see journal/bugs/snapshot-overwrites-a-true-disk.md
			p.world.counts["beyond the budget: compacted entries of a resumed leader that a snapshot replaced"]++
		default:
			p.world.fail("evidence", "%v has overwritten the confirmed entry %+v", p.server, entry.Position)
		}
	}
}

// droppedBetween returns the entries of an old log that a new one lacks, and the new one's first that the old lacks, if any.
func droppedBetween(old, now *treeEntry) (dropped []*treeEntry, fork *treeEntry) {
	for old != nil && old != now {
		if now != nil && now.Index >= old.Index {
			fork = now
			now = now.previous
		} else {
			dropped = append(dropped, old)
			old = old.previous
		}
	}
	return dropped, fork
}

// isWithinATerm reports whether a history forks at this entry with no election, and so with no landmark. Only a resumed leader does that.
func (e *treeEntry) isWithinATerm() bool {
	return e != nil && e.previous != nil && e.previous.Term == e.Term && len(e.previous.data) > 0
}
