package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A spell is one fault that outlasts a waiter's grace, a vote deadline and the 5 s after it. Meanwhile
// waiters keep asking and must keep their places, and payments whose voters are dead must be decided.
const spellFor = maxVoteTimeout + decideWithin + 2*time.Second

// standstills are the spells in which a leader may keep its term, and apply nothing.
var standstills = []fault{
	{"pause of a shard", func(n *nemesis, s *server) func() { return n.pauseAll(n.replicasOf(s.shard)) }},
	{"pause everywhere", func(n *nemesis, _ *server) func() { return n.pauseAll(n.hosts) }},
	{"stall of a disk", func(n *nemesis, s *server) func() { return n.stallAll(only(s)) }},
	{"stall of a shard's disks", func(n *nemesis, s *server) func() { return n.stallAll(n.replicasOf(s.shard)) }},
}

var spells = slices.Concat(standstills, []fault{
	{"crawling disk", (*nemesis).crawlingDisk},
	{"crawling paths", (*nemesis).crawlingPaths},
	{"partial partitions", (*nemesis).partialPartitions},
	{"partial partitions", (*nemesis).partialPartitions}, // there are many kinds
	{"partition from another shard", func(n *nemesis, s *server) func() {
		return n.network.partition(only(s), n.replicasOf(n.victim().shard))
	}},
}, lasting)

// spell is quiet in most runs: nothing else then happens, so no traffic reveals the fault or hides it.
func (l *load) spell(n *nemesis, from []fault) {
	l.quiet = l.chance(0.75)
	over := l.keepWaiting()
	l.runFor(pick(l.world, 300*time.Millisecond, 4*time.Second))
	for range 4 * l.shards {
		l.soon(pick(l.world, 100*time.Millisecond, 2*time.Second), l.payAcross)
	}
	l.runFor(100 * time.Millisecond)

	f, s := pick(l.world, from...), n.soleVictim(n.victim())
	l.note("SPELL: %s at %v, quiet: %v", f.name, s, l.quiet)
	l.counts["spell: "+f.name]++
	undo := f.do(n, s)
	l.runFor(spellFor)
	l.note("OVER: %s at %v", f.name, s)
	undo()
	l.awaitRecovery()
	l.runFor(time.Second)
	over()
	l.quiet = false
}

// payAcross makes a payment between any two shards. It may need a voter that does not exist.
func (l *load) payAcross() {
	pay := l.transfer(l.prober, l.account(l.rand.IntN(l.shards), accountsPerShard), l.account(l.rand.IntN(l.shards), accountsPerShard+1))
	pay.Terms.VoteTimeout = l.between(time.Second, maxVoteTimeout)
	if l.chance(0.5) {
		pay.Terms.Voters = []domain.TerminalID{domain.Terminal(members+2, 1)}
	}
	l.prober.insist(pay, 3, ignore)
}

func (l *load) awaitedLock() call.OnResource {
	return on(domain.Resource{Owner: l.prober.id.Member(), Name: "awaited"})
}

// seldom is half of a waiter's grace. A waiter that asks only so often may have no call waiting at the leader when an outage ends.
const seldom = 3 * time.Second

// keepWaiting queues terminals for a lock. Until over is called, each asks at every door of its shard once a second or seldom, and one that has it renews it.
func (l *load) keepWaiting() (over func()) {
	lock, stopped := l.awaitedLock(), false
	doors := l.replicasOf(l.topology.ShardOfResource(lock.Resource))
	for number := range uint32(3) {
		t, ticket := l.addTerminal(domain.Terminal(l.prober.id.Member(), 2+number)), domain.Ticket(l.number())
		var next call.Request = &call.Await{OnResource: lock, Ticket: ticket}
		hear := func(answer call.Answer) {
			if standing, ok := answer.(*domain.Standing); ok && standing.Lease != nil {
				next = &call.Renew{OnResource: lock, Token: standing.Lease.Token, TTL: maxLease}
			}
		}
		var ask func()
		ask = func() {
			if stopped {
				return
			}
			for _, door := range doors {
				t.send(door, next, hear)
			}
			if _, waits := next.(*call.Await); waits && l.stalls {
				l.after(seldom, ask)
			} else {
				l.after(time.Second, ask)
			}
		}
		t.insist(&call.Acquire{OnResource: lock, Ticket: ticket, TTL: maxLease, WaitLimit: time.Hour}, 3, hear)
		l.soon(time.Second, ask)
	}
	l.oracle.leases.awaited = lock.Resource
	return func() {
		stopped = true
		l.oracle.leases.awaited = domain.Resource{}
	}
}

// soleVictim returns a server, or another of its shard that is damaged already. That one may
// yet read the bad place, and a fault elsewhere would then be the second.
func (n *nemesis) soleVictim(s *server) *server {
	for _, r := range n.replicasOf(s.shard) {
		if r.corrupted {
			s = r
		}
	}
	return s
}

func all(undo []func()) func() {
	return func() {
		for _, one := range undo {
			one()
		}
	}
}

func (n *nemesis) pauseAll(servers []*server) func() {
	var resume []func()
	stopClocks := n.chance(0.3)
	for _, s := range servers {
		if undo := n.pause(s, stopClocks); undo != nil {
			resume = append(resume, undo)
		}
	}
	return all(resume)
}

func (n *nemesis) stallAll(servers []*server) func() {
	for _, s := range servers {
		s.stalledTo = n.now + spellFor
	}
	return func() {}
}

func (n *nemesis) crawlingDisk(s *server) func() {
	s.slowness = n.between(150*time.Millisecond, slowestSound)
	return func() { s.slowness = 0 }
}

func (n *nemesis) crawlingPaths(s *server) func() {
	slow := func(by time.Duration) {
		for _, other := range n.apartFrom(s) {
			n.network.path(s, other).delay = by / 2
			n.network.path(other, s).delay = by / 2
		}
	}
	slow(n.between(150*time.Millisecond, slowestSound))
	return func() { slow(0) }
}

// partialPartitions cuts some of the paths of a minority of every shard, one way or both. The majorities still reach each other.
func (n *nemesis) partialPartitions(*server) func() {
	var heal []func()
	var cut []*server
	share := pick(n.world, 0.2, 0.5, 0.8)
	for shard := range domain.ShardID(n.shards) {
		replicas := n.replicasOf(shard)
		leader := cmp.Or(n.leaderOf(shard), replicas[0]) // it may be catching up just now
		minority := only(n.soleVictim(pick(n.world, leader, pick(n.world, replicas...))))
		if n.replicas >= 5 {
			minority = append(minority, pick(n.world, replicas...))
		}
		for _, s := range slices.Compact(minority) {
			if !n.areAMinority(append(cut, s)) {
				continue
			}
			cut = append(cut, s)
			for _, other := range n.apartFrom(s) {
				if n.chance(share) {
					n.note("%v is cut from %v", s, other)
					heal = append(heal, pick(n.world, n.network.partition, n.network.partition, n.network.partitionOneWay,
						func(these, those []*server) func() { return n.network.partitionOneWay(those, these) })(only(s), only(other)))
				}
			}
		}
	}
	return all(heal)
}
