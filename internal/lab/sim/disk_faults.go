package sim

import (
	"slices"
	"syscall"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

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

// mayLose reports whether a server's disk can go, and leave every shard a majority of sound ones, of its replicas and of its witnesses.
func (w *world) mayLose(s *server) bool {
	return !s.superseded() && !slices.ContainsFunc(w.groupsOf(s), func(group []*server) bool { return !w.othersAreSound(group, s) })
}

func (w *world) othersAreSound(group []*server, s *server) bool {
	sound := func(other *server) bool { return !other.forgot && !other.corrupted && !other.forgotAsWitness() }
	return count(except(group, s), sound) >= w.majority()
}

// loseDisk ends the machine's processes and swaps one disk, if it may.
func (n *nemesis) loseDisk(s *server, replacement func() image) func() {
	if !n.mayLose(s) {
		return nil
	}
	pick(n.world, s.kill, s.powerOff)()
	s.spoilDisk(replacement())
	return s.start
}

func (n *nemesis) oldDisk(s *server) func() {
	if len(n.backups[s]) == 0 {
		return nil
	}
	return n.rollBack(s, pick(n.world, n.backups[s]...))
}

// rollBack is loseDisk with an old disk. If the machine reboots for it, its sync marker goes back too.
func (n *nemesis) rollBack(s *server, old backup) func() {
	boot := s.boot
	start := n.loseDisk(s, func() image { return old.files })
	if s.boot != boot {
		s.syncMarker = old.syncMarker
	}
	return start
}

// forgetfulMajority lets a bare majority, s among them, replicate entries. Then s is
// rolled back and the others that have them are cut off, so no majority remembers.
func (n *nemesis) forgetfulMajority(s *server) func() {
	others := except(n.replicasOf(s.shard), s)
	n.rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	old, heal := s.backUp(), n.network.isolate(others[:n.replicas/2]...)
	return func() {
		heal()
		if !n.stopped && n.rollBack(s, old) != nil {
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
	old, term := s.backUp(), s.status().Term
	var watch func()
	watch = func() {
		if n.stopped {
			return
		} else if s.status().Term <= term {
			n.after(2*n.latency, watch)
		} else if n.rollBack(s, old) != nil {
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
			s.post(func(n *node.Replica) { _ = n.Vouch() }) // it may refuse, as it may refuse an operator
		}
	}
}

func (n *nemesis) corruptDisk(s *server) func() {
	return n.loseDisk(s, func() image {
		s.corrupted = true
		files, pattern := s.disk.image(), pick(n.world, "log/*", "log/*", "state/*.sst", "state/*.rows", "state/MANIFEST-*", "label.json")
		if s.replica == 0 {
			pattern = store.WitnessDir + "/*"
		}
		paths := files.matching(pattern)
		which := n.rand.Float64()
		where := n.rand.Float64()
		how := n.rand.IntN(4)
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

func (n *nemesis) slowRows(s *server) func() {
	s.rowsSlowness = n.between(50*time.Millisecond, time.Second)
	return func() { s.rowsSlowness = 0 }
}

// crashInFlush lets saves and flushes fall behind, and then ends the process in the next
// flush. That is just after the log was compacted behind the one before.
func (n *nemesis) crashInFlush(s *server) func() {
	speedUp := n.slowRows(s)
	return func() {
		speedUp()
		n.crashAt(s, ".sst", 3)
	}
}

func (n *nemesis) stalledDisk(s *server) func() {
	s.stalledTo = n.now + n.between(0, 3*time.Second)
	return func() {}
}
