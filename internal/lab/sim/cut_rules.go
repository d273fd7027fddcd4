package sim

import (
	"maps"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut/cuttest"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A cutPart is one shard's part of a cut.
type cutPart struct {
	rows rows.Memory
	cursors
	// For a restore: how many postings the shard had, and how the payments that it coordinates stood.
	postings int
	payments map[*payment]payment
}

// cursors are a shard's ends of its links, by other shard.
type cursors struct{ applied, trimmed, last []uint64 }

func (t *truth) cursors() (c cursors) {
	for id := range domain.ShardID(t.Topology.Shards()) {
		c.applied = append(c.applied, t.Ends.Applied(id))
		c.trimmed = append(c.trimmed, t.Ends.Trimmed(id))
		c.last = append(c.last, t.Ends.Last(id))
	}
	return c
}

// takeCut checks that no part of a cut has received, or seen acknowledged, what another has yet to send or apply.
func (o *oracle) takeCut(t *truth, number uint64) {
	mine := cutPart{rows: maps.Clone(t.rows.Memory), cursors: t.cursors(), postings: len(o.payments.postings[t.Self]), payments: map[*payment]payment{}}
	for _, p := range o.payments.all {
		if o.ofAccount(p.id.Anchor) == t {
			mine.payments[p] = *p
		}
	}
	for _, other := range o.truths {
		theirs, taken := other.cuts[number]
		if !taken || len(theirs.applied) != len(mine.applied) { // a split came between, so no door would hand this cut out
			continue
		}
		o.world.counts["links checked in cuts"]++
		if !mine.agrees(t.Self, theirs, other.Self) || !theirs.agrees(other.Self, mine, t.Self) {
			o.world.fail("cuts", "in cut %d, shard %d has %+v and shard %d has %+v", number, t.Self, mine.cursors, other.Self, theirs.cursors)
		}
	}
	t.cuts[number] = mine
	o.audit(number)
}

func (sender cutPart) agrees(from domain.ShardID, receiver cutPart, to domain.ShardID) bool {
	return sender.trimmed[to] <= receiver.applied[from] && receiver.applied[from] <= sender.last[to]
}

// partsOf returns nil unless every shard that a cut knows of has its part, and knows of the same shards.
func (o *oracle) partsOf(number uint64) (parts []rows.Memory) {
	shards := len(o.truths[0].cuts[number].applied)
	for _, t := range o.truths[:shards] {
		if len(t.cuts[number].applied) != shards {
			return nil
		}
		parts = append(parts, t.cuts[number].rows)
	}
	return parts
}

// audit runs the operators' audit on a cut, once it is whole.
func (o *oracle) audit(number uint64) {
	parts := o.partsOf(number)
	if parts == nil {
		return
	}
	o.world.counts["cuts audited"]++
	if report := cuttest.Audit(parts); !report.Passed() {
		o.world.fail("cuts", "cut %d fails its audit: %v", number, report)
	}
}
