package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestOneWrongClockMovesNoDeadlineWhileAReplicaStaysDown(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	began, open := s.now, s.pending(s.servers[0], 40*time.Second)
	s.servers[0].skew = -15 * time.Second
	s.outage(20*time.Second, s.servers[:2]...)
	s.expectDeadline(open.ID, began+40*time.Second)
}

func TestNoClocksMoveADeadlineAcrossAnOutageThatTwoMachinesLiveThrough(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{-time.Hour, -10 * time.Second, 10 * time.Second, time.Hour} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) {
			s := newStory(t, calm(1, 3))
			began, open := s.now, s.pending(s.servers[0], 40*time.Second)
			for _, server := range s.servers {
				server.kill()
				server.skew = skew
			}
			s.servers[0].powerOff()
			s.outage(20*time.Second, s.servers...)
			s.expectDeadline(open.ID, began+40*time.Second)
		})
	}
}

func TestWitnessesOutvoteOneWrongClockAfterABlackout(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{-15 * time.Second, time.Hour} {
		s := newStory(t, calm(2, 3))
		replicas := s.replicasOf(0)
		began, open, captured := s.now, s.pending(replicas[0], 40*time.Second), s.pending(replicas[0], 40*time.Second)
		replicas[0].skew = skew
		s.blackout(20*time.Second, except(s.servers, replicas[2])...)
		s.expect("committed", s.once(s.bob, replicas[0], captured))
		s.expectDeadline(open.ID, began+40*time.Second)
	}
}

func TestAVoteWaitsWhileTwoClocksDisagreeAboutItsDeadline(t *testing.T) {
	t.Parallel()
	for skew, want := range map[time.Duration]string{-15 * time.Second: "aborted", 15 * time.Second: "committed"} {
		s := newStory(t, calm(1, 3))
		vote := s.pending(s.servers[0], 20*time.Second+skew/2)
		s.servers[0].skew = skew
		s.blackout(20*time.Second, s.servers[:2]...)
		s.expect("refused", s.once(s.bob, s.leaderOf(0), vote))
		s.servers[2].start()
		s.runFor(2 * time.Second)
		s.expect(want, s.once(s.bob, s.leaderOf(0), vote))
	}
}

func TestOneWitnessMeasuresAnOutageForAnOrder(t *testing.T) {
	t.Parallel()
	for outage, want := range map[time.Duration]string{5 * time.Second: "aborted", 12 * time.Second: "committed"} {
		s := newStory(t, calm(2, 3))
		s.expect("committed", s.payOrder(10*time.Second))
		for _, server := range s.servers {
			server.kill()
			server.skew = time.Hour
		}
		for _, server := range except(s.servers, s.witnessesOf(0)[0]) {
			server.powerOff()
		}
		s.outage(outage, s.servers...)
		s.expect(want, s.payOrder(10*time.Second))
	}
}

func TestAnotherShardsMachineMeasuresABlackoutOfEveryVoter(t *testing.T) {
	t.Parallel()
	for outage, want := range map[time.Duration]string{5 * time.Second: "aborted", 12 * time.Second: "committed"} {
		for spared := range 3 {
			s := newStory(t, calm(3, 3))
			s.expect("committed", s.payOrder(10*time.Second))
			bystanders := except(s.servers, slices.Concat(s.replicasOf(0), s.witnessesOf(0))...)
			for _, server := range s.servers {
				server.kill()
				server.skew = time.Hour
			}
			for _, server := range except(s.servers, bystanders[spared]) {
				server.powerOff()
			}
			s.outage(outage, s.servers...)
			s.expect(want, s.payOrder(10*time.Second))
		}
	}
}

// The witnesses' clocks ran on, and the leader has yet to log that.
func TestAPauseThatIsHiddenFromTheReplicasShortensNoLaterOrder(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	for _, witness := range s.witnessesOf(0) {
		witness.uptime.behind -= time.Hour
	}
	s.expect("committed", s.payOrder(time.Minute))
	s.leaderOf(0).kill()
	s.expect("aborted", s.payOrder(time.Minute))
}

func (s *story) payOrder(within time.Duration) call.Answer {
	order := s.transfer(s.alice, s.account(0, 1), s.account(0, 2))
	order.Terms.Remittance = domain.Purpose{Reference: "order 7", OnceWithin: within}.Remittance()
	return s.alice.await(order)
}

// Nobody remembers when the last entry came, and the leader's clock has lost too little for it to notice.
func TestAClockThatLosesAMomentBeforeAnOutageTimesNothingOutEarly(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	leader, followers := s.cast(0)
	for _, follower := range followers {
		follower.uptime.behind -= 200 * time.Millisecond
	}
	began, open := s.now, s.pending(leader, 10*time.Second)
	s.outage(time.Second, s.servers...)
	s.expectDeadline(open.ID, began+10*time.Second+200*time.Millisecond)
}

// Three of the five clocks that are up are ahead alike. The time between leaders is measured, so they count for nothing.
func TestWrongWitnessesMoveNoDeadlineAtAnElection(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	leader, followers := s.cast(0)
	began, open := s.now, s.pending(leader, 20*time.Second)
	for _, wrong := range []*server{followers[0], s.witnessesOf(0)[0], s.witnessesOf(0)[1]} {
		wrong.skew = time.Hour
	}
	s.runFor(2 * time.Second)
	s.expect("committed", s.payWithin(leader))
	if !s.oracle.mostClocksAreRight(s.oracle.listed[0]) {
		t.Error("the stamps are excused, though every replica is heard")
	}
	leader.kill()
	s.expect("committed", s.payWithin(s.awaitSuccessor(5*time.Second, leader)))
	s.expectDeadline(open.ID, began+20*time.Second)
}
