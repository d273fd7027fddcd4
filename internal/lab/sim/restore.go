package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A cluster is lost, and one of its cuts is restored on new machines. Under faults, an operator activates
// it, and terminals repeat what they said before and carry on. This file does that, and checks what comes of it.

const (
	restoredFor = 4 * time.Second
	// restoredGeneration is the new cluster's first.
	restoredGeneration domain.Generation = 1
)

// restore ends the load's world, and returns the one that has replaced it, or nil if no cut was ever complete.
func (old *load) restore() *world {
	var complete []uint64
	for _, number := range slices.Sorted(maps.Keys(old.oracle.truths[0].cuts)) {
		if old.oracle.partsOf(number) != nil {
			complete = append(complete, number)
		}
	}
	if len(complete) == 0 {
		return nil
	}
	l := old.restoreCut(pick(old.world, complete...))
	if l.failure == nil {
		l.carryOn(old)
	}
	return l.world
}

// restoreCut starts the new machines, which await their activation.
func (old *load) restoreCut(number uint64) (l *load) {
	old.note("RESTORE of cut %d", number)
	old.counts["restores"]++

	shape := old.shape
	shape.shards = len(old.oracle.partsOf(number))
	shape.founding = onlyShards(shape.founding, shape.shards)
	w := newWorld(old.rand, shape, old.trace)
	w.now = old.now
	w.digest = old.digest
	w.counts = old.counts
	old.close()
	w.oracle.inherit(old.oracle, number)
	l = old.moveTo(w)
	defer w.survive()
	for _, s := range w.servers {
		s.formatWith(w.oracle.listed[s.shard].rows.Memory)
	}
	w.startAll()
	return l
}

// moveTo returns a load with the same terminals, accounts and memories, in another world.
func (old *load) moveTo(w *world) *load {
	for _, t := range old.terminals {
		w.addTerminal(t.id).serial = t.serial
	}
	l := &load{world: w, operator: w.terminal(old.operator.id), prober: w.terminal(old.prober.id), twins: map[*terminal]*terminal{},
		accounts: old.accounts, resources: old.resources, numbers: old.numbers, lying: old.lying, fences: old.fences}
	for _, t := range old.payers {
		l.payers = append(l.payers, w.terminal(t.id))
		l.twins[w.terminal(t.id)] = w.terminal(old.twins[t].id)
	}
	return l
}

func (l *load) carryOn(old *load) {
	defer l.survive()
	activate := func(shard domain.ShardID) call.Request {
		request := &call.Activate{OnShard: call.OnShard{To: shard}, Generation: restoredGeneration, LongestLease: maxLease, Admits: true}
		if len(old.oracle.revocations.revoked) > 0 {
			request.Revoked = []domain.TerminalID{thief}
		}
		return request
	}
	closeGap := func(shard domain.ShardID) call.Request { return &call.CloseGap{OnShard: call.OnShard{To: shard}} }
	for shard := range domain.ShardID(l.shards) {
		l.soon(time.Second, func() { l.operator.insist(activate(shard), 6, ignore) })
		l.soon(2*restoredFor, func() { l.ask(l.operator, closeGap(shard), ignore) })
	}
	l.listen()
	l.startGuards()
	l.repeat(300*time.Millisecond, l.sell)
	l.repeat(100*time.Millisecond, func() { l.pay(l.anyone(), nil) })
	l.repeat(300*time.Millisecond, func() { l.acquire(l.anyone()) })
	l.repeat(time.Second, l.operate)
	l.repeat(30*time.Millisecond, func() {
		said := pick(l.world, old.said...)
		if id := call.PaymentOf(said.Request); id != nil {
			l.ask(l.terminal(said.Caller), pick[call.Request](l.world, said.Request, &call.Status{ID: *id}), ignore)
		}
	})

	n := newNemesis(l.world, l.allFaults())
	n.start(pick(l.world, 400*time.Millisecond, 2*time.Second))
	l.runFor(restoredFor)
	n.stop()
	l.awaitRecovery()
	for shard := range domain.ShardID(l.shards) {
		l.arrange(activate(shard))
	}
	l.awaitPayments()
	l.oracle.payments.checkBooks(slices.Concat(l.oracle.controlledAccounts(), l.oracle.guards.accounts(), l.oracle.screening.accounts(), l.oracle.scheme.accounts(), l.accounts))
	for _, s := range l.servers {
		s.post(l.oracle.checkRows)
	}
	l.runFor(100 * time.Millisecond)
}

