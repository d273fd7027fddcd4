package sim

import (
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/node"
)

// A fault does harm around one server, and returns how to end it, or nil if it found nothing to do.
type fault struct {
	name string
	do   func(*nemesis, *server) (undo func())
}

// lasting are the faults that a replicated shard must work through, however long one lasts.
var lasting = []fault{
	{"isolation", func(n *nemesis, s *server) func() { return n.network.isolate(s) }},
	{"partition from its shard", func(n *nemesis, s *server) func() { return n.network.partition(only(s), n.replicasOf(s.shard)) }},
	{"partition from other shards", func(n *nemesis, s *server) func() {
		return n.network.partition(only(s), n.apartFrom(n.replicasOf(s.shard)...))
	}},
	{"deafness", func(n *nemesis, s *server) func() { return n.network.partitionOneWay(n.hosts, only(s)) }},
	{"dumbness", func(n *nemesis, s *server) func() { return n.network.partitionOneWay(only(s), n.hosts) }},
	{"partition between two", func(n *nemesis, s *server) func() { return n.network.partition(only(s), only(n.victim())) }},
	{"one-way partition between two", func(n *nemesis, s *server) func() { return n.network.partitionOneWay(only(s), only(n.victim())) }},
	{"pause", func(n *nemesis, s *server) func() { return n.pause(s, false) }},
	{"kill", func(_ *nemesis, s *server) func() { s.kill(); return s.start }},
	{"power loss", func(n *nemesis, s *server) func() { return n.blackout(only(s)) }},
	{"failing disk", (*nemesis).failingDisk},
	{"slow disk", (*nemesis).slowDisk},
}

// outages are the faults that leave every disk with all that it has synced, and every clock and release as it is.
var outages = append([]fault{
	{"bad weather", (*nemesis).badWeather},
	{"slow paths", (*nemesis).slowPaths},
	{"partition", (*nemesis).partition},
	{"suspension", func(n *nemesis, s *server) func() { return n.pause(s, true) }},
	{"power loss of a shard", func(n *nemesis, s *server) func() { return n.blackout(n.replicasOf(s.shard)) }},
	{"power loss everywhere", func(n *nemesis, _ *server) func() { return n.blackout(n.hosts) }},
	{"crash in a sync", func(n *nemesis, s *server) func() { return n.crashAt(s, "", 3) }},
	{"crash in a start", func(n *nemesis, s *server) func() { s.kill(); s.start(); return n.crashAt(s, "", 40) }},
	{"crash in a snapshot", (*nemesis).crashInSnapshot},
	{"crash in a flush", (*nemesis).crashInFlush},
	{"stalled disk", (*nemesis).stalledDisk},
	{"slow saves and flushes", (*nemesis).slowRows},
	{"drain", (*nemesis).drain},
	{"handover", (*nemesis).handOver},
}, lasting...)

var faults = append([]fault{
	{"old disk", (*nemesis).oldDisk},
	{"empty disk", func(n *nemesis, s *server) func() { return n.loseDisk(s, func() image { return nil }) }},
	{"forgetful majority", (*nemesis).forgetfulMajority},
	{"forgotten vote", (*nemesis).forgottenVote},
	{"vouching", (*nemesis).vouching},
	{"corrupt disk", (*nemesis).corruptDisk},
	{"clock jump", (*nemesis).clockJump},
	{"upgrade", (*nemesis).upgrade},
	{"downgrade", (*nemesis).downgrade},
}, outages...)

// A nemesis injects faults, several at a time.
type nemesis struct {
	*world
	faults  []fault
	undo    []func()
	backups map[*server][]backup
	stopped bool
}

// newNemesis chooses the kinds of fault. A run that has only a few goes deeper into each.
func newNemesis(w *world, from []fault) *nemesis {
	n, share := &nemesis{world: w, backups: map[*server][]backup{}}, pick(w, 0.1, 0.3, 1)
	for len(n.faults) == 0 {
		n.faults = slices.DeleteFunc(slices.Clone(from), func(fault) bool { return !w.chance(share) })
	}
	return n
}

