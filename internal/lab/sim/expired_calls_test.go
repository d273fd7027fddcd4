package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

func TestAResumedDoorThatNobodyHasHeardSinceDoesNotRepeatACallThatItRefused(t *testing.T) {
	t.Parallel()
	resumeAnUnheardDoor(t, time.Second, answerWithin, func(s *story, door *server, pay *call.Pay, answered func(call.Answer)) {
		s.alice.send(door, pay, answered)
		s.runFor(10 * time.Millisecond)
	})
}

// The resumed door reads the call from its socket only once it has heard the time.
func TestAResumedDoorThatNobodyHasHeardSinceDoesNotReadAgainACallThatItRefused(t *testing.T) {
	t.Parallel()
	resumeAnUnheardDoor(t, 3*time.Second, answerWithin, leaveUnread(500*time.Millisecond, 0))
}

// The call has not expired, but the door finds that it has missed some time.
func TestADoorThatIsResumedAtOnceDoesNotRepeatACallThatItRefused(t *testing.T) {
	t.Parallel()
	resumeAnUnheardDoor(t, 3*time.Second, 600*time.Millisecond, leaveUnread(500*time.Millisecond, 0))
}

func TestAResumedDoorDoesNotRepeatARefusedCallHoweverLateItReadsIt(t *testing.T) {
	t.Parallel()
	for _, cutBefore := range []time.Duration{0, 3 * time.Second} {
		resumeAnUnheardDoor(t, cutBefore, 3*time.Second, leaveUnread(2800*time.Millisecond, 0))
	}
}

// leaveUnread leaves a call in the door's socket for a time, of which some passes before the snapshot.
func leaveUnread(lying, beforeSnapshot time.Duration) func(*story, *server, *call.Pay, func(call.Answer)) {
	return func(s *story, door *server, pay *call.Pay, answered func(call.Answer)) {
		p, unread := door.process, &attempt{Call: call.Call{Caller: s.alice.id, Request: pay}, sentAt: s.now}
		if problem := unread.Check(); problem != nil {
			panic(problem)
		}
		s.oracle.sent(unread)
		p.connect(unread)
		p.after(lying, func() { p.submit(unread, answered) })
		s.runFor(beforeSnapshot)
	}
}

// resumeAnUnheardDoor cuts a door off, and takes a snapshot of it just after send. It stays cut off until it has refused the payment and been resumed.
func resumeAnUnheardDoor(t *testing.T, cutBefore, forgotten time.Duration, send func(*story, *server, *call.Pay, func(call.Answer))) {
	var pay *call.Pay
	var answer call.Answer
	untilTheSnapshot := func() (s *story, door *server, heal func()) {
		s = newStory(t, calm(2, 3))
		_, followers := s.cast(1)
		heal = s.network.isolate(followers[0])
		s.runFor(cutBefore)
		pay = s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
		send(s, followers[0], pay, func(a call.Answer) { answer = a })
		return s, followers[0], heal
	}
	_, twin, _ := untilTheSnapshot()
	s, door, heal := untilTheSnapshot()
	s.runFor(forgotten)
	s.expect("refused", answer)
	door.resume(twin.takeOut())
	heal()
	s.runFor(5 * time.Second)
	if s.oracle.payments.payment(pay.ID).proposed {
		t.Error("the payment was logged")
	}
	s.expect("committed", s.clear(door))
}

func TestAStepOfTheClocksExpiresNoCall(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	s.runFor(5 * time.Second)
	for _, server := range s.servers {
		server.skew = 3 * time.Second
		server.clockJumped = true
	}
	for i := range 60 {
		s.expect("committed", s.clear(s.servers[i%len(s.servers)]))
		s.runFor(100 * time.Millisecond)
	}
}
