//go:build knownissue

// Known issue: resumed-door-repeats-a-refused-call

package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

func TestAResumedDoorThatNobodyHasHeardSinceDoesNotRepeatACallThatItRefused(t *testing.T) {
	var pay *call.Pay
	var answer call.Answer
	untilTheSnapshot := func() (s *story, door *server, heal func()) {
		s = newStory(t, calm(2, 3))
		_, followers := s.cast(1)
		heal = s.network.isolate(followers[0])
		s.runFor(time.Second)
		pay = s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
		s.alice.send(followers[0], pay, func(a call.Answer) { answer = a })
		s.runFor(10 * time.Millisecond)
		return s, followers[0], heal
	}
	_, twin, _ := untilTheSnapshot()
	s, door, heal := untilTheSnapshot()
	s.runFor(answerWithin)
	s.expect("refused", answer)
	door.resume(twin.takeOut())
	heal()
	s.runFor(5 * time.Second)
	if s.oracle.payments.payment(pay.ID).proposed {
		t.Error("the payment was logged")
	}
}
