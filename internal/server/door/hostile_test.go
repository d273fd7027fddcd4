package door

import (
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/accept"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/server/wire/wiretest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func (r *rig) wantServed(who identity.Identity) {
	r.Helper()
	if got := r.connect(who, false).do(payRequest(1)); got.GetPayment() == nil {
		r.Errorf("%s got {%v}", who, got)
	}
}

func TestRateQuotaOutlivesTheConnection(t *testing.T) {
	r := newRig(t, func(c *Config) { c.Limits.Terminal.RequestsPerSecond = 1 })
	c := r.dial(alice)
	must(pb.NewClearingClient(c).Pay(t.Context(), pay(1)))
	c.Close()
	r.eventually("the connection closes", func() bool { return r.metric("connections") == 0 })
	caller := r.door.caller(alice.Terminal)
	caller.mu.Lock()
	caller.requests += bucket(time.Hour) // so that the test's own pace does not matter
	caller.mu.Unlock()
	r.door.forgetIdle(r.door.now())

	_, err := r.clearing(alice).Pay(t.Context(), pay(2))
	if wantRefusal(t, problemIn(err), pb.Code_CODE_QUOTA); problemIn(err).GetRetryAfterMs() == 0 {
		t.Error("no retry-after")
	}
	must(r.clearing(bob).Pay(t.Context(), pay(1)))
}

func TestBucket(t *testing.T) {
	var b bucket
	allowed := 0
	for now := time.Duration(0); now < 10*time.Second; now += time.Millisecond {
		if b.try(1, 100, now) == 0 {
			allowed++
		}
	}
	if allowed != 1099 {
		t.Errorf("allowed %d in 10 s, want a second's burst and then 100 a second", allowed)
	}
}

func TestInFlightQuotaSparesInvitedVotes(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		r.backend.answerWith(hold)
		s := r.connect(alice, true)
		s.send(payRequests(5)...)
		wantRefusal(t, s.responses(1)[0].GetProblem(), pb.Code_CODE_QUOTA)

		r.backend.answerWith(commitAll)
		r.door.Invite(alice.Terminal, invitation(paymentID(bob, 1)))
		if got := s.do(voteRequest(paymentID(bob, 1))); got.GetPayment() == nil {
			t.Errorf("the invited vote got {%v}", got)
		}
		r.wantServed(bob)
	}, func(c *Config) { c.Limits.Terminal.InFlight = 4 })
}

// overload fills every window so far that no rank finds room.
func (r *rig) overload() {
	r.door.shedder.mu.Lock()
	defer r.door.shedder.mu.Unlock()
	for i := range r.door.shedder.windows {
		r.door.shedder.windows[i].inFlight = 1 << 30
	}
}

func TestOverloadSparesOnlyWhatTheDoorHasSeen(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		r.backend.answerWith(func(c call.Call) call.Answer {
			switch k := c.Request.(type) {
			case *call.Acquire:
				if k.Ticket == 2 {
					return &domain.Standing{Position: 1}
				}
				return &domain.Standing{Lease: &domain.Lease{Resource: k.Resource, Token: 7, ValidFor: time.Hour}}
			case *call.Await:
				return &domain.Standing{Position: 1}
			case *call.Renew:
				return &domain.Lease{Resource: k.Resource, Token: 7, ValidFor: time.Hour}
			case *call.Release:
				return &domain.Released{Ended: true}
			}
			return commitAll(c)
		})
		s := r.connect(alice, true)
		onLock := func(call, fields string) *pb.Request {
			return wiretest.Parse(new(pb.Request), call+` {resource {name: "a"} `+fields+`}`)
		}
		s.do(onLock("acquire", "ticket: 1 serial: 1"))
		s.do(onLock("acquire", "ticket: 2 serial: 2"))
		r.door.Invite(alice.Terminal, invitation(paymentID(bob, 1)))
		r.overload()

		for _, step := range []struct {
			request *pb.Request
			shed    bool
		}{
			{payRequest(1), true},
			{voteRequest(paymentID(bob, 2)), true}, // invented
			{voteRequest(paymentID(bob, 1)), false},
			{voteRequest(paymentID(bob, 1)), true}, // replayed
			{onLock("await", "ticket: 2"), false},
			{onLock("await", "ticket: 3"), true},
			{onLock("renew", "token: 7"), false},
			{onLock("renew", "token: 7"), false},
			{onLock("release", "token: 8"), true},
			{onLock("release", "token: 7"), false},
			{onLock("release", "token: 7"), true},
			{onLock("renew", "token: 7"), true},
		} {
			p := s.do(step.request).GetProblem()
			if shed := p.GetCode() == pb.Code_CODE_OVERLOADED && p.RetryAfterMs > 0; shed != step.shed || !shed && p != nil {
				t.Errorf("{%v} got {%v}, want shed %v", step.request, p, step.shed)
			}
		}
	})
}

