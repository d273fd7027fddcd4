package salvage

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
	"github.com/tollgate-clearing/tollgate/internal/server/replay"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// later gathers what follows the cut, from every shard at once. It sorts on disk, since a healthy shard may have gone on for hours.
// Its methods panic with a rows.Failure.
//
// The order is that of the id clock, and then that of each shard's log. So a payment follows those whose money it spent.
type later struct {
	db     *pebble.DB
	shards []*remains
	serial atomic.Uint64
	// onAdd, unless it is nil, sees each new line first. It is set only while one shard at a time is exported.
	onAdd func(*line)
	// passingOver numbers, from 1 for the newest, the cluster that was passed over and that the lines come from. Otherwise it is 0.
	passingOver uint64
}

// The tables of a later.
const (
	lines    rows.Table = iota // in order
	subjects                   // that have a line
	known                      // each subject and state that has a line, or needs none since the cut has it
	traces                     // by sender, receiver and the number of the message
	remade                     // by each cluster that was passed over, the subjects that it has
	noTable
)

func openLater(scratch replay.Scratch, shards []*remains) (*later, error) {
	db, err := scratch.OpenSorter(filepath.Join(scratch.Dir, "later"))
	return &later{db: db, shards: shards}, err
}

func (l *later) Close() error { return l.db.Close() }

func (l *later) set(key, value []byte) { must(0, l.db.Set(key, value, pebble.NoSync)) }

func (l *later) has(key []byte) bool {
	_, closer, err := l.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false
	}
	must(0, must(closer, err).Close())
	return true
}

func (l *later) scan(from, to []byte, visit func(key, value []byte)) {
	it := must(l.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to}))
	for valid := it.First(); valid; valid = it.Next() {
		visit(it.Key(), it.Value())
	}
	must(0, it.Close())
}

// A position orders lines. It is the point to which their entry led, with a date that never falls while the id clock stands still.
type position shard.Point

func (p position) after(next shard.Point) position {
	if next.Clock == p.Clock {
		next.Wall = max(next.Wall, p.Wall)
	}
	return position(next)
}

func knownKey(what line) []byte { return append(known.Key(), what.subject()+what.State...) }

func (l *later) noteKnown(what line) { l.set(knownKey(what), nil) }

// add passes over what is known already. A parent and its unborn child may add one line at once, and then give it the same key.
func (l *later) add(at position, nth uint64, what line) {
	if l.passingOver != 0 {
		l.noteRemade(what)
	}
	if l.has(knownKey(what)) {
		return
	}
	if l.onAdd != nil {
		l.onAdd(&what)
	}
	l.noteKnown(what)
	l.set(append(subjects.Key(), what.subject()...), nil)
	l.set(append(lines.Key(uint64(at.Clock), uint64(at.Wall), at.Entries, nth), what.subject()...), must(json.Marshal(what)))
}

// addUnlogged is add for a line whose entry is not at hand.
func (l *later) addUnlogged(clock domain.IDTime, what line) {
	l.add(position{Clock: clock, Wall: domain.WallTime(what.At.UnixNano())}, l.serial.Add(1), what)
}

// needsNoRepeat reports whether an act changes nothing in a restored cluster: it is the cut of an audit or a backup, or is about the old one's servers.
func needsNoRepeat(act call.Act) bool {
	switch act.Request.(type) {
	case *call.Cut, *call.SetLayout, *call.ConsentToRepair:
		return true
	}
	return false
}

// apply applies an entry that follows the cut, and notes what it did.
func (l *later) apply(s *shard.Shard, e *shard.Entry, at position) {
	acts := s.CountActs()
	s.Apply(e)
	var done []line
	for _, act := range slices.DeleteFunc(s.ActsSince(acts), needsNoRepeat) {
		done = append(done, actLine(s.Self, act))
	}
	for p, state := range s.Coordinator.Changes() {
		done = append(done, changeLine(s, p, state))
	}
	for nth, what := range append(done, cancelsOfAbsent(s, e)...) {
		l.add(at, uint64(nth), what)
	}
	for _, batch := range e.Batches {
		if int(batch.From) >= len(l.shards) || e.IDClock < l.shards[batch.From].end().Clock {
			continue
		}
		for i, body := range batch.Messages {
			for _, id := range commit.CommitsIn(s.Decode(body)) {
				key := id.AppendKey(traces.Key(uint64(batch.From), uint64(s.Self), batch.First+uint64(i)))
				l.set(key, must(json.Marshal(trace{e.IDClock, traceLine(batch.From, e.Wall, id)})))
			}
		}
	}
}

// A trace is a commit as another shard received it.
type trace struct {
	Clock domain.IDTime
	Line  line
}

// addTraces adds the commits that their coordinators' logs no longer have.
func (l *later) addTraces(ends cut) {
	for from, sender := range ends {
		links := sender.Links(len(ends))
		for to := range uint64(len(ends)) {
			sent := links.Last(ends.receiver(&sender, to))
			l.scan(traces.Key(uint64(from), to, sent+1), traces.Key(uint64(from), to+1), func(_, value []byte) {
				var t trace
				must(0, json.Unmarshal(value, &t))
				l.addUnlogged(t.Clock, t.Line)
			})
		}
	}
}

func (l *later) clear() { must(0, l.db.DeleteRange(lines.Key(), noTable.Key(), pebble.NoSync)) }

func (l *later) count(kind string) (n int) {
	l.scan(append(subjects.Key(), kind...), append(subjects.Key(), kind+"\xff"...), func(_, _ []byte) { n++ })
	return n
}

func (l *later) write(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(file)
	l.scan(lines.Key(), subjects.Key(), func(_, value []byte) { fmt.Fprintf(out, "%s\n", value) })
	return errors.Join(out.Flush(), file.Sync(), file.Close(), atomicfile.SyncFolder(filepath.Dir(path)))
}
