package sim

import (
	"testing"
	"time"
)

// The pause catches the leader and one follower in a sync, so both disks seem very slow, and the leader
// turns to the other follower. That one has just begun to campaign, and so ignores the order to, or it fails.
func TestAHandoverThatFailsAfterAPauseDoesNotStopTheShard(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func(*story, *server){
		"the successor misses its order": func(*story, *server) {},
		"the successor dies":             func(_ *story, successor *server) { successor.kill() },
		"the successor's disk stalls":    func(s *story, successor *server) { successor.stalledTo = s.now + time.Minute },
	} {
		t.Run(name, func(t *testing.T) {
			for phase := range time.Duration(4) {
				s := steadilySyncing(t, 3)
				s.oracle.termination.start(s.oracle)
				leader, followers := s.cast(0)
				successor, other := followers[0], followers[1]
				s.runFor(2*time.Second + phase*13*time.Millisecond)

				pay := s.small()
				needing(pay, s.bob)
				pay.Terms.VoteTimeout = 2 * time.Second
				s.expect("pending", s.once(s.alice, leader, pay))
				s.runFor(10 * time.Millisecond)
				leader.stalledTo = s.now + 80*time.Millisecond
				other.stalledTo = leader.stalledTo
				end := successor.status().LastIndex
				s.alice.send(leader, s.small(), ignore)
				s.within(50*time.Millisecond, "the successor has synced an entry", func() bool { return successor.status().LastIndex > end })
				s.runFor(10 * time.Millisecond)

				resume := all([]func(){successor.process.pause(false), other.process.pause(false), leader.process.pause(false)})
				s.runFor(10 * time.Second)
				resume()
				s.runFor(50 * time.Microsecond)
				befall(s, successor)
				s.runFor(decideWithin + time.Second)
			}
		})
	}
}
