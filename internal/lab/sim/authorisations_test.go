package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// authorisation has alice hold 100 of bob's, of which 3 is a fee. Each leg is on another shard.
func (s *story) authorisation(within time.Duration) *call.Pay {
	s.t.Helper()
	pay := s.transfer(s.alice, s.account(0, 1), s.account(1, 1), s.account(2, 1))
	legs := pay.Terms.Legs
	legs[0].Amount = -100
	legs[0].Signer = s.bob.id
	legs[1].Amount = 97
	legs[2].Amount = 3
	pay.Terms.CaptureWithin = within
	pay.Wait = false
	s.expect("pending", s.once(s.alice, s.servers[0], pay))
	s.expect("authorised", s.once(s.bob, s.servers[0], &call.Vote{ID: pay.ID, Digest: pay.Terms.Digest(pay.ID), Yes: true, Wait: true}))
	return pay
}

// The two captures are sent ever nearer to the deadline, and at last after it.
func TestTwoTillsCaptureAtTwoDoorsAsTheTimeRunsOut(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(3, 3))
	const within = 200 * time.Millisecond
	outcomes := map[domain.State]int{}
	for early := 30 * time.Millisecond; early >= 0; early -= time.Millisecond {
		pay := s.authorisation(within)
		s.runFor(within - early)
		var answers []call.Answer
		for i, till := range []*terminal{s.alice, s.twins[s.alice]} {
			capture := &call.Vote{ID: pay.ID, Yes: true, Wait: true, Amount: int64(10 + i)}
			till.send(s.servers[1+4*i], capture, func(a call.Answer) { answers = append(answers, a) })
		}
		s.within(answerWithin, "both are answered", func() bool { return len(answers) == 2 })

		told := map[string]int{}
		for _, answer := range answers {
			if problem, refused := answer.(*domain.Problem); refused {
				told[problem.Reason.String()]++
			} else {
				told[answer.(*domain.Payment).State.String()]++
			}
		}
		if told["aborted"] != 2 && (told["committed"] != 1 || told["id_reused"] != 1) {
			t.Fatalf("%v before the deadline, the tills were told %v", early, told)
		}
		outcomes[s.oracle.payments.payment(pay.ID).outcome.State]++
	}
	if outcomes[domain.Committed] == 0 || outcomes[domain.Aborted] == 0 {
		t.Errorf("the outcomes were %v, so the captures did not straddle the deadline", outcomes)
	}
	s.end()
}

func TestWhoeverWaitsIsToldAsSoonAsAPaymentIsAuthorised(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 1))
	pay := s.transfer(s.alice, s.account(0, 1), s.account(0, 2))
	pay.Terms.Legs[0].Signer = s.bob.id
	pay.Terms.CaptureWithin = domain.MaxCaptureWithin
	door := s.servers[0]
	s.expect("pending", s.once(s.alice, door, pay))

	var held, watched call.Answer
	s.alice.send(door, &call.Status{ID: pay.ID, Wait: true}, func(a call.Answer) { held = a })
	door.process.whenAwake(func() {
		door.node().Machine.Router.Watch(s.alice.id, pay.ID, func(p *domain.Payment) { watched = p })
	})
	s.runFor(50 * time.Millisecond)
	s.expect("authorised", s.once(s.bob, door, &call.Vote{ID: pay.ID, Digest: pay.Terms.Digest(pay.ID), Yes: true}))
	s.runFor(50 * time.Millisecond)
	s.expect("authorised", held)
	s.expect("authorised", watched)
	s.expect("aborted", s.once(s.twins[s.alice], door, &call.Cancel{ID: pay.ID}))
	s.end()
}
