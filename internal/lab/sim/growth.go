package sim

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/birth"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A cluster that grows begins with only some of its shards. The operator's file lists them all, and
// comes to the machines during the faults. The operator then asks for one split after another.

// growWithin is how long a cluster without faults may take over each split.
const growWithin = 8 * time.Second

// onlyShards returns a layout without its later shards.
func onlyShards(l domain.Layout, shards int) domain.Layout {
	l.Replicas = slices.DeleteFunc(slices.Clone(l.Replicas), func(p domain.Place) bool { return int(p.Shard) >= shards })
	l.Witnesses = l.Witnesses[:min(len(l.Witnesses), shards)]
	l.Unborn = 0
	return l
}

func (w *world) grows() bool { return w.founding.Unborn > 0 }

// startGrowing comes just before the faults.
func (l *load) startGrowing() {
	l.soon(faultsFor/4, func() { l.whenFilesHaveCome(func() { l.sendFile(l.hosts...) }) })
	var ask func()
	ask = func() {
		if child := domain.ShardID(l.topology.Shards()); int(child) < l.shards {
			l.operator.insist(&call.Split{OnShard: call.OnShard{To: l.topology.Sharding().ParentOf(child)}, Child: child}, 1, ignore)
			l.soon(200*time.Millisecond, ask)
		}
	}
	l.soon(faultsFor/2, ask)
	l.repeat(100*time.Millisecond, l.changeAllShards)
}

func (w *world) whenFilesHaveCome(do func()) {
	if w.filesOnTheWay > 0 {
		w.after(10*time.Millisecond, func() { w.whenFilesHaveCome(do) })
	} else {
		do()
	}
}

// changeAllShards revokes a stranger on every shard that one door knows of. If they all confirm that, no later shard may lack it.
func (l *load) changeAllShards() {
	door, stranger := pick(l.world, l.hosts...), domain.Terminal(1000, uint32(l.number()))
	if door.door() == nil || door.door().topology.Shards() == l.shards {
		return
	}
	shards, confirmed := door.door().topology.Shards(), 0
	for shard := range domain.ShardID(shards) {
		l.operator.send(door, &call.Revoke{OnShard: call.OnShard{To: shard, Among: shards}, Terminal: stranger}, func(answer call.Answer) {
			if _, done := answer.(*domain.Done); done {
				confirmed++
			}
			lacks := slices.IndexFunc(l.oracle.truths, func(t *truth) bool { return !t.IsRevoked(stranger) })
			if confirmed == shards && lacks >= 0 {
				l.fail("splits", "%v was revoked on all of %d shards, and shard %d does not know", stranger, shards, lacks)
			}
		})
	}
}

// awaitGrowth follows the faults. The operator sets the clocks, as a split demands.
func (l *load) awaitGrowth() {
	l.counts["splits during faults"] += l.topology.Sharding().Splits()
	for _, m := range l.machines {
		m.skew = 0
	}
	for _, t := range l.oracle.listed {
		if !l.poll(growWithin, func() bool { return !t.Unborn() }) && l.failure == nil {
			request := &call.Split{OnShard: call.OnShard{To: l.topology.Sharding().ParentOf(t.Self)}, Child: t.Self}
			l.fail("progress", "the faults are over, and shard %d is unborn: %s", t.Self, describe(l.operator.await(request)))
		}
	}
}

// copyEntry is apply for an unborn shard. It reports whether the entry is its birth, and then leaves it alone.
func (o *oracle) copyEntry(t *truth, data []byte) (bears bool) {
	if birth.IsSeed(data) {
		o.seed(t, data)
		return false
	}
	var entry shard.Entry
	must(codec.Decode(data, &entry))
	if o.world.topology.Born(t.Self) != entry.Bare() {
		o.world.fail("splits", "the cluster has %d shards, and unborn shard %d applies %+v", o.world.topology.Shards(), t.Self, entry)
	}
	if entry.Bare() {
		return true
	}
	if !bytes.Equal(data, o.truths[t.Shard.Self].timeline.at(t.Progress.Entries+1).entry) {
		o.world.fail("splits", "shard %d's entry %d is not its parent's", t.Self, t.Progress.Entries+1)
	}
	t.Apply(&entry)
	o.history.checkpoint(t)
	return false
}

func (o *oracle) seed(t *truth, data []byte) {
	if o.world.topology.Born(t.Self) {
		o.world.fail("splits", "shard %d is being seeded after its parent has split", t.Self)
	}
	if birth.Clears(data) {
		o.world.counts["copies begun"]++
		t.rows.Memory = rows.Memory{}
	}
	var seeding birth.Seeding
	seeding.Apply(data)
	seeding.Checkpoint(t.rows.Memory)
	t.load(t.rows.Memory, seeding.Whole)
	o.history.sealed[t.Self] = t.Catalogue.Sealed
	o.history.archived[t.Self] = t.Catalogue.Archived
}

// checkHandOver comes before a parent's split.
func (o *oracle) checkHandOver(parent *truth) {
	if child := o.listed[len(o.truths)]; child.Progress != parent.Progress || child.rows.sum != parent.rows.sum {
		o.world.fail("splits", "shard %d splits at %+v, and its child has other rows, at %+v", parent.Self, parent.Progress, child.Progress)
	}
	o.world.counts["messages on their way at a split"] += parent.Ends.Backlog()
	o.world.counts["payments open at a split"] += parent.Coordinator.Open()
}

// handOver does too. The child owns its buckets from now on, and all that the rules knew of the parent holds for it too.
func (o *oracle) handOver(parent *truth) {
	child := o.listed[len(o.truths)]
	o.world.note("SPLIT of shard %d from shard %d", child.Self, parent.Self)
	o.world.counts["splits"]++
	o.truths = o.listed[:len(o.truths)+1]
	o.world.topology.Grow(len(o.truths))

	child.clocks = parent.clocks
	child.clocks.idClocks = slices.Clone(parent.clocks.idClocks)
	child.timeline = timeline{slices.Clone(parent.timeline.moments), maps.Clone(parent.timeline.opened)}
	inherited := child.Ledger.Recent().Count
	o.payments.postings[child.Self] = slices.Clone(o.payments.postings[parent.Self][:inherited])
	o.periods.shards[child.Self].seen = inherited
	o.periods.shards[child.Self].settled = child.Ledger.LastSettled()
	o.controls.confinement[child.Self] = o.controls.confinement[parent.Self]
	if o.revocations.revoked[parent.Self] {
		o.revocations.revoked[child.Self] = true
	}
}
