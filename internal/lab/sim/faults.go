package sim

import (
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/domain"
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
	{"cut from its shard", func(n *nemesis, s *server) func() { return n.network.cut(only(s), n.replicasOf(s.shard)) }},
	{"cut from other shards", func(n *nemesis, s *server) func() {
		return n.network.cut(only(s), except(n.servers, n.replicasOf(s.shard)...))
	}},
	{"deafness", func(n *nemesis, s *server) func() { return n.network.cutOneWay(n.servers, only(s)) }},
	{"dumbness", func(n *nemesis, s *server) func() { return n.network.cutOneWay(only(s), n.servers) }},
	{"cut between two", func(n *nemesis, s *server) func() { return n.network.cut(only(s), only(n.victim())) }},
	{"one-way cut between two", func(n *nemesis, s *server) func() { return n.network.cutOneWay(only(s), only(n.victim())) }},
	{"pause", func(n *nemesis, s *server) func() { return n.pause(s, false) }},
	{"kill", func(_ *nemesis, s *server) func() { s.kill(); return s.start }},
	{"power loss", func(n *nemesis, s *server) func() { return n.blackout(only(s)) }},
	{"failing disk", (*nemesis).failingDisk},
	{"slow disk", (*nemesis).slowDisk},
}

var faults = append([]fault{
	{"bad weather", (*nemesis).badWeather},
	{"slow paths", (*nemesis).slowPaths},
	{"partition", (*nemesis).partition},
	{"suspension", func(n *nemesis, s *server) func() { return n.pause(s, true) }},
	{"power loss of a shard", func(n *nemesis, s *server) func() { return n.blackout(n.replicasOf(s.shard)) }},
	{"power loss everywhere", func(n *nemesis, _ *server) func() { return n.blackout(n.servers) }},
	{"crash in a sync", func(n *nemesis, s *server) func() { return n.crashAt(s, "", 3) }},
	{"crash in a start", func(n *nemesis, s *server) func() { s.kill(); s.start(); return n.crashAt(s, "", 40) }},
	{"crash in a snapshot", (*nemesis).crashInSnapshot},
	{"old disk", (*nemesis).oldDisk},
	{"empty disk", func(n *nemesis, s *server) func() { return n.loseDisk(s, func() image { return nil }) }},
	{"forgetful majority", (*nemesis).forgetfulMajority},
	{"forgotten vote", (*nemesis).forgottenVote},
	{"vouching", (*nemesis).vouching},
	{"corrupt disk", (*nemesis).corruptDisk},
	{"stalled disk", (*nemesis).stalledDisk},
	{"clock jump", (*nemesis).clockJump},
	{"shunning", (*nemesis).shun},
	{"handover", (*nemesis).handOver},
}, lasting...)

// A nemesis injects faults, several at a time.
type nemesis struct {
	*world
	faults  []fault
	undo    []func()
	backups map[*server][]image
	stopped bool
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
		s.errand(n.oracle.checkRows)
		n.backups[s] = append(n.backups[s], s.disk.synced().image())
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
	for _, s := range n.servers {
		s.trip = nil
		s.start()
	}
}

// victim returns a server, as likely a leader as not.
func (n *nemesis) victim() *server {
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
	for _, other := range n.servers {
		if p := pick(n.world, n.network.path(s, other), n.network.path(other, s), nil); p != nil {
			p.delay, slowed = n.between(0, pick(n.world, 100*time.Millisecond, 2*time.Second)), append(slowed, p)
		}
	}
	return func() {
		for _, p := range slowed {
			p.delay = 0
		}
	}
}

func (n *nemesis) partition(*server) func() {
	return n.network.isolate(slices.DeleteFunc(slices.Clone(n.servers), func(*server) bool { return n.chance(0.5) })...)
}

