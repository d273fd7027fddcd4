package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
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

// The lead goes to and fro between two of five clocks, which are both a little wrong.
func TestClocksThatAreALittleWrongNeitherShortenNorStretchADeadline(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	const timeout, little = time.Minute, 240 * time.Millisecond
	for _, skews := range [][2]time.Duration{{-little, little}, {little, -little}, {-little, 0}, {0, little}, {0, 0}} {
		for _, rounds := range []int{0, 20} {
			t.Run(fmt.Sprint(skews, rounds), func(t *testing.T) {
				s := newStory(t, calm(1, 5))
				first, followers := s.cast(0)
				second := followers[0]
				first.skew, second.skew = skews[0], skews[1]
				followers[1].clockJumped, first.clockJumped, second.clockJumped = true, true, true // so that the oracle lets the stamps pass
				s.runFor(2 * time.Second)
				began, vote := s.now, s.pending(first, timeout)
				for range rounds {
					s.handTo(first, second)
					s.handTo(second, first)
				}
				s.handTo(first, second)
				p := s.oracle.payments.payment(vote.ID)
				s.within(timeout, "it has timed out", func() bool { return p.outcome.Reason == domain.TimedOut })
				if late := s.now - began - timeout; late < 0 || late > time.Second {
					t.Errorf("it timed out %v after its deadline", late)
				}
			})
		}
	}
}
