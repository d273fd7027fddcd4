package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node"
)

// crawlingStory returns a story whose one shard has been slow for a while, and is held to the 5 s. Payments keep falling due.
func crawlingStory(t *testing.T, replicas int, slow func(*story)) *story {
	shape := calm(1, replicas)
	shape.logFileBytes = 1 << 20
	s := newStory(t, shape)
	s.oracle.termination.start(s.oracle)
	s.repeat(200*time.Millisecond, func() {
		pay := s.small()
		needing(pay, s.bob)
		pay.Terms.VoteTimeout = 2 * time.Second
		s.alice.send(s.servers[len(s.servers)-1], pay, ignore)
	})
	s.runFor(time.Second)
	slow(s)
	s.runFor(8 * time.Second)
	return s
}

func (s *story) slowDisks(sync time.Duration) {
	for _, server := range s.servers {
		server.slowness = sync
		server.quickFolders = true
	}
}

func (s *story) slowPaths(roundTrip time.Duration) {
	for _, from := range s.servers {
		for _, to := range except(s.servers, from) {
			s.network.path(from, to).delay = roundTrip / 2
		}
	}
}

// soleLeader is for a shard that is too slow for its leader to be sure that it is up to date.
func (s *story) soleLeader() *server {
	return s.server(s.topology.MachineOf(s.servers[0].status().Leader))
}

func TestASlowShardWhoseLeaderDiesDecidesInTime(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]func(*story){
		"syncs of 650 ms":       func(s *story) { s.slowDisks(650 * time.Millisecond) },
		"round trips of 750 ms": func(s *story) { s.slowPaths(750 * time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			for _, replicas := range []int{3, 5} {
				for phase := range time.Duration(4) {
					s := crawlingStory(t, replicas, slow)
					s.runFor(phase * 170 * time.Millisecond)
					s.soleLeader().kill()
					s.runFor(8 * time.Second)
				}
			}
		})
	}
}

// A second election would take as long again. The leader dies at every stage of the others' learning that the shard is slow.
func TestAShardThatHasJustTurnedSlowDoesNotSplitItsVotes(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]func(*story, time.Duration){"syncs": (*story).slowDisks, "round trips": (*story).slowPaths} {
		t.Run(name, func(t *testing.T) {
			for _, replicas := range []int{3, 5} {
				for dies := time.Duration(0); dies < 2400*time.Millisecond; dies += 230 * time.Millisecond {
					s := steadilySyncing(t, replicas)
					leader, followers := s.cast(0)
					term := leader.status().Term
					s.repeat(200*time.Millisecond, func() { s.alice.send(leader, s.small(), ignore) })
					s.runFor(time.Second)
					slow(s, 950*time.Millisecond)
					s.runFor(dies)
					leader.kill()
					s.within(15*time.Second, "another replica leads", func() bool { return followers[0].node().Machine.Mesh.Leader(0).Term > term })
					if now := followers[0].status().Term; now != term+1 {
						t.Errorf("with %d replicas and a death after %v, the term went from %d to %d", replicas, dies, term, now)
					}
				}
			}
		})
	}
}

func TestASuccessorThatCatchesUpAtTheLastMomentWins(t *testing.T) {
	t.Parallel()
	for stall := 280 * time.Millisecond; stall < 420*time.Millisecond; stall += 10 * time.Millisecond {
		s := newStory(t, calm(1, 3))
		leader, followers := s.cast(0)
		term, successor := leader.status().Term, followers[0]
		s.trickle(leader)
		s.runFor(time.Second)
		successor.stalledTo = s.now + stall
		successor.slowness = 30 * time.Millisecond
		s.clear(leader)
		leader.post(func(n *node.Replica) { n.Raft.HandOver(successor.replica) })
		s.runFor(stall + 200*time.Millisecond)
		if status := successor.status(); status.Term > term && status.Leader != successor.replica {
			t.Errorf("after a stall of %v, the successor deposed the leader and did not win", stall)
		}
	}
}

func TestASlowReplicaCompactsItsLogWithNoSyncOfItsOwn(t *testing.T) {
	t.Parallel()
	shape := calm(1, 3)
	shape.keepEntries = 8
	s := newStory(t, shape)
	leader := s.leaderOf(0)
	s.trickle(leader)
	s.slowDisks(slowSync)
	s.runFor(5 * time.Second)
	log := leader.node().Raft.Store.Log
	start, end := log.Start(), log.End()
	leader.trip = func(path string) {
		if !strings.HasSuffix(path, ".log") {
			return
		}
		if log.End() == end {
			t.Errorf("at %v the leader syncs its log with no new entry", s.now)
		}
		end = log.End()
	}
	s.runFor(20 * time.Second)
	if log.Start() == start {
		t.Error("the log was never compacted")
	}
}