func TestTerminalThatNeverReadsIsBoundedAndDropped(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		s := r.connect(alice, false)
		go func() {
			for s.Send(&pb.ClientBatch{Requests: payRequests(100)}) == nil {
			}
		}()
		c := r.door.caller(alice.Terminal)
		out := &c.allSessions()[0].out
		unsent := func() int {
			out.mu.Lock()
			defer out.mu.Unlock()
			return out.unsent
		}
		// An outbox also fills while its writer merely waits for a processor. The write that
		// blocks may have taken its batch from a full outbox, and then the reader stays asleep.
		r.eventually("its outbox fills behind a write that does not return", func() bool {
			return unsent() > maxUnsent-maxSent && out.stuck(r.door.now()+stuckAfter-500*time.Millisecond)
		})
		r.wantServed(bob)
		if n := unsent(); n > maxUnsent+100 {
			t.Errorf("%d responses are kept for it", n)
		}
		doomed := c.sweep(r.door.now() + 2*stuckAfter)
		if len(doomed) != 1 {
			t.Fatalf("%d connections are to be dropped", len(doomed))
		}
		doomed[0].drop()
		r.eventually("its session ends", func() bool { return len(c.allSessions()) == 0 })
	}, func(c *Config) { c.Limits.Terminal.RequestsPerSecond = 1e7 })
}

func TestStrangersCannotCrowdOutAnInvitation(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		s := r.connect(bob, true)
		for stranger := range domain.MemberID(3) {
			for n := range 20_000 {
				r.door.Invite(bob.Terminal, invitation(paymentID(identity.Terminal(domain.Terminal(10+stranger, 1)), n)))
			}
		}
		if r.metric("notices_dropped_total") == 0 {
			t.Fatal("the flood filled nothing")
		}
		r.door.Invite(bob.Terminal, invitation(paymentID(alice, 1)))
		for arrived := false; !arrived; {
			for _, i := range must(s.Recv()).Invitations {
				arrived = arrived || i.Id.Proposer.Member == 1
			}
		}
		r.overload()
		if got := s.do(voteRequest(paymentID(alice, 1))); got.GetPayment() == nil {
			t.Errorf("the vote got {%v}", got)
		}
	})
}

func TestConnectionsAndStreamsAreBounded(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		oldest := r.connect(alice, false)
		client := r.clearing(alice)
		must(client.Pay(t.Context(), pay(1)))
		oldest.end()
		r.eventually("the old session ends", func() bool {
			c := r.door.caller(alice.Terminal)
			c.mu.Lock()
			defer c.mu.Unlock()
			return c.streams == 0
		})
		for i := range 3 {
			s := must(client.Connect(t.Context()))
			s.Send(&pb.ClientBatch{Hello: &pb.Hello{}})
			if _, err := s.Recv(); i == 2 {
				wantRefusal(t, problemIn(err), pb.Code_CODE_QUOTA)
			} else if err != nil {
				t.Fatal(err)
			}
		}
	}, func(c *Config) { c.Limits.Terminal.Connections = 1 })
}

// These calls never send their requests, so none of them counts as in flight.
func TestOpenPlainCallsAreBounded(t *testing.T) {
	r := newRig(t, func(c *Config) { c.Limits.Terminal.InFlight = 4 })
	conn := r.dial(alice)
	for range 4 {
		must(conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, pb.Clearing_Pay_FullMethodName))
	}
	r.eventually("they are counted", func() bool {
		c := r.door.caller(alice.Terminal)
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.calls == 4
	})
	_, err := pb.NewClearingClient(conn).Pay(t.Context(), pay(1))
	wantRefusal(t, problemIn(err), pb.Code_CODE_QUOTA)
	r.wantServed(bob)
}

func TestStalledHandshakesHoldNoTurn(t *testing.T) {
	r := newRig(t)
	for range 2 * accept.Threads() {
		c := must(net.Dial("tcp", r.address))
		defer c.Close()
		c.Write([]byte{0x16, 3, 1, 1})
	}
	r.wantServed(alice)
	if n := r.metric("handshakes_failed_total"); n != 0 {
		t.Errorf("the terminal was served only once %d stallers had timed out", n)
	}
}

func TestExpiredCertificateLosesItsConnection(t *testing.T) {
	r := newRig(t)
	r.connect(alice, false)
	c := r.door.caller(alice.Terminal)
	if early, late := c.sweep(identity.DefaultValidity-time.Hour), c.sweep(identity.DefaultValidity+time.Hour); len(early) != 0 || len(late) != 1 {
		t.Errorf("%d connections are dropped before the expiry, and %d after", len(early), len(late))
	}
}

func TestInventedVotesSlowOnlyACallerThatIsBeingRefused(t *testing.T) {
	r := newRig(t)
	r.backend.answerWith(func(call.Call) call.Answer { return domain.Refuse(domain.NotFound, "no such payment") })
	s, began := r.connect(alice, false), r.door.now()
	for n := range 30 {
		s.do(voteRequest(paymentID(bob, n)))
	}
	c := r.door.caller(alice.Terminal)
	if shed := r.metric("shed_total"); shed != 0 {
		t.Errorf("%d were shed, though there was room for all", shed)
	}
	if debt := c.chargeRefusals(1, 0, began); debt < time.Second/2 {
		t.Errorf("its first refusal costs it only %v", debt)
	}
}
