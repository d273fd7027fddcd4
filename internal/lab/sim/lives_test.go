package sim

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// bringBack starts a server on a disk of a history that its shard has given up. It may stop, to set that aside.
func (s *story) bringBack(back *server, files image) {
	back.corrupted = true
	back.abandoned = true
	s.restartOn(back, files)
	s.throughout(time.Second, "no other doubts its own disk", func() bool {
		return !slices.ContainsFunc(except(s.servers, back), func(other *server) bool { return rejoins(other)() })
	})
}

// A shard is restored, loses its disks, and is restored again. Then one of those disks comes back, with more syncs and elections than the new ones.
func TestADiskOfAnEarlierRestoreIsSetAside(t *testing.T) {
	t.Parallel()
	w := emptyWorld(t, calm(1, 3))
	s := beginLife(t, w, 1)
	a, followers := s.cast(0)
	s.handTo(a, followers[0])
	s.handTo(followers[0], a)
	for range 50 {
		s.expect("committed", s.clear(a))
	}
	s.runFor(time.Minute)
	a.powerOff()
	kept := a.disk.image()

	s = beginLife(t, w, 2)
	pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
	s.expect("committed", s.alice.await(pay))
	s.bringBack(a, kept)
	s.within(5*time.Second, "every replica takes part", s.allTakePart)
	s.expect("committed", s.alice.await(&call.Status{ID: pay.ID}))
}

// The generations that activate two lives. One that is formatted has none.
var formattedTwice, restoredTwice = [2]domain.Generation{}, [2]domain.Generation{1, 2}

// restartAnew reboots a server on a disk that has just been formatted, or restored with some rows.
func (s *server) restartAnew(restored rows.Memory) {
	s.powerOff()
	s.swapDisk(nil)
	s.formatWith(restored)
	s.start()
}

// restoredRows are those of a shard that is restored from the backup of an empty one.
func restoredRows(w *world, id domain.ShardID) rows.Memory {
	backup := rows.Memory{}
	empty := shard.Load(id, w.topology, backup)
	empty.Apply(&shard.Entry{Version: version.First, Limits: &w.limits})
	empty.Checkpoint(backup)
	restored := maps.Clone(backup)
	lease.Restore(backup, restored)
	shard.RestoreHistory(backup, restored, shard.Restoration{First: restoredGeneration})
	return restored
}

func restoredOracle(w *world) *oracle {
	o := newOracle(w)
	for _, t := range o.truths {
		t.beginWith(restoredRows(w, t.Self))
	}
	return o
}

func activated(t *testing.T, w *world, generation domain.Generation) *story {
	activator := &load{world: w, operator: w.addTerminal(domain.Terminal(0, 1))}
	for id := range domain.ShardID(w.shards) {
		activator.arrange(&call.Activate{OnShard: call.OnShard{To: id}, Generation: generation, Admits: true})
	}
	return storyOf(t, newLoad(w))
}

// beginLife restores every replica, and activates the cluster in a generation. If that is 0, it formats them instead.
func beginLife(t *testing.T, w *world, generation domain.Generation) *story {
	if generation == 0 {
		for _, server := range w.servers {
			server.restartAnew(nil)
		}
		w.oracle = newOracle(w)
		return storyOf(t, newLoad(w))
	}
	for _, server := range w.servers {
		server.restartAnew(restoredRows(w, server.shard))
	}
	w.oracle = restoredOracle(w)
	return activated(t, w, generation)
}

// twoLives returns a shard in its second life, a payment of that life, and the disks of the first, which has more elections and entries.
func twoLives(t *testing.T, cluster shape, generations [2]domain.Generation) (*story, *call.Status, map[*server]image) {
	w := emptyWorld(t, cluster)
	s := beginLife(t, w, generations[0])
	a, followers := s.cast(0)
	s.handTo(a, followers[0])
	s.handTo(followers[0], a)
	for _, server := range followers {
		for range 2 {
			server.powerOff()
			server.start()
			s.within(5*time.Second, "every replica takes part", s.allTakePart)
		}
	}
	for range 50 {
		s.expect("committed", s.clear(a))
	}
	s.runFor(time.Minute)
	kept := map[*server]image{}
	for _, server := range s.servers {
		server.powerOff()
		kept[server] = server.disk.image()
		server.logEnd = domain.Position{} // or the rule about nonces would take it for an entry of the next life
	}

	s = beginLife(t, w, generations[1])
	pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
	s.expect("committed", s.alice.await(pay))
	s.runFor(time.Second)
	return s, &call.Status{ID: pay.ID}, kept
}

