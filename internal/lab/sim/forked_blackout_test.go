package sim

import (
	"fmt"
	"testing"
	"time"
)

// A leader gives some followers entries, is resumed, and gives the rest others. If the witnesses hear of one side, that may be confirmed.
func TestAShardWhoseLogForkedJustBeforeABlackoutGoesOn(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, shape shape) {
		for aware := 1; aware <= shape.replicas/2; aware++ {
			for _, payments := range [][2]int{{4, 1}, {1, 4}} {
				for _, witnessed := range [][2]bool{{false, false}, {true, false}, {false, true}} {
					t.Run(fmt.Sprint(aware, payments, witnessed), func(t *testing.T) { forkBeforeABlackout(t, shape, aware, payments, witnessed) })
				}
			}
		}
	})
}

func forkBeforeABlackout(t *testing.T, shape shape, aware int, payments [2]int, witnessed [2]bool) {
	untilTheSnapshot := func() (s *story, leader *server, followers []*server) {
		s = newStory(t, shape)
		leader, followers = s.cast(0)
		return s, leader, followers
	}
	_, twin, _ := untilTheSnapshot()
	s, leader, followers := untilTheSnapshot()
	payWithout := func(side int, absent []*server) {
		defer s.network.partition(absent, except(s.servers, absent...))()
		if !witnessed[side] {
			defer s.network.isolate(s.witnessesOf(0)...)()
		}
		for range payments[side] {
			s.alice.send(leader, s.transfer(s.alice, s.account(0, 0), s.account(0, 1)), ignore)
			s.runFor(20 * time.Millisecond)
		}
	}
	payWithout(0, followers[aware:])
	leader.resume(twin.takeOut())
	payWithout(1, followers[:aware])
	forEach(s.servers, (*server).powerOff)
	forEach(s.servers, (*server).start)
	s.runFor(5 * time.Second)
	s.expect("committed", s.clear(leader))
}
