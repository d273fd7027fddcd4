//go:build knownissue

// Known issue: small-skew-shortens-a-deadline

package sim

import (
	"testing"
	"time"
)

func TestAClockThatIsALittleAheadShortensNoDeadline(t *testing.T) {
	s := newStory(t, calm(1, 3))
	leader, followers := s.cast(0)
	followers[0].skew = 240 * time.Millisecond
	leader.clockJumped = true // so that the oracle lets the stamps pass, and the deadline can be seen
	s.runFor(2 * time.Second)
	began := s.now
	vote := s.pending(leader, 10*time.Second)
	s.handTo(leader, followers[0])
	p := s.oracle.payments.payment(vote.ID)
	s.within(15*time.Second, "it has timed out", func() bool { return p.outcome.State != 0 })
	if lasted := s.now - began; lasted < 10*time.Second {
		t.Errorf("a payment with a timeout of 10 s timed out after %v", lasted)
	}
}
