package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

// The call waits at a door that reaches no leader, and is refused there. The leader hears from that door again before it is resumed.
func TestAResumedDoorDoesNotRepeatACallThatItRefused(t *testing.T) {
	t.Parallel()
	resumeADoorThatRefused(t, answerWithin, func(s *story, door *server, pay *call.Pay, answered func(call.Answer)) {
		s.alice.send(door, pay, answered)
		s.runFor(10 * time.Millisecond)
	})
}

// The call is still in the door's socket at the snapshot. The resumed door reads it only after it has been found out.
func TestAResumedDoorDoesNotReadAgainACallThatItRefused(t *testing.T) {
	t.Parallel()
	resumeADoorThatRefused(t, answerWithin+time.Second, func(s *story, door *server, pay *call.Pay, answered func(call.Answer)) {
		if problem := pay.Check(s.alice.id); problem != nil {
			t.Fatal(problem)
		}
		p, unread := door.process, &attempt{Call: call.Call{Caller: s.alice.id, Request: pay}, sentAt: s.now}
		s.oracle.sent(unread)
		p.connect(unread)
		p.after(500*time.Millisecond, func() { p.submit(unread, answered) })
	})
}

// resumeADoorThatRefused takes a snapshot of a door that is cut off, just after send, and resumes it once it has refused the payment.
func resumeADoorThatRefused(t *testing.T, refusedWithin time.Duration, send func(*story, *server, *call.Pay, func(call.Answer))) {
	var pay *call.Pay
	var answer call.Answer
	untilTheSnapshot := func() (s *story, door *server, heal func()) {
		s = newStory(t, calm(2, 3))
		_, followers := s.cast(1)
		heal = s.network.isolate(followers[0])
		s.runFor(time.Second)
		pay = s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
		send(s, followers[0], pay, func(a call.Answer) { answer = a })
		return s, followers[0], heal
	}
	_, twin, _ := untilTheSnapshot()
	s, door, heal := untilTheSnapshot()
	s.runFor(refusedWithin)
	s.expect("refused", answer)
	heal()
	s.runFor(time.Second)

	door.resume(twin.takeOut())
	s.runFor(5 * time.Second)
	if s.oracle.payments.payment(pay.ID).proposed {
		t.Error("the payment was logged")
	}
	s.expect("committed", s.clear(door))
}