// Nobody dies. The leader's syncs begin to take 900 ms just before a deadline, and then its followers' do.
func TestAShardThatElectsWhileSyncsAreSlowDecidesInTime(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	s.oracle.termination.start(s.oracle)
	leader, followers := s.cast(0)
	pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
	pay.Terms.Voters = []domain.TerminalID{s.bob.id}
	pay.Wait = false
	s.expect("pending", s.once(s.alice, leader, pay))
	slow := func(servers ...*server) {
		for _, server := range servers {
			server.slowness = 900 * time.Millisecond
			server.quickFolders = true
		}
	}
	s.runFor(pay.Terms.VoteTimeout - 300*time.Millisecond)
	slow(leader)
	s.runFor(300 * time.Millisecond)
	slow(followers...)
	s.runFor(20 * time.Second)
}

func TestASlowShardWhoseLeadersDiskHangsDecidesInTime(t *testing.T) {
	t.Parallel()
	s := crawlingStory(t, 3, func(s *story) { s.slowDisks(900 * time.Millisecond) })
	s.soleLeader().stalledTo = s.now + time.Hour
	s.runFor(15 * time.Second)
}

// Nobody dies: the leader is drained, and hands over just as the others' disks turn slow.
func TestASlowShardThatChangesItsLeaderDecidesInTime(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(10) {
		crawlingStory(t, 5, func(s *story) {
			leader := s.leaderOf(0)
			s.runFor(2 * time.Second)
			s.slowDisks(990 * time.Millisecond)
			leader.slowness = 0
			s.runFor(phase * 100 * time.Millisecond)
			leader.setDrained(true)
		})
	}
}

// No answer comes for a second, so the leader may step down. Its followers would wait three round trips for it.
func TestAShardWhosePathsTurnSlowDecidesInTime(t *testing.T) {
	t.Parallel()
	for phase := range 8 {
		crawlingStory(t, []int{3, 5}[phase%2], func(s *story) {
			for _, each := range s.servers {
				each.setDrained(phase%4 >= 2)
			}
			s.trickle(s.servers[0])
			s.runFor(time.Duration(phase) * 50 * time.Millisecond)
			s.slowPaths(990 * time.Millisecond)
		})
	}
}

// Its death is known after half a round trip and 700 ms, during which the trial runs. The vote, the first entry and the abort take three more round trips.
func TestAShardWithVerySlowPathsWhoseLeaderDiesDecidesInTime(t *testing.T) {
	s := crawlingStory(t, 3, func(s *story) { s.slowPaths(990 * time.Millisecond) })
	s.soleLeader().kill()
	s.runFor(8 * time.Second)
}

var slowChanges = flag.Uint64("slow-changes", 60, "how many random changes of leader to try on slow paths")

// The leader dies or hands over shortly before the paths within its shard turn slow, or at any time after.
func TestAShardThatChangesItsLeaderAsItsPathsTurnSlowDecidesInTime(t *testing.T) {
	t.Parallel()
	for seed := range *slowChanges {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			shape := calm(1+random.IntN(2), 3+2*random.IntN(2))
			shape.logFileBytes = 1 << 20
			s := newStory(t, shape)
			s.rand = random
			s.oracle.termination.start(s.oracle)
			leader, followers := s.cast(0)
			s.repeat(100*time.Millisecond, func() {
				pay := s.transfer(s.alice, s.account(0, 1), s.account(0, 2))
				needing(pay, s.bob)
				pay.Terms.VoteTimeout = 2 * time.Second
				s.alice.send(followers[0], pay, ignore)
			})
			s.runFor(3 * time.Second)
			roundTrip, turns := s.between(850*time.Millisecond, 995*time.Millisecond), s.between(0, 200*time.Millisecond)
			s.after(turns, func() {
				s.note("round trips now take %v", roundTrip)
				for _, from := range s.replicasOf(0) {
					for _, to := range except(s.replicasOf(0), from) {
						s.network.path(from, to).delay = roundTrip / 2
					}
				}
			})
			s.runFor(max(turns+pick(s.world, s.between(-20*time.Millisecond, 0), s.between(-200*time.Millisecond, time.Second), s.between(0, 4*time.Second)), 0))
			pick(s.world, leader.kill, func() { leader.setDrained(true) }, func() {
				leader.post(func(n *node.Replica) { n.Raft.HandOver(0) })
			})()
			s.runFor(10 * time.Second)
		})
	}
}