// The earlier life has the higher terms.
func TestADiskOfAnEarlierLifeIsSetAsideWhateverItsTerm(t *testing.T) {
	t.Parallel()
	for _, cluster := range []shape{calm(1, 3), calm(1, 5), calm(2, 3)} {
		for _, generations := range [][2]domain.Generation{formattedTwice, restoredTwice} {
			for which := range 3 {
				s, status, kept := twoLives(t, cluster, generations)
				s.bringBack(s.servers[which], kept[s.servers[which]])
				s.within(5*time.Second, "every replica takes part", s.allTakePart)
				s.servers[(which+1)%3].kill()
				s.expect("committed", s.alice.await(status))
			}
		}
	}
}

// No majority is running, so the activations must agree with the numbers. If there were none, the operator empties the odd disk.
func TestADiskOfAnEarlierLifeComesBackInABlackout(t *testing.T) {
	t.Parallel()
	for _, cluster := range []shape{calm(1, 3), calm(2, 3)} {
		for _, generations := range [][2]domain.Generation{formattedTwice, restoredTwice} {
			s, status, kept := twoLives(t, cluster, generations)
			for _, server := range s.servers {
				server.powerOff()
			}
			back := s.servers[0]
			back.corrupted = true
			back.abandoned = true
			back.swapDisk(kept[back])
			for _, server := range s.servers {
				server.start()
			}
			if generations == formattedTwice {
				s.staysLeaderless(0)
				if !s.says(s.servers[1], "servers [2 3] have logged") {
					t.Fatalf("server 2 is %+v", s.servers[1].status())
				}
				s.restartOn(back, nil)
			}
			s.runFor(2 * time.Second)
			s.vouchAfterLoss()
			s.within(10*time.Second, "every replica takes part", s.allTakePart)
			s.expect("committed", s.alice.await(status))
		}
	}
}

func TestTwoDisksOfAnEarlierLifeDoNotOutvoteTheThird(t *testing.T) {
	t.Parallel()
	for _, cluster := range []shape{calm(1, 3), calm(2, 3)} {
		for _, generations := range [][2]domain.Generation{formattedTwice, restoredTwice} {
			s, status, kept := twoLives(t, cluster, generations)
			s.servers[1].powerOff()
			present := s.servers[1].disk.image()
			for _, server := range s.servers[:2] {
				server.abandoned = true
				s.restartOn(server, kept[server])
			}
			s.runFor(2 * time.Second)
			s.staysLeaderless(0)
			if s.obeys(s.servers[0], (*replica.Replica).Vouch) {
				t.Fatal("an operator's word was taken while the disks were of two lives")
			}
			s.servers[0].corrupted = true
			s.restartOn(s.servers[1], present)
			if generations == formattedTwice { // nothing orders the two lives, so the operator empties the odd disk
				s.restartOn(s.servers[0], nil)
			}
			if !s.hasWitnesses() {
				s.runFor(2 * time.Second)
				s.obeys(s.servers[1], (*replica.Replica).Vouch)
			}
			s.within(10*time.Second, "every replica takes part", s.allTakePart)
			s.expect("committed", s.alice.await(status))
		}
	}
}

// All but one of a new shard's replicas are up at a time, and an operator tries to vouch for each. The last is restored an hour late.
func TestNoLifeBeginsUntilAllItsReplicasHaveMet(t *testing.T) {
	t.Parallel()
	for _, cluster := range []shape{calm(1, 3), calm(2, 3), calm(2, 5)} {
		w := emptyWorld(t, cluster)
		w.oracle = restoredOracle(w)
		s, replicas := &story{load: &load{world: w}, t: t}, w.replicasOf(0)
		for _, server := range except(w.servers, replicas[0]) {
			server.formatWith(restoredRows(w, server.shard))
		}
		s.runFor(time.Hour)
		replicas[0].formatWith(restoredRows(w, 0))
		for _, away := range replicas {
			for _, server := range except(w.servers, away) {
				server.start()
			}
			s.runFor(time.Second)
			for _, server := range except(replicas, away) {
				if s.obeys(server, (*replica.Replica).Vouch) || !s.says(server, fmt.Sprintf("hear from servers [%d]", away.id)) {
					t.Fatalf("%v took a vouch, or does not name %v: %+v", server, away, server.status())
				}
				server.powerOff()
			}
		}
		s.startShard(0)
		s = activated(t, w, 1)
		s.expectOneLife(1)

		for _, server := range replicas {
			server.powerOff()
		}
		s.startShard(0)
		s.expectOneLife(1)
	}
}