// start begins a fault about once in each gap.
func (n *nemesis) start(gap time.Duration) {
	n.after(n.between(0, 2*gap), func() {
		if n.stopped {
			return
		}
		f, s := pick(n.world, n.faults...), n.victim()
		n.note("FAULT: %s at %v", f.name, s)
		if undo := f.do(n, s); undo != nil {
			n.counts["fault: "+f.name]++
			n.briefly(func() {
				n.note("OVER: %s at %v", f.name, s)
				undo()
			})
		}
		s = n.victim()
		s.post(n.oracle.checkRows)
		n.backups[s] = append(n.backups[s], s.backUp())
		n.start(gap)
	})
}

// briefly calls undo within a few seconds, or when all faults end.
func (n *nemesis) briefly(undo func()) {
	undo = sync.OnceFunc(undo)
	n.undo = append(n.undo, undo)
	n.after(n.between(0, pick(n.world, 100*time.Millisecond, time.Second, 4*time.Second)), undo)
}

// stop ends every fault.
func (n *nemesis) stop() {
	n.note("all faults are over")
	n.stopped = true
	for _, undo := range n.undo {
		undo()
	}
	for _, s := range n.allDisks() {
		s.trip = nil
		s.start()
	}
}

// victim returns a server, as likely a leader as not.
func (n *nemesis) victim() *server {
	if n.shares() && n.chance(0.3) {
		return pick(n.world, n.hosts...)
	}
	s := pick(n.world, n.servers...)
	if leader := n.leaderOf(s.shard); leader != nil && n.chance(0.4) {
		return leader
	}
	return s
}

func (n *nemesis) badWeather(*server) func() {
	level := func() float64 { return pick(n.world, 0, 0.01, 0.1, 0.3) }
	n.network.weather = weather{level(), level(), level()}
	return func() { n.network.weather = weather{} }
}

func (n *nemesis) slowPaths(s *server) func() {
	var slowed []*path
	for _, other := range n.hosts {
		if p := pick(n.world, n.network.path(s, other), n.network.path(other, s), nil); p != nil {
			p.delay = n.between(0, pick(n.world, 100*time.Millisecond, 2*time.Second))
			slowed = append(slowed, p)
		}
	}
	return func() {
		for _, p := range slowed {
			p.delay = 0
		}
	}
}

func (n *nemesis) partition(*server) func() {
	return n.network.isolate(slices.DeleteFunc(slices.Clone(n.hosts), func(*server) bool { return n.chance(0.5) })...)
}

func (n *nemesis) pause(s *server, stopClock bool) func() {
	p := s.host.process
	if p == nil || p.paused {
		return nil
	}
	return p.pause(stopClock)
}

func (n *nemesis) blackout(servers []*server) func() {
	for _, s := range servers {
		s.powerOff()
	}
	return func() {
		for _, s := range servers {
			n.after(n.between(0, 300*time.Millisecond), s.start)
		}
	}
}

func (n *nemesis) clockJump(s *server) func() {
	s.skew += pick(n.world, -time.Hour, -time.Second, time.Second, time.Hour)
	s.clockJumped = true
	return func() {}
}

func (n *nemesis) drain(s *server) func() {
	set := func(drained bool) {
		for _, part := range s.parts {
			part.setDrained(drained)
		}
	}
	set(true)
	return func() { set(false) }
}

// leaveDrained drains none, some or all of the servers, and never undoes it.
func (n *nemesis) leaveDrained() {
	share := pick(n.world, 0, 0, 0.5, 1)
	for _, s := range n.servers {
		if n.chance(share) {
			n.note("%v is left drained", s)
			n.counts["replicas left drained"]++
			s.setDrained(true)
		}
	}
}

func (n *nemesis) handOver(s *server) func() {
	transferee := pick(n.world, 0, pick(n.world, n.replicasOf(s.shard)...).replica)
	s.post(func(n *node.Replica) { _ = n.Raft.HandOver(transferee) }) // it may refuse, as it may refuse an operator
	return func() {}
}
