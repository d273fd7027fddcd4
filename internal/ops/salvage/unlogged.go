package salvage

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// What is exported from a shard's rows, and not from its log.

// addBetween notes what a shard did between a date and the start of a later course, when no log has that.
func (l *later) addBetween(id domain.ShardID, since domain.WallTime, next *course) error {
	clockAt := func(at domain.WallTime) domain.IDTime {
		return next.start.Clock.Add(time.Duration(at - next.start.Wall))
	}
	note := func(isAct bool, key, value []byte) {
		var act call.Act
		var record commit.Record
		if isAct {
			rows.Decode(key, value, &act)
		} else {
			record.Fields(rows.Reader(value)) // an open payment's row begins with its record
		}
		if act.At > since {
			l.addAct(clockAt(act.At), id, act)
		} else if at := changedAt(&record); at > since && len(record.Terms.Legs) > 0 {
			l.addPayment(clockAt(at), id, &record)
		}
	}
	var sealed []shard.Segment
	err := next.part.Rows(func(key, value []byte) {
		switch table := rows.Table(key[0]); table {
		case rows.Acts, rows.Open, rows.Late, rows.Settled:
			note(table == rows.Acts, key, value)
		case rows.Segments:
			var g shard.Segment
			rows.Decode(key, value, &g)
			if g.Begun > since {
				sealed = append(sealed, g)
			}
		}
	})
	for _, g := range sealed {
		if err == nil {
			err = eachSealed(next.part, &g, func(p segment.Payment) { note(shard.IsSealedAct(p.Key), p.Key, p.Row) })
		}
	}
	return err
}

func eachSealed(part backup.Part, g *shard.Segment, visit func(segment.Payment)) error {
	content, err := part.Segment(g)
	if err != nil {
		return err
	}
	s, err := segment.Open(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return err
	}
	for p, err := range s.AllPayments() {
		if err != nil {
			return err
		}
		visit(p)
	}
	return nil
}

// spreadWithin is how long an act may take to reach every shard that is up.
const spreadWithin = domain.WallTime(10 * time.Second)

// addPartActs notes the acts that every shard should have, that the cut has on some, and that a shard in doubt may have lost.
// Otherwise a suspension would stay in force on only some shards, and nobody would know to repeat it.
func (l *later) addPartActs(ends cut) {
	has, acts := make([]map[string]bool, len(ends)), map[string]line{}
	for id, end := range ends {
		has[id] = map[string]bool{}
		for _, list := range []call.ActList{call.ByOperators, call.ByMembers} {
			shard.ScanActs(end.part.View, list, func(a call.Act) {
				switch a.Request.(type) {
				case *call.SetConfinement, *call.SetInviters, *call.SetRequirement, *call.SetBudget:
					what := actLine(domain.ShardID(id), a)
					words := fmt.Sprint(what.Caller, what.Act, what.Details)
					has[id][words] = true
					acts[words] = what
				}
			})
		}
	}
	for words, what := range acts {
		mayHaveLost := func(r *remains) bool {
			return r.doubt != "" && !has[r.id][words] && what.At.After(date(ends[r.id].Point().Wall-spreadWithin))
		}
		if slices.ContainsFunc(l.shards[:len(ends)], mayHaveLost) {
			l.add(0, what)
		}
	}
}