// expectOneLife checks that all of the first shard's replicas serve, and that none has passed for an accepted loss.
func (s *story) expectOneLife(activation domain.Generation) {
	s.t.Helper()
	s.within(10*time.Second, "every replica takes part", s.allTakePart)
	s.expect("committed", s.alice.await(s.transfer(s.alice, s.account(0, 0), s.account(0, 1))))
	if k := s.leaderOf(0).node().Shard.Catalogue; k.Lives.Current() != activation || k.Term > domain.TermLeap/2 {
		s.t.Errorf("the term is %d, and the lives are %v", k.Term, k.Lives)
	}
}

// The first release gave a restored disk a term from the clock, and version 1 takes a leap in the terms for an accepted loss.
func TestAReplicaThatIsRestoredLateTakesTheOthersLifeAndTerm(t *testing.T) {
	t.Parallel()
	for _, cluster := range []shape{calm(1, 3), calm(2, 3), calm(2, 5)} {
		for _, anotherRejoins := range []bool{false, true} {
			s := beginLife(t, emptyWorld(t, cluster), 1)
			_, followers := s.cast(0)
			late := followers[0]
			late.powerOff()
			late.swapDisk(nil)
			late.formatWith(restoredRows(s.world, 0))
			disk, err := store.Open(late.storeOptions(late.disk, slog.New(slog.DiscardHandler)), func(disk *store.Store) {
				disk.Log.Head.Term = 5 * domain.TermLeap
				disk.Log.Append(nil)
			})
			must(err)
			must(disk.Close())
			if anotherRejoins {
				followers[1].powerOff()
				followers[1].start()
			}
			late.start()
			s.runFor(5 * time.Second)
			s.vouchAfterLoss()
			s.expectOneLife(1)
		}
	}
}

// The disk that the second restore misses has a life and no entries. Another disk of the first restore comes back later.
func TestASecondRestoreThatMissesADiskWithNoEntriesKeepsItsPayments(t *testing.T) {
	t.Parallel()
	for _, thirdIsEmpty := range []bool{false, true} {
		w := emptyWorld(t, calm(1, 3))
		s, missed, b, c := &story{load: &load{world: w}, t: t}, w.servers[0], w.servers[1], w.servers[2]
		w.oracle = restoredOracle(w)
		for _, server := range w.servers {
			server.restartAnew(restoredRows(w, 0))
		}
		s.within(time.Second, "all have a life", s.allAreCandidates)
		missed.powerOff()
		s.within(5*time.Second, "the others have a leader", func() bool { return s.leaderOf(0) != nil })
		for range 6 { // so that the first restore's terms are ahead
			leader := s.leaderOf(0)
			s.handTo(leader, except(only(b, c), leader)[0])
		}
		c.powerOff()
		old := c.disk.image()

		w.oracle = restoredOracle(w)
		missed.start()
		b.restartAnew(restoredRows(w, 0))
		s.runFor(time.Second)
		if s.obeys(b, (*replica.Replica).Vouch) {
			t.Fatal("a restored disk was vouched into the earlier life")
		}
		if thirdIsEmpty {
			s.restartOn(c, nil)
		} else {
			c.restartAnew(restoredRows(w, 0))
		}
		s.staysLeaderless(0)

		missed.restartAnew(restoredRows(w, 0))
		c.restartAnew(restoredRows(w, 0))
		s = activated(t, w, 2)
		pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
		s.expect("committed", s.alice.await(pay))
		s.bringBack(c, old)
		s.runFor(10 * time.Second)
		s.expect("committed", s.alice.await(&call.Status{ID: pay.ID}))
	}
}

