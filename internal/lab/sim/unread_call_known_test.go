//go:build knownissue

// Known issue: resumed-door-reads-a-refused-call

package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

// The call is still in the door's socket at the snapshot. The resumed door reads it only after it has been found out.
func TestAResumedDoorDoesNotReadAgainACallThatItRefused(t *testing.T) {
	var pay *call.Pay
	var answer call.Answer
	untilTheCallArrives := func() (s *story, door *server, heal func()) {
		s = newStory(t, calm(2, 3))
		_, followers := s.cast(1)
		heal = s.network.isolate(followers[0])
		s.runFor(time.Second)
		pay = s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
		if problem := pay.Check(s.alice.id); problem != nil {
			t.Fatal(problem)
		}
		p, unread := followers[0].process, &attempt{Call: call.Call{Caller: s.alice.id, Request: pay}, sentAt: s.now}
		s.oracle.sent(unread)
		p.after(500*time.Millisecond, func() { p.submit(unread, func(a call.Answer) { answer = a }) })
		return s, followers[0], heal
	}
	_, twin, _ := untilTheCallArrives()
	s, door, heal := untilTheCallArrives()
	s.runFor(answerWithin + time.Second)
	s.expect("refused", answer)
	heal()
	s.runFor(time.Second)

	door.resume(twin.takeOut())
	s.runFor(5 * time.Second)
	if s.oracle.payments.payment(pay.ID).proposed {
		t.Error("the payment was logged")
	}
}
