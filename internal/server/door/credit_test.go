package door

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// The member starts with a debt of hours, so that no clock is needed.
func TestAMemberThatIsOutOfCreditHasOnlyItsQuietCallersRead(t *testing.T) {
	for name, request := range map[string]*pb.Request{"refused": payRequest(1), "malformed": {Tag: 1}} {
		t.Run(name, func(t *testing.T) {
			overBoth(t, func(t *testing.T, r *rig) {
				r.backend.answerWith(func(c call.Call) call.Answer {
					if c.Caller.Number() > 1 {
						return domain.Refuse(domain.Overloaded, "wait")
					}
					return commitAll(c)
				})
				spender, flooder := identity.Terminal(domain.Terminal(1, 2)), identity.Terminal(domain.Terminal(1, 3))
				r.connect(spender, false)
				r.door.chargeCredit(r.door.caller(spender.Terminal), 1<<31-1, r.door.now())
				r.door.caller(spender.Terminal).hangUp() // its reader may have met the debt, and would be taken for the flooder's
				r.eventually("no connection rests", func() bool { return sleepers() == 0 })

				s := r.connect(flooder, false)
				c := r.door.caller(flooder.Terminal)
				batch := slices.Repeat([]*pb.Request{request}, 100)
				s.send(batch...)
				s.responses(len(batch))
				r.eventually("the flooder has to wait for hours", func() bool { return r.door.creditWait(c) > time.Hour })

				s.send(payRequest(2)) // a read that had begun may still take this
				r.eventually("its connection rests", func() bool { return sleepers() > 0 })
				if r.metric("out_of_credit_total") == 0 {
					t.Error("no metric shows it")
				}
				quiet := r.connect(alice, false)
				for n := range 100 {
					if got := quiet.do(payRequest(n)); got.GetPayment() == nil {
						t.Fatalf("its member's quiet terminal got {%v}", got)
					}
				}
				r.wantServed(bob)
				c.hangUp()
				r.eventually("nothing is kept for it", func() bool { return sleepers()+len(c.allSessions()) == 0 })
			})
		})
	}
}

func TestAnOutageCostsNoCreditButRunningOutOfTimeDoes(t *testing.T) {
	for took, charged := range map[time.Duration]bool{-time.Hour: false, 2 * timedOut: true} {
		r := newRig(t)
		r.backend.answerWith(func(call.Call) call.Answer { return domain.Refuse(domain.Unavailable, "ask again") })
		spender := identity.Terminal(domain.Terminal(1, 2))
		r.connect(spender, false)
		r.connect(alice, false)
		r.door.chargeCredit(r.door.caller(spender.Terminal), 1<<31-1, r.door.now())
		c := r.door.caller(alice.Terminal)
		for n := range 100 {
			reply := make(chan call.Answer, 1)
			asked := &request{door: r.door, caller: c, call: &call.Cancel{ID: paymentID(alice, n)}, reply: reply}
			asked.submit(r.door.now() - took)
			<-reply
		}
		if waits := r.door.creditWait(c) > 0; waits != charged {
			t.Errorf("after calls that were unavailable after %v, whether the caller waits is %v", took, waits)
		}
	}
}

// A flood is what leaves calls unread. If those that the router then gives up were refunded, each would pay for the next.
func TestACallThatIsGivenUpForHavingLainUnreadCostsCredit(t *testing.T) {
	r := newRig(t)
	r.backend.answerWith(func(call.Call) call.Answer { return domain.Refuse(domain.Overloaded, "too busy").InDoubt() })
	spender := identity.Terminal(domain.Terminal(1, 2))
	r.connect(spender, false)
	r.connect(alice, false)
	r.door.chargeCredit(r.door.caller(spender.Terminal), 1<<31-1, r.door.now())
	c, n := r.door.caller(alice.Terminal), 0
	waitsAfter := func(calls int) bool {
		for range calls {
			n++
			reply := make(chan call.Answer, 1)
			asked := &request{door: r.door, caller: c, call: &call.Cancel{ID: paymentID(alice, n)}, reply: reply, unread: time.Second}
			asked.submit(r.door.now())
			<-reply
		}
		return r.door.creditWait(c) > 0
	}
	if waitsAfter(8) {
		t.Error("a few such calls made their caller wait")
	}
	if !waitsAfter(100) {
		t.Error("many such calls cost nothing")
	}
}
