package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestNoSingleClockAbortsOpenPayments(t *testing.T) {
	t.Parallel()
	for name, jump := range map[string]func(s *story, leader *server, followers []*server){
		"the leader's jumps ahead": func(s *story, leader *server, _ []*server) { leader.skew = time.Hour },
		"the next leader's is ahead": func(s *story, leader *server, followers []*server) {
			followers[0].skew = time.Hour
			s.handTo(leader, followers[0])
		},
		"the last leader's was behind": func(s *story, leader *server, followers []*server) {
			leader.skew = -time.Hour
			s.runFor(time.Second)
			s.handTo(leader, followers[0])
		},
		"one of the two that are left restarts ahead": func(s *story, leader *server, followers []*server) {
			leader.kill()
			followers[0].kill()
			followers[0].skew = time.Hour
			followers[0].start()
			if next := s.awaitSuccessor(5*time.Second, leader); next != followers[0] {
				s.handTo(next, followers[0])
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, calm(1, 3))
			leader, followers := s.cast(0)
			pay := s.transfer(s.alice, s.account(0, 1), s.account(0, 2))
			vote := needing(pay, s.bob)
			s.expect("pending", s.once(s.alice, followers[1], pay))
			jump(s, leader, followers)
			s.runFor(2 * time.Second)
			s.expect("committed", s.once(s.bob, followers[1], vote))
		})
	}
}

// pending starts a payment that waits for bob, and returns his vote.
func (s *story) pending(door *server, timeout time.Duration) *call.Vote {
	s.t.Helper()
	pay := s.transfer(s.alice, s.account(0, 1), s.account(0, 2))
	vote := needing(pay, s.bob)
	pay.Terms.VoteTimeout = timeout
	vote.Digest = pay.Terms.Digest(pay.ID)
	s.expect("pending", s.once(s.alice, door, pay))
	return vote
}

// expectDeadline fails unless a payment is open until shortly before a moment, and has timed out shortly after.
func (s *story) expectDeadline(id domain.PaymentID, at time.Duration) {
	s.t.Helper()
	const near = 400 * time.Millisecond
	p := s.oracle.payments.payment(id)
	s.throughout(at-near-s.now, "the payment is open", func() bool { return p.outcome.State == 0 })
	s.within(2*near, "it has timed out", func() bool { return p.outcome.Reason == domain.TimedOut })
}

// outage kills every server, and some time later starts some.
func (s *story) outage(d time.Duration, back ...*server) {
	s.t.Helper()
	for _, server := range s.servers {
		server.kill()
	}
	s.runFor(d)
	for _, server := range back {
		server.start()
	}
	s.within(5*time.Second, "there is a leader", func() bool { return s.leaderOf(0) != nil })
}

// blackout is an outage that no monotonic clock lives through.
func (s *story) blackout(d time.Duration, back ...*server) {
	s.t.Helper()
	for _, server := range s.servers {
		server.restartUptime()
	}
	s.outage(d, back...)
}

func TestLateReadingsOfClocksMoveNoDeadline(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	began, vote := s.now, s.pending(s.servers[0], time.Minute)
	for range 3 {
		// The followers' answers wait for a paused leader, which stamps an entry from them. They store it, and elect another.
		leader, followers := s.cast(0)
		s.within(time.Second, "an entry is on its way", func() bool { return leader.status().LastIndex > leader.status().AppliedIndex })
		resumeLeader := leader.process.pause(false)
		s.runFor(20 * time.Millisecond)
		resumeFirst, resumeSecond := followers[0].process.pause(false), followers[1].process.pause(false)
		s.runFor(4 * time.Second)
		resumeLeader()
		s.runFor(120 * time.Millisecond)
		resumeLeader = leader.process.pause(false)
		resumeFirst()
		resumeSecond()
		s.within(5*time.Second, "another leads", func() bool { return followers[0].status().Role == "leader" || followers[1].status().Role == "leader" })
		resumeLeader()
		s.runFor(4 * time.Second)
	}
	s.expectDeadline(vote.ID, began+time.Minute)
}

func TestAClockThatIsALittleAheadGainsNothingByLeadingOften(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	first, followers := s.cast(0)
	first.skew = -200 * time.Millisecond // so the other is ahead of it, and no stamp is ahead of the world
	began, vote := s.now, s.pending(first, time.Minute)
	for range 10 {
		s.handTo(first, followers[0])
		s.handTo(followers[0], first)
	}
	s.expectDeadline(vote.ID, began+time.Minute)
}

