package door

import (
	"slices"
	"testing"
	"time"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/proto/frame"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// runUpDebt gives a member a debt of hours, which takes very many callers.
func (r *rig) runUpDebt(member domain.MemberID) {
	account := r.door.newCaller(identity.Terminal(domain.Terminal(member, 2))).debtor.Account
	r.door.credit.mu.Lock()
	defer r.door.credit.mu.Unlock()
	for range 1 << 16 {
		r.door.credit.Charge(&admission.Debtor{Account: account}, 1<<15, r.door.now())
	}
}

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
				flooder := identity.Terminal(domain.Terminal(1, 3))
				r.runUpDebt(1)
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
		r.connect(alice, false)
		r.runUpDebt(1)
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
	r.connect(alice, false)
	r.runUpDebt(1)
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

// The member starts with a debt of hours, so any charge beyond a caller's allowance stops that caller.
func TestWhatIsNoRequestIsChargedToItsMember(t *testing.T) {
	for name, waste := range map[string]func(*rig){
		"bytes": func(r *rig) {
			c := r.dialFrames(alice)
			c.SetWriteDeadline(time.Now().Add(time.Second))
			c.Write(frame.Append(nil, frame.Batch, make([]byte, maxMessage))[:maxMessage/2])
		},
		"pings": func(r *rig) {
			r.dialFrames(alice).Write(slices.Concat(documentedHello, make([]byte, 1000*frame.HeaderSize)))
		},
		"health watches": func(r *rig) {
			health := healthpb.NewHealthClient(r.dial(alice))
			for range 50 {
				go health.Watch(r.Context(), new(healthpb.HealthCheckRequest))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.frames = true
			r.runUpDebt(1)
			r.connect(alice, true) // within its allowance
			waste(r)
			r.eventually("it has to wait for hours", func() bool { return r.door.creditWait(r.door.caller(alice.Terminal)) > time.Hour })
			r.wantServed(identity.Terminal(domain.Terminal(1, 3)))
			r.wantServed(bob)
		})
	}
}

func TestAMemberThatReconnectsWithoutEndDelaysOnlyThoseTerminalsNewConnections(t *testing.T) {
	d := bareDoor(t)
	d.Limits = domain.DefaultLimits()
	const terminals, seconds = 50, 10
	var flooders []*caller
	for n := range uint32(terminals) {
		flooders = append(flooders, d.newCaller(identity.Terminal(domain.Terminal(1, n+2))))
	}
	gateway, welcomed := d.newCaller(identity.Gateway(alice.Terminal)), 0
	for now := time.Duration(0); now < seconds*time.Second; now += 100 * time.Millisecond {
		for _, c := range flooders {
			if d.payForHandshake(c, now) == 0 {
				welcomed++
			}
		}
		d.chargeCredit(gateway, 1000, now)
		if gateway.inDebt.Load() {
			t.Fatalf("after %v the member's gateway has to wait", now)
		}
		d.credit.Refund(&gateway.debtor, 1000)
	}
	if most := terminals*leastHandshakes + seconds*10*10; welcomed > most { // their savings, and what the member can spare
		t.Errorf("%d connections were served at once, want at most %d", welcomed, most)
	}
	if wait := d.payForHandshake(d.newCaller(identity.Terminal(domain.Terminal(1, 99))), seconds*time.Second); wait > 0 {
		t.Errorf("the member's quiet terminal waits %v to be welcomed", wait)
	}
}

func TestAConnectionIsNotServedUntilItsHandshakeIsPaidFor(t *testing.T) {
	r := newRig(t)
	r.frames = true
	r.runUpDebt(1)
	began := time.Now()
	for range leastHandshakes + 1 {
		r.connect(alice, false)
	}
	if took := time.Since(began); took < 2*time.Second {
		t.Errorf("while its member had no credit, it was welcomed more often than it had saved up for in %v", took)
	}
}

// No time passes here, so nothing is given back but for what was served.
func TestServedRequestsPayForTheirBytes(t *testing.T) {
	d := bareDoor(t)
	d.Limits = domain.DefaultLimits()
	c := d.newCaller(identity.Gateway(alice.Terminal))
	for range 1000 {
		d.spendBytes(c, 1000*200, 0)
		d.chargeCredit(c, 1000, 0)
		if c.inDebt.Load() {
			t.Fatal("a gateway whose calls are all served has to wait")
		}
		d.refundCredit(c, 1000, new(domain.Done))
	}
}