// The disk is slow to hear from one of the others, and so to find out. Meanwhile doors bring it reads.
func TestADiskOfAnEarlierLifeAnswersNoStatement(t *testing.T) {
	t.Parallel()
	s, _, kept := twoLives(t, calm(1, 3), restoredTwice)
	leader, followers := s.cast(0)
	back := followers[0]
	statement := func() string {
		return describe(s.once(s.prober, leader, &call.Statement{OnAccount: call.OnAccount{Account: s.account(0, 1)}, Limit: 10}))
	}
	want := statement()
	s.network.path(followers[1], back).delay = 2 * time.Second
	back.corrupted = true
	back.abandoned = true
	s.restartOn(back, kept[back])
	for range 20 {
		s.runFor(10 * time.Millisecond)
		if got := statement(); got != want {
			t.Fatalf("the statement was %s, and is now %s", want, got)
		}
	}
}

// The machines have rebooted, so no sync marker knows that two disks were restored again. The third is still that of the lost life.
func TestARestoreThatMissesOneDiskWaitsForIt(t *testing.T) {
	t.Parallel()
	for which := range 3 {
		w := emptyWorld(t, calm(1, 3))
		s := beginLife(t, w, 1)
		s.expect("committed", s.alice.await(s.transfer(s.alice, s.account(0, 0), s.account(0, 1))))
		s.runFor(time.Second)
		missed := s.servers[which]
		for _, server := range s.servers {
			server.powerOff()
		}
		for _, server := range except(s.servers, missed) {
			server.restartAnew(restoredRows(w, 0))
		}
		missed.start()
		s.staysLeaderless(0)
		if !s.says(missed, fmt.Sprintf("but not servers [%d]", missed.id)) {
			t.Errorf("%v is %+v", missed, missed.status())
		}

		w.oracle = restoredOracle(w)
		missed.restartAnew(restoredRows(w, 0))
		activated(t, w, 2)
	}
}

// The lost life's disk remembers higher numbers for the others than they have in this life.
func TestADiskOfAnEarlierLifeHearsALeaderOfALowerIncarnation(t *testing.T) {
	t.Parallel()
	for which := range 3 {
		w := emptyWorld(t, calm(1, 3))
		s := beginLife(t, w, 1)
		for range 3 {
			for _, server := range s.servers {
				server.powerOff()
				server.start()
				s.within(5*time.Second, "every replica takes part", s.allTakePart)
			}
		}
		back := s.servers[which]
		back.powerOff()
		kept := back.disk.image()

		s = beginLife(t, w, 2)
		pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
		s.expect("committed", s.alice.await(pay))
		s.bringBack(back, kept)
		s.within(5*time.Second, "every replica takes part", s.allTakePart)
		_, followers := s.cast(0)
		except(followers, back)[0].kill()
		s.expect("committed", s.alice.await(&call.Status{ID: pay.ID}))
	}
}

// A vouch for a new disk is true, but the replica must not take it that nobody has begun without it.
func TestANewDiskIsNotVouchedForWhileTheOthersMayHaveGoneOn(t *testing.T) {
	t.Parallel()
	for _, cluster := range []shape{calm(1, 3), calm(2, 3)} {
		for _, hearsAnEmptyDisk := range []bool{false, true} {
			s := beginLife(t, emptyWorld(t, cluster), 1)
			early, late := s.servers[:2], s.servers[2]
			for _, server := range early {
				server.powerOff()
			}
			if hearsAnEmptyDisk {
				s.restartOn(early[1], nil)
			}
			late.restartAnew(restoredRows(s.world, 0))
			s.runFor(3 * time.Second)
			if s.says(late, "tollgate vouch") || s.obeys(late, (*replica.Replica).Vouch) {
				t.Errorf("it advises a vouch, or took one: %+v", late.status())
			}
			s.startShard(0)
			if hearsAnEmptyDisk && cluster.shards == 1 { // that is two lost disks, and no witnesses
				s.staysLeaderless(0)
			} else {
				s.runFor(2 * time.Second)
				s.vouchAfterLoss()
				s.expectOneLife(1)
			}
		}
	}
}

// allAreCandidates reports whether the first shard's replicas have all rejoined, and have yet to elect a leader.
func (s *story) allAreCandidates() bool {
	return !slices.ContainsFunc(s.replicasOf(0), func(server *server) bool { return server.status().Role != "candidate" })
}