// Two replicas come back from an outage, and the third later.
func TestOneWrongClockMovesNoDeadlineAcrossAnOutage(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{-time.Hour, -10 * time.Second, 10 * time.Second, time.Hour} {
		for wrong := range 2 {
			for _, restarts := range []bool{false, true} {
				t.Run(fmt.Sprintf("%v at server %d, restarts %v", skew, wrong+1, restarts), func(t *testing.T) {
					s := newStory(t, calm(1, 3))
					oldBegan, old := s.now, s.pending(s.servers[0], 40*time.Second)
					s.servers[wrong].skew = skew
					s.blackout(20*time.Second, s.servers[:2]...)
					youngBegan, young := s.now, s.pending(s.leaderOf(0), 30*time.Second)
					if restarts {
						s.servers[wrong].kill()
						s.servers[wrong].skew = 0
						s.servers[wrong].start()
					} else if skew != -time.Hour { // which the log shows to be wrong
						s.servers[2].start()
					}
					s.expectDeadline(old.ID, oldBegan+40*time.Second)
					s.runFor(youngBegan + 29*time.Second - s.now)
					s.expect("committed", s.once(s.bob, s.leaderOf(0), young))
				})
			}
		}
	}
}

// A payment begins between two outages, while one replica is down and the others' clocks disagree.
func TestOneWrongClockMovesNoDeadlineAcrossASecondOutage(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{-30 * time.Second, time.Hour} {
		for _, back := range [][]int{{0, 1}, {1, 2}, {0, 2}, {0, 1, 2}} {
			t.Run(fmt.Sprint(skew, back), func(t *testing.T) {
				s := newStory(t, calm(1, 3))
				s.servers[0].skew = skew
				s.blackout(40*time.Second, s.servers[:2]...)
				began, vote := s.now, s.pending(s.leaderOf(0), 30*time.Second)
				var again []*server
				for _, i := range back {
					again = append(again, s.servers[i])
				}
				s.blackout(10*time.Second, again...)
				s.expectDeadline(vote.ID, began+30*time.Second)
			})
		}
	}
}

// A payment begins while a second is in doubt. Then twenty more are, all of them in its time.
func TestAPaymentIsGivenBackNoMoreThanWasInDoubtWhenItBegan(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{20500 * time.Millisecond, 25 * time.Second} {
		s := newStory(t, calm(1, 3))
		s.servers[0].skew = time.Second
		s.blackout(5*time.Second, s.servers[:2]...)
		began, vote := s.now, s.pending(s.leaderOf(0), 40*time.Second)
		s.servers[0].kill()
		s.servers[0].skew = -20 * time.Second
		s.blackout(outage, s.servers[:2]...)
		s.runFor(time.Second)
		s.servers[2].start()
		p := s.oracle.payments.payment(vote.ID)
		s.throughout(began+39*time.Second-s.now, "the payment is open", func() bool { return p.outcome.State == 0 })
		s.within(2500*time.Millisecond, "it has timed out", func() bool { return p.outcome.Reason == domain.TimedOut })
	}
}

func TestADeadReplicasClockIsForgotten(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	leader, followers := s.cast(0)
	vote := s.pending(leader, time.Minute)
	followers[0].skew = time.Hour
	s.runFor(time.Second)
	followers[0].kill()
	followers[0].skew = 0
	s.runFor(5 * time.Second)
	followers[1].skew = time.Hour
	s.runFor(time.Second)
	s.expect("committed", s.once(s.bob, leader, vote))
}

func TestASuspensionCountsTowardsDeadlines(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		s := newStory(t, calm(1, replicas))
		began, vote := s.now, s.pending(s.servers[0], 30*time.Second)
		var resume []func()
		for _, server := range s.servers {
			resume = append(resume, server.process.pause(true))
		}
		s.runFor(20 * time.Second)
		for _, wake := range resume {
			wake()
		}
		s.expectDeadline(vote.ID, began+30*time.Second)
	}
}

func TestTheFloorOfAQuietShardRises(t *testing.T) {
	t.Parallel()
	s := ageing(t, 1)
	young, old := s.small(), s.small()
	young.ID.Time = s.idTime()
	s.runFor(shortWindow * 9 / 10)
	s.expect("committed", s.once(s.alice, s.servers[0], young))
	s.runFor(shortWindow)
	old.ID.Time = s.idTime()
	s.runFor(shortWindow * 5 / 4)
	s.expectReason(domain.Expired, s.alice.await(old))
}

