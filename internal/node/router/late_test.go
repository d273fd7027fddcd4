package router

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestTheTimeThatACallWaitedAtItsDoorCounts(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		waited, hold, givenUp time.Duration
		code                  domain.Code
	}{
		{0, 1200 * ms, 1500 * ms, domain.Unavailable},
		{200 * ms, 1000 * ms, 1500 * ms, domain.Unavailable},
		{700 * ms, 500 * ms, 1000 * ms, domain.Overloaded},
		{1500 * ms, 100 * ms, 200 * ms, domain.Overloaded},
		{1700 * ms, 100 * ms, 200 * ms, domain.Overloaded},
		{5000 * ms, 100 * ms, 1500 * ms, domain.Unavailable}, // it is late whatever is done, so it may as well be served
	} {
		r := newRig(t)
		r.elect(2, 5)
		r.submit(change()) // an earlier call, with all its time before it
		began, answers := r.now, 0
		r.submitLate(call.Call{Caller: bob, Request: change()}, c.waited, func(answer call.Answer, _ bool) {
			answers++
			if p := answer.(*domain.Problem); r.now-began != c.givenUp || p.Reason != c.code || !p.Unknown {
				t.Errorf("a call that had waited %v was answered after %v more with %+v; want %v, in doubt, after %v", c.waited, r.now-began, p, c.code, c.givenUp)
			}
		})
		r.run(c.givenUp + tick)
		r.answer(2, 1, new(domain.Done)) // too late
		r.run(2 * time.Second)
		if got := r.asks[1].Hold; got != c.hold || answers != 1 || len(r.calls) != 0 {
			t.Errorf("a call that had waited %v could be held for %v, want %v; it had %d answers, and %d calls are kept", c.waited, got, c.hold, answers, len(r.calls))
		}
	}
}

func TestALateCallThatItsLeaderAnswersIsAnsweredOnce(t *testing.T) {
	r := newRig(t)
	r.elect(2, 5)
	var answers []call.Answer
	r.submitLate(call.Call{Caller: bob, Request: change()}, time.Second, func(answer call.Answer, _ bool) { answers = append(answers, answer) })
	r.run(tick)
	r.answer(2, 0, new(domain.Done))
	r.run(2 * time.Second)
	if _, done := answers[0].(*domain.Done); !done || len(answers) != 1 {
		t.Errorf("the answers are %v", answers)
	}
}

func (r *Router) submitLate(c call.Call, waited time.Duration, done Done) {
	r.SubmitAll(Submission{Call: c, Waited: waited, Done: done})
}
