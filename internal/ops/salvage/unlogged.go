package salvage

import (
	"bytes"
	"errors"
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
	return eachLine(id, next.part, since, func(what line) {
		l.addUnlogged(next.start.Clock.Add(what.At.Sub(date(next.start.Wall))), what)
	})
}

// eachLine visits what a part's rows and segments show to have happened after a date.
func eachLine(id domain.ShardID, part backup.Part, since domain.WallTime, visit func(line)) error {
	return eachLineSince(id, part, since, since, visit)
}

// eachLineSince is eachLine, but reads only the segments that were begun after another date.
func eachLineSince(id domain.ShardID, part backup.Part, since, sealedSince domain.WallTime, visit func(line)) error {
	note := func(isAct bool, key, value []byte) {
		if isAct {
			var act call.Act
			rows.Decode(key, value, &act)
			if act.At > since && !needsNoRepeat(act) {
				visit(actLine(id, act))
			}
			return
		}
		var record commit.Record
		record.Fields(rows.Reader(value)) // an open payment's row begins with its record
		if at := authorisedAt(&record); at > since {
			visit(holdLine(id, at, &record))
		}
		if record.Decided > since {
			visit(outcomeLine(id, &record))
		}
	}
	sealed, err := sealedIn(part, func(key, value []byte) {
		switch table := rows.Table(key[0]); table {
		case rows.Acts, rows.Open, rows.Late, rows.Settled:
			note(table == rows.Acts, key, value)
		}
	})
	for _, g := range sealed {
		if err == nil && g.Begun > sealedSince {
			err = eachSealed(part, &g, func(p segment.Payment) {
				if !bytes.Equal(p.Key, shard.LineageKey) {
					note(shard.IsSealedAct(p.Key), p.Key, p.Row)
				}
			})
		}
	}
	return err
}

// sealedIn returns a part's segments, and visits its other rows.
func sealedIn(part backup.Part, visit func(key, value []byte)) (sealed []shard.Segment, err error) {
	err = part.Rows(func(key, value []byte) {
		if rows.Table(key[0]) != rows.Segments {
			visit(key, value)
			return
		}
		var g shard.Segment
		rows.Decode(key, value, &g)
		sealed = append(sealed, g)
	})
	return sealed, err
}

// lastSharedSeal returns a date at which two histories had yet to part, or 0.
func lastSharedSeal(a, b backup.Part) (at domain.WallTime, _ error) {
	ours, ourErr := sealedIn(a, func(_, _ []byte) {})
	theirs, theirErr := sealedIn(b, func(_, _ []byte) {})
	for i := 0; i < min(len(ours), len(theirs)) && ours[i].Hash == theirs[i].Hash && ours[i].Begun == theirs[i].Begun; i++ {
		at = ours[i].Begun - 1
	}
	return at, errors.Join(ourErr, theirErr)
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

// addPartActs notes the acts that every shard should have, that the cut has on some, and that another may have lost.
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
			return !has[r.id][words] && what.At.After(date(ends[r.id].Point().Wall-spreadWithin))
		}
		if slices.ContainsFunc(l.shards[:len(ends)], mayHaveLost) {
			l.addUnlogged(0, what)
		}
	}
}