func (n *nemesis) pause(s *server, stopClock bool) func() {
	if s.process == nil || s.process.paused {
		return nil
	}
	return s.process.pause(stopClock)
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

// crashAt ends a process inside one of its next few syncs or renames.
func (n *nemesis) crashAt(s *server, part string, within int) func() {
	s.tripAt(part, n.rand.IntN(within), func() {
		n.counts["crashes inside the disk"]++
		pick(n.world, s.kill, s.powerOff)()
		n.after(n.between(time.Millisecond, time.Second), s.start)
	})
	return func() {} // it stays armed until all faults are over
}

func (n *nemesis) crashInSnapshot(s *server) func() {
	n.crashAt(s, "arriving", 40)
	return n.network.isolate(s)
}

// loseDisk swaps a disk, unless that would leave a majority of its shard unable to vouch for the past.
func (n *nemesis) loseDisk(s *server, replacement func() image) func() {
	sound := 0
	for _, other := range except(n.replicasOf(s.shard), s) {
		if !other.forgot && !other.corrupted {
			sound++
		}
	}
	if sound <= n.replicas/2 {
		return nil
	}
	pick(n.world, s.kill, s.powerOff)()
	s.swapDisk(replacement())
	return s.start
}

func (n *nemesis) oldDisk(s *server) func() {
	if len(n.backups[s]) == 0 {
		return nil
	}
	return n.loseDisk(s, func() image { return pick(n.world, n.backups[s]...) })
}

// forgetfulMajority lets a bare majority commit, and then leaves the rest with one of it that has forgotten.
func (n *nemesis) forgetfulMajority(s *server) func() {
	others := except(n.replicasOf(s.shard), s)
	n.rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	old, heal := s.disk.synced().image(), n.network.isolate(others[:n.replicas/2]...)
	return func() {
		if heal(); !n.stopped && n.loseDisk(s, func() image { return old }) != nil {
			s.start()
			n.briefly(n.network.isolate(others[n.replicas/2:]...))
		}
	}
}

// forgottenVote starts an election, and rolls a replica back to before it as soon as it has heard of it.
func (n *nemesis) forgottenVote(s *server) func() {
	leader := n.leaderOf(s.shard)
	if leader == nil || leader == s {
		return nil
	}
	old, term := s.disk.synced().image(), s.status().Term
	var watch func()
	watch = func() {
		if n.stopped {
			return
		} else if s.status().Term <= term {
			n.after(2*n.latency, watch)
		} else if n.loseDisk(s, func() image { return old }) != nil {
			s.start()
			n.briefly(n.network.isolate(pick(n.world, except(n.replicasOf(s.shard), s)...)))
		}
	}
	watch()
	return n.network.isolate(leader)
}

// vouching reboots a server, and has an operator who is right about its disk vouch for it.
func (n *nemesis) vouching(s *server) func() {
	s.powerOff()
	s.start()
	return func() {
		if !s.forgot && !s.corrupted {
			s.errand(func(n *node.Node) { n.Replica.Vouch() })
		}
	}
}

func (n *nemesis) corruptDisk(s *server) func() {
	return n.loseDisk(s, func() image {
		s.corrupted = true
		files, pattern := s.disk.image(), pick(n.world, "log/*", "log/*", "state/*.sst", "state/MANIFEST-*", "label.json")
		paths, which, where, how := files.matching(pattern), n.rand.Float64(), n.rand.Float64(), n.rand.IntN(4)
		if len(paths) == 0 {
			return files
		}
		path := paths[len(paths)-1] // Pebble deletes its older files in the background, so they may or may not be there
		if pattern == "log/*" {
			path = paths[int(which*float64(len(paths)))]
		}
		switch at := int(where * float64(len(used(files[path])))); how {
		case 0:
			delete(files, path)
		case 1:
			files[path] = files[path][:at]
		default:
			files[path][at] ^= 0x10
		}
		return files
	})
}

func (n *nemesis) failingDisk(s *server) func() {
	s.diskError = pick(n.world, syscall.ENOSPC, syscall.EIO)
	return func() { s.diskError = nil }
}

func (n *nemesis) slowDisk(s *server) func() {
	s.slowness = n.between(10*time.Millisecond, 150*time.Millisecond)
	return func() { s.slowness = 0 }
}

func (n *nemesis) stalledDisk(s *server) func() {
	s.stalledTo = n.now + n.between(0, 3*time.Second)
	return func() {}
}

func (n *nemesis) clockJump(s *server) func() {
	s.skew += pick(n.world, -time.Hour, -time.Second, time.Second, time.Hour)
	return func() {}
}

func (n *nemesis) shun(s *server) func() {
	s.errand(func(n *node.Node) { n.Replica.Shun(true) })
	return func() { s.errand(func(n *node.Node) { n.Replica.Shun(false) }) }
}

func (n *nemesis) handOver(s *server) func() {
	heir := pick(n.world, domain.ServerID(0), pick(n.world, n.replicasOf(s.shard)...).id)
	s.errand(func(n *node.Node) { n.Replica.HandOver(heir) })
	return func() {}
}
