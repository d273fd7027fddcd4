package sim

import (
	"testing"
	"time"
)

func TestNoSingleClockAbortsOpenPayments(t *testing.T) {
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
