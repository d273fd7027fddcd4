package salvage

import (
	"bufio"
	"bytes"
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
}

// The tables of a later.
const (
	lines  rows.Table = iota // in order. A key ends in its line's kind
	lineOf                   // for a payment that may be met again, the key of its line
	traces                   // by sender, receiver and the number of the message
)

func openLater(scratch replay.Scratch, shards []*remains) (*later, error) {
	db, err := pebble.Open(filepath.Join(scratch.Dir, "later"), &pebble.Options{DisableWAL: true, Logger: quiet{pebble.DefaultLogger},
		EventListener: &pebble.EventListener{BackgroundError: scratch.Failed}})
	return &later{db: db, shards: shards}, err
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func (l *later) Close() error { return l.db.Close() }

func (l *later) set(key, value []byte) { must(0, l.db.Set(key, value, pebble.NoSync)) }

func (l *later) scan(from, to []byte, visit func(key, value []byte)) {
	it := must(l.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to}))
	for valid := it.First(); valid; valid = it.Next() {
		visit(it.Key(), it.Value())
	}
	must(0, it.Close())
}

func (l *later) add(clock domain.IDTime, what line) (key []byte) {
	key = append(lines.Key(uint64(clock), uint64(what.At.UnixNano()), l.serial.Add(1)), what.Kind...)
	l.set(key, must(json.Marshal(what)))
	return key
}

// addAgain gives a payment one line, with the last that is known of it.
func (l *later) addAgain(clock domain.IDTime, id domain.PaymentID, what line) {
	index := id.AppendKey(lineOf.Key())
	l.scan(index, append(slices.Clip(index), 0), func(_, earlier []byte) { must(0, l.db.Delete(earlier, pebble.NoSync)) })
	l.set(index, l.add(clock, what))
}

func (l *later) addPayment(clock domain.IDTime, of domain.ShardID, r *commit.Record) {
	if r.Terms.Authorisation() {
		l.addAgain(clock, r.ID, paymentLine(of, r))
	} else {
		l.add(clock, paymentLine(of, r))
	}
}

// addAct leaves out the cuts of audits and backups, which change nothing.
func (l *later) addAct(clock domain.IDTime, of domain.ShardID, act call.Act) {
	if _, isCut := act.Request.(*call.Cut); !isCut {
		l.add(clock, actLine(of, act))
	}
}

// apply applies an entry that follows the cut, and notes what it did.
func (l *later) apply(s *shard.Shard, e *shard.Entry) {
	acts := s.CountActs()
	s.Apply(e)
	if s.Unborn() && s.Progress.Entries <= l.shards[s.Self].end().Entries { // its parent has this entry too
		return
	}
	for _, act := range s.ActsSince(acts) {
		l.addAct(e.IDClock, s.Self, act)
	}
	for _, p := range slices.Concat(s.Coordinator.Authorised, s.Coordinator.Decided) {
		l.addPayment(e.IDClock, s.Self, &p.Record)
	}
	for _, batch := range e.Batches {
		if int(batch.From) >= len(l.shards) || e.IDClock < l.shards[batch.From].end().Clock {
			continue
		}
		for i, body := range batch.Messages {
			if d, ok := s.Decode(body).(*commit.Decision); ok && d.Commit {
				l.set(traces.Key(uint64(batch.From), uint64(s.Self), batch.First+uint64(i)), must(json.Marshal(trace{e.IDClock, d.ID, traceLine(batch.From, e.Wall, d)})))
			}
		}
	}
}

// A trace is a commit as another shard received it.
type trace struct {
	Clock domain.IDTime
	ID    domain.PaymentID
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
				l.addAgain(t.Clock, t.ID, t.Line)
			})
		}
	}
}

func (l *later) clear() { must(0, l.db.DeleteRange(lines.Key(), lineOf.Key(), pebble.NoSync)) }

func (l *later) count(kind string) (n int) {
	l.scan(lines.Key(), lineOf.Key(), func(key, _ []byte) {
		if bytes.HasSuffix(key, []byte(kind)) {
			n++
		}
	})
	return n
}

func (l *later) write(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(file)
	l.scan(lines.Key(), lineOf.Key(), func(_, value []byte) { fmt.Fprintf(out, "%s\n", value) })
	return errors.Join(out.Flush(), file.Sync(), file.Close(), atomicfile.SyncFolder(filepath.Dir(path)))
}