// An id is made before, and after, each leap of the id clock.
func TestAnIDClockThatGainsExpiresNoIDEarly(t *testing.T) {
	t.Parallel()
	s := ageing(t, 1)
	for _, skew := range []time.Duration{3 * time.Second, 0, time.Hour} {
		before, after := s.small(), s.small()
		before.ID.Time = s.idTime()
		for _, server := range s.servers {
			server.skew = skew
		}
		s.runFor(shortWindow / 5)
		after.ID.Time = s.idTime()
		s.runFor(shortWindow * 7 / 10)
		s.expect("committed", s.once(s.alice, s.servers[0], before))
		s.runFor(shortWindow / 10)
		s.expect("committed", s.once(s.alice, s.servers[0], after))
	}
}

// A door may be asked before any log has been applied again, or any leader elected.
func TestDoorsGiveTheRightIDTimeFromTheMomentThatTheyRestart(t *testing.T) {
	t.Parallel()
	for _, jump := range []time.Duration{0, time.Hour} {
		s := newStory(t, calm(1, 3))
		for _, skew := range []time.Duration{jump, 0} {
			for _, server := range s.servers {
				server.skew = skew
				server.clockJumped = true
			}
			s.runFor(time.Second)
			s.expect("committed", s.clear(s.servers[0]))
		}
		s.runFor(70 * time.Second)
		before, at := s.servers[0].node().Machine.IDTime(), s.now
		for _, server := range s.servers {
			server.kill()
		}
		s.runFor(2 * time.Minute)
		for _, server := range s.servers {
			server.start()
		}
		right := func() bool {
			return !slices.ContainsFunc(s.servers, func(door *server) bool {
				n, want := door.node(), before.Add(s.now-at)
				return n != nil && (n.Machine.IDTime() < want.Add(-time.Second) || n.Machine.IDTime() > want.Add(time.Second))
			})
		}
		s.throughout(5*time.Second, "every door has the time", right)
	}
}

func TestADoorsWrongGuessGoesNoFurther(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	s.servers[0].skew = time.Hour
	s.blackout(time.Second, s.servers...)
	s.runFor(time.Second)
	for _, door := range s.servers {
		if got := door.node().Machine.IDTime(); got > s.idTime().Add(time.Second) {
			t.Errorf("%v has the time %d, and it is %d", door, got, s.idTime())
		}
	}
}

// Seeds have outages that are short beside their deadlines. Here they are long, and the oracle judges each deadline.
func TestDeadlinesHoldThroughLongOutagesAndAWanderingClock(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newStory(t, calm(1, 3+2*int(seed%4/3)))
			s.rand = rand.New(rand.NewPCG(seed, 0))
			wrong := pick(s.world, s.servers...)
			wrong.clockJumped = true
			for range 12 {
				if s.chance(0.4) {
					wrong.skew = pick(s.world, 0, -time.Hour, -20*time.Second, -5*time.Second, -time.Second, time.Second, 5*time.Second, time.Hour)
				}
				for _, from := range s.servers {
					s.network.path(from, pick(s.world, s.servers...)).delay = pick(s.world, 0, 0, s.between(0, 150*time.Millisecond))
				}
				down := pick(s.world, append(slices.Clone(s.servers), nil)...)
				for _, server := range s.servers {
					server.kill()
					if seed < 8 || s.chance(0.5) {
						server.restartUptime()
					}
				}
				s.runFor(pick(s.world, 0, 2*time.Second, 8*time.Second, 25*time.Second))
				for _, server := range except(s.servers, down) {
					server.start()
				}
				s.runFor(s.between(time.Second, 3*time.Second))
				for _, door := range except(s.servers, down) {
					pay := s.transfer(s.alice, s.account(0, 1), s.account(0, 2))
					vote := needing(pay, s.bob)
					pay.ID.Time = door.node().Machine.IDTime()
					pay.Terms.VoteTimeout = s.between(time.Second, time.Minute)
					vote.ID, vote.Digest = pay.ID, pay.Terms.Digest(pay.ID)
					s.alice.send(door, pay, ignore)
					s.after(pay.Terms.VoteTimeout+s.between(0, 5*time.Second), func() { s.bob.insist(vote, 100, ignore) })
				}
				s.runFor(s.between(0, 3*time.Second))
			}
			if s.counts["aborted: timed_out"] == 0 {
				t.Errorf("no deadline was tried: %v", s.counts)
			}
		})
	}
}
