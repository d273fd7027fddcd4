package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node"
)

const slowSync = 600 * time.Millisecond

// steadilySyncing returns an ageing story with one shard whose log, like a real one, seldom begins a new file. That takes a second sync.
func steadilySyncing(t *testing.T, replicas int) *story {
	s := calm(1, replicas)
	s.limits.Window = shortWindow
	s.limits.SegmentRows = 1
	s.logFileBytes = 1 << 20
	return newStory(t, s)
}

func slowDown(servers ...*server) {
	for _, s := range servers {
		s.slowness = slowSync
	}
}

// trickle gives the first shard something to log all the time.
func (s *story) trickle(door *server) {
	s.repeat(50*time.Millisecond, func() { s.carol.send(door, s.transfer(s.carol, s.account(0, 0), s.account(0, 1)), ignore) })
}

// A door waits 1.5 s, which is time for two such syncs and not for three. Calls come at every phase of the syncs.
func TestAShardThatSyncsSlowlyAnswersReadsAndRepeats(t *testing.T) {
	t.Parallel()
	for _, slow := range []string{"all", "the followers"} {
		t.Run(slow, func(t *testing.T) {
			s := steadilySyncing(t, 3)
			old := s.small()
			s.expect("committed", s.alice.await(old))
			s.sealPast(old.ID)
			leader, followers := s.cast(0)
			s.trickle(followers[0])
			slowDown(followers...)
			if slow == "all" {
				slowDown(leader)
			}
			s.runFor(5 * time.Second)

			const attempts = 40
			answered := map[string]int{}
			read := &call.GetAccount{}
			read.Account = s.account(0, 1)
			requests := []call.Request{old, &call.Status{ID: old.ID}, read}
			for range attempts {
				for _, request := range requests {
					s.alice.send(pick(s.world, s.servers...), request, func(answer call.Answer) {
						if _, failed := answer.(*domain.Problem); !failed {
							answered[fmt.Sprintf("%T", request)]++
						}
					})
				}
				s.runFor(130 * time.Millisecond)
			}
			s.runFor(2 * time.Second)
			for _, request := range requests {
				if kind := fmt.Sprintf("%T", request); answered[kind] < attempts {
					t.Errorf("%d of %d attempts at a %s were answered", answered[kind], attempts, kind)
				}
			}
		})
	}
}

// An outcome never changes, but who may hear it does. So even a repeat needs proof that the leader still leads.
func TestASlowLeaderThatIsCutOffAnswersNoRepeat(t *testing.T) {
	t.Parallel()
	s := steadilySyncing(t, 3)
	old := s.small()
	s.expect("committed", s.alice.await(old))
	s.sealPast(old.ID)
	leader := s.leaderOf(0)
	slowDown(s.servers...)
	s.trickle(leader)
	s.runFor(5 * time.Second)
	s.network.isolate(leader)
	for range 20 {
		s.alice.send(leader, old, func(answer call.Answer) {
			if _, failed := answer.(*domain.Problem); !failed {
				t.Errorf("at %v a leader that cannot know whom the others have revoked answered %s", s.now, describe(answer))
			}
		})
		s.runFor(130 * time.Millisecond)
	}
	s.runFor(2 * time.Second)
}

// The leader's disk turns slow first, so a follower is due to campaign. Payments fall due all the while.
func TestDisksThatTurnSlowOneAfterAnotherDoNotStopAShard(t *testing.T) {
	t.Parallel()
	after := func(lag time.Duration) func(*story, []*server) {
		return func(s *story, followers []*server) { s.after(lag, func() { slowDown(followers...) }) }
	}
	for name, c := range map[string]struct {
		follow func(s *story, followers []*server)
		stays  bool // the leader
	}{
		"at once":               {after(0), true},
		"before the campaign":   {after(200 * time.Millisecond), true},
		"after the campaign":    {after(700 * time.Millisecond), false},
		"as the term is raised": {slowDownAtNextTerm, false},
	} {
		for _, replicas := range []int{3, 5} {
			t.Run(fmt.Sprint(name, ", of ", replicas), func(t *testing.T) {
				s := steadilySyncing(t, replicas)
				leader, followers := s.cast(0)
				term := leader.status().Term
				s.trickle(followers[0])
				s.runFor(3 * time.Second)
				due := map[domain.PaymentID]time.Duration{}
				for i := range time.Duration(10) {
					pay := s.transfer(s.bob, s.account(0, 2), s.account(0, 1))
					needing(pay, s.alice)
					pay.Terms.VoteTimeout = time.Second + i*200*time.Millisecond
					due[pay.ID] = s.now + pay.Terms.VoteTimeout
					s.bob.send(leader, pay, ignore)
				}
				s.runFor(time.Second)
				slowDown(leader)
				c.follow(s, followers)

				if worst := s.latestDecision(due); worst > 5*time.Second {
					t.Errorf("a payment was undecided %v after its deadline", worst.Round(100*time.Millisecond))
				}
				s.runFor(5 * time.Second)
				if now := leader.status().Term; c.stays && now != term {
					t.Errorf("the term went from %d to %d, though no replica would lead better", term, now)
				}
			})
		}
	}
}

// slowDownAtNextTerm slows them all down as one of them begins to sync a new term.
func slowDownAtNextTerm(_ *story, followers []*server) {
	for _, follower := range followers {
		term := follower.status().Term
		follower.trip = func(path string) {
			if strings.HasSuffix(path, ".log") && follower.node().Raft.Status().Term > term {
				slowDown(followers...)
			}
		}
	}
}

// latestDecision waits until each payment is decided on some replica, and returns the longest that took from when it was due.
func (s *story) latestDecision(due map[domain.PaymentID]time.Duration) (worst time.Duration) {
	s.repeat(50*time.Millisecond, func() {
		for _, server := range s.servers {
			server.post(func(n *node.Replica) {
				for id, at := range due {
					if n.Shard.Coordinator.FindOpen(id) == nil {
						worst = max(worst, s.now-at)
						delete(due, id)
					}
				}
			})
		}
	})
	s.within(20*time.Second, "all are decided", func() bool { return len(due) == 0 })
	return worst
}

// The first election waits for a stalled disk, so its replicas take each other for very slow. By the second, all are quick.
func TestAnElectionThatWaitedForADiskDoesNotHoldUpTheNext(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ replicas, stalled int }{{3, 1}, {3, 2}, {5, 4}} {
		t.Run(fmt.Sprint(c.stalled, " of ", c.replicas), func(t *testing.T) {
			s := steadilySyncing(t, c.replicas)
			first, followers := s.cast(0)
			s.trickle(followers[0])
			s.trickle(followers[1])
			s.runFor(time.Second)
			for _, follower := range followers[:c.stalled] {
				follower.stalledTo = s.now + 26*time.Second
			}
			s.runFor(time.Second)
			first.kill()
			s.runFor(25 * time.Second)
			second := s.awaitSuccessor(20*time.Second, first)
			s.runFor(5 * time.Second)
			second.kill()
			if c.replicas == 3 {
				first.start()
			}
			s.awaitSuccessor(5*time.Second, second)
		})
	}
}
