package sim

import (
	"bytes"
	"slices"
	"sort"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/shipper"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A timeline is how a shard stood before its first entry in this world, and after each.
type timeline struct {
	moments []moment
	// opened has the id clock of the entry that opened each account.
	opened map[domain.AccountID]domain.IDTime
}

type moment struct {
	shard.Point
	cursors
	entry []byte // that led to it
}

// through returns how the shard stands in the cut that has the entries up to a time.
func (l *timeline) through(clock domain.IDTime) moment {
	return l.moments[sort.Search(len(l.moments)-1, func(i int) bool { return l.moments[i+1].Clock > clock })]
}

// at returns the zero moment if the shard has not had so many entries.
func (l *timeline) at(entries uint64) moment {
	if i := entries - l.moments[0].Entries; i < uint64(len(l.moments)) {
		return l.moments[i]
	}
	return moment{}
}

// beginTimelines comes before the first entry of any shard.
func (o *oracle) beginTimelines() {
	for _, t := range o.truths {
		if t.timeline.moments == nil {
			t.timeline = timeline{[]moment{{t.Point(), t.cursors(), nil}}, map[domain.AccountID]domain.IDTime{}}
		}
	}
}

// checkCauses follows each entry. The earliest id-clock cut that has it must have all that it depends on.
// Cursors only rise, and accounts stay, so then every later cut has too: every id-clock cut is consistent.
func (o *oracle) checkCauses(t *truth, e *shard.Entry, data []byte) {
	line, now := &t.timeline, moment{t.Point(), t.cursors(), data}
	if before := line.moments[len(line.moments)-1]; e.IDClock < before.Clock {
		o.world.fail("id-clock cuts", "shard %d's id clock fell from %d to %d", t.Self, before.Clock, e.IDClock)
	}
	line.moments = append(line.moments, now)
	o.world.counts["id-clock cuts checked"]++
	for _, other := range o.truths {
		then := other.timeline.through(now.Clock)
		there, here := o.slotOf(other, now.cursors), o.slotOf(t, then.cursors)
		if now.applied[there] > then.last[here] || now.trimmed[there] > then.applied[here] {
			o.world.fail("id-clock cuts", "at %d, shard %d has %+v and shard %d has %+v", now.Clock, t.Self, now.cursors, other.Self, then.cursors)
		}
	}
	if sharding := t.Topology.Sharding(); sharding.Splits() > 0 {
		parent := o.truths[sharding.ParentOf(domain.ShardID(sharding.Count-1))]
		if len(parent.timeline.through(now.Clock).applied) < sharding.Count {
			o.world.fail("id-clock cuts", "at %d, shard %d has taken in a split that shard %d has yet to make", now.Clock, t.Self, parent.Self)
		}
	}
	t.noteOpened(e, t.IDClock)
	for _, p := range t.Coordinator.Proposed {
		for _, credit := range p.CountsOn() {
			if opened := o.ofAccount(credit.Account).timeline.opened[credit.Account]; opened > now.Clock {
				o.world.fail("id-clock cuts", "at %d, payment %v counts on account %d, which was opened at %d", now.Clock, p.ID, credit.Account, opened)
			}
		}
	}
	if e.Shipped != nil {
		o.checkShipment(t, e.Shipped)
	}
}

// forebear returns the shard whose log one copies, or itself once it is born.
func (o *oracle) forebear(id domain.ShardID) domain.ShardID {
	return domain.Sharding{Founded: o.world.topology.Sharding().Founded, Count: len(o.truths)}.Forebear(id)
}

// slotOf returns which of some cursors are a shard's, or will be copied to it.
func (o *oracle) slotOf(t *truth, among cursors) domain.ShardID {
	return domain.Sharding{Founded: o.world.topology.Sharding().Founded, Count: len(among.applied)}.Forebear(t.Self)
}

// beforeTheTimeline is when the accounts that came with a restore were opened.
const beforeTheTimeline domain.IDTime = 1

// noteOpened gives a time to the accounts that an entry asks for, if they exist and have none.
func (t *truth) noteOpened(e *shard.Entry, at domain.IDTime) {
	for _, c := range e.Calls {
		open, ok := c.Request.(*call.OpenAccounts)
		if !ok {
			continue
		}
		for _, run := range open.Runs {
			for id := run.First; id < run.First+domain.AccountID(run.Count); id++ {
				if t.timeline.opened[id] == 0 && t.Ledger.Account(id) != nil {
					t.timeline.opened[id] = at
				}
			}
		}
	}
}

// checkPiece fails unless a piece is exactly the stretch of the log that its span says.
func (o *oracle) checkPiece(t *truth, p *shipper.Piece) {
	o.world.counts["pieces shipped"]++
	line := &t.timeline
	if line.at(p.From.Entries).Point != p.From || line.at(p.From.Entries+uint64(len(p.Entries))).Point != p.To {
		o.world.fail("shipping", "shard %d ships %d entries as %+v, which is no span of its log", t.Self, len(p.Entries), p.Span)
	}
	for i, entry := range p.Entries {
		if n := p.From.Entries + uint64(i) + 1; !bytes.Equal(entry, line.at(n).entry) {
			o.world.fail("shipping", "shard %d ships another entry %d than it applied", t.Self, n)
		}
	}
}

// checkShipment fails if a leader says that its shard can be restored to a time which no base and logs reach.
func (o *oracle) checkShipment(t *truth, s *shard.Shipment) {
	held := o.world.backupsOf(t.Self)
	reaches := func(b base) bool { return b.At.Clock <= s.Restorable && s.Restorable <= held.endOfRun(b).Clock }
	if s.Restorable != 0 && !slices.ContainsFunc(held.bases, reaches) {
		o.world.fail("shipping", "shard %d logs %+v, and the place cannot restore that", t.Self, *s)
	}
}