func (o *oracle) controlledAccounts() (opened []domain.AccountID) {
	for id := firstControlled; id < firstControlled+controlled; id++ {
		if o.ofAccount(id).Ledger.Account(id) != nil {
			opened = append(opened, id)
		}
	}
	return opened
}

// inherit makes the truth that of a restored cut. The rules of payments go on from there. Of the others only those of
// replicas, cuts, guards and revocations hold in the new life, with checkRestored.
func (o *oracle) inherit(old *oracle, cut uint64) {
	o.earlier = old
	o.scheme.days = old.scheme.days
	o.guards.version = old.guards.atCut[cut]
	for i, t := range o.truths {
		part := old.truths[i].cuts[cut]
		restored := maps.Clone(part.rows)
		lease.Restore(part.rows, restored)
		shard.RestoreHistory(part.rows, restored, shard.Restoration{First: restoredGeneration})
		if store.Collected(restored) > 0 {
			inheritHistory(restored, o.truths[old.world.topology.Sharding().ParentOf(t.Self)].origin)
		}
		t.beginWith(restored)
		o.history.sealed[i] = t.Catalogue.Sealed
		o.revocations.revoked[t.Self] = t.IsRevoked(thief)
	}
	r := &o.payments
	for _, last := range old.payments.all {
		p := r.payment(last.id)
		if then, known := old.truths[o.ofAccount(last.id.Anchor).Self].cuts[cut].payments[last]; known {
			*p = then
		}
		p.posted = nil
		p.unrefused = last.unrefused
		p.yes = last.yes
		p.bareYes = last.bareYes
		p.captures = last.captures
		p.lost = last.outcome.State == domain.Committed && !p.proposed
	}
	for i, t := range old.truths[:len(o.truths)] {
		r.postings[i] = slices.Clone(old.payments.postings[i][:t.cuts[cut].postings])
		for _, posting := range r.postings[i][t.Lineage().Birth().Postings:] {
			r.balances[posting.Account] = append(r.balances[posting.Account], posting.Balance)
			if posting.Act == 0 {
				p := r.payment(posting.Payment)
				p.posted = append(p.posted, posting.Account)
			}
		}
	}
}

// inheritHistory gives a child the rows that its parent had sealed before it was copied. A real backup has
// those segments' files. Here every restored shard gets all its history as rows, and seals them again.
func inheritHistory(child, parent rows.Memory) {
	sealed := shard.RowsBetween(shard.Segment{}, shard.SegmentOn(child, store.Collected(child))).All()
	parent.Scan(nil, func(key, value []byte) {
		if slices.ContainsFunc(sealed, func(r rows.Range) bool { return r.Has(key) }) {
			child.Set(key, value)
		}
	})
	store.SetCollected(child, 0)
}

// beginWith makes the truth that of some restored rows.
func (t *truth) beginWith(restored rows.Memory) {
	t.origin = maps.Clone(restored)
	t.load(restored, true)
	t.log[0].sum = t.rows.sum
}

// load gives the truth other rows. Unless they are whole, its shard is an empty one.
func (t *truth) load(all rows.Memory, whole bool) {
	t.rows = summedRows{Memory: rows.Memory{}}
	t.Shard = shard.Load(t.Self, t.Topology, rows.Memory{})
	shard.Unsealed(all).Scan(nil, t.rows.Set)
	t.rows.Memory = all
	if whole {
		t.Shard = shard.Load(t.Self, t.Topology, &t.rows)
	}
}

// checkRestored follows each entry of the new life.
func (o *oracle) checkRestored(t *truth) {
	for _, res := range o.earlier.leases.all {
		if o.ofResource(res.name) != t {
			continue
		}
		for _, l := range t.Leases.Inspect(res.name).Holders {
			if l.Token <= res.newest {
				o.world.fail("exclusion", "%v has token %d after a restore, and had token %d before", res.name, l.Token, res.newest)
			}
		}
	}
	for _, logged := range t.Coordinator.Decided {
		if logged.State == domain.Committed && o.payments.payment(logged.ID).lost {
			o.world.counts["lost payments made again"]++
		}
	}
}
