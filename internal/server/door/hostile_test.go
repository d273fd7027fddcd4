package door

import (
	"math"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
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

func TestADebtOutlivesTheConnection(t *testing.T) {
	r := newRig(t)
	c := r.dial(alice)
	must(pb.NewClearingClient(c).Pay(t.Context(), pay(1)))
	c.Close()
	r.eventually("the connection closes", func() bool { return r.door.Connections() == 0 })
	r.door.caller(alice.Terminal).charge(time.Hour, r.door.now())
	r.door.sweepSome(r.door.allCallers())
	r.dialFrames(alice)
	r.eventually("it connects again", func() bool { return r.door.Connections() == 1 })
	if c := r.door.caller(alice.Terminal); c == nil || c.charge(0, r.door.now()) < longestDebt/2 {
		t.Error("the debt was forgotten")
	}
	r.wantServed(bob)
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

// overload shuts a terminal's window for new work down to one call, and fills it.
func (r *rig) overload(s stream) {
	r.backend.with(func() {
		r.backend.marking = true
		r.backend.answer = commitAll
	})
	s.do(payRequest(1))
	r.backend.with(func() {
		r.backend.marking = false
		r.backend.answer = hold
	})
	s.send(payRequest(2))
	r.eventually("the window is full", func() bool { return r.backend.holding() == 1 })
}

func TestAStreamIsToldItsWindow(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		s := r.connect(alice, false)
		if want := r.door.Limits.Terminal.InFlight; s.welcome.Window != uint32(want) {
			t.Errorf("the first window is %d, want %d", s.welcome.Window, want)
		}
		r.backend.with(func() { r.backend.marking = true })
		s.send(payRequest(1))
		if got := must(s.Recv()).Window; got != 1 {
			t.Errorf("after its only call was marked, the window is %d", got)
		}
	})
}

func TestACallBeyondTheWindowIsParkedAndThenSentOrRefused(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		s := r.connect(alice, false)
		r.overload(s)
		began := time.Now()
		problem := s.do(payRequest(3)).GetProblem()
		wantRefusal(t, problem, pb.Code_CODE_OVERLOADED)
		if took := time.Since(began); took < admission.ParkFor || problem.RetryAfterMs == 0 {
			t.Errorf("it was refused after %v, with a hint of %d ms", took, problem.RetryAfterMs)
		}

		r.backend.answerWith(commitAll)
		// A stall of this test could make the door refuse the call first. Then it is made again.
		for tries, sent := 0, false; !sent; tries++ {
			if tries == 10 {
				t.Fatal("a parked call was never sent when there was room")
			}
			parked := r.door.counts.parked.Load()
			s.send(payRequest(4))
			r.eventually("it is parked", func() bool { return r.door.counts.parked.Load() > parked })
			r.backend.release(payment(paymentID(alice, 2), domain.Committed))
			sent = !slices.ContainsFunc(s.responses(2), func(r *pb.Response) bool { return r.GetPayment() == nil })
			if !sent {
				r.overload(s)
				r.backend.answerWith(commitAll)
			}
		}
	})
}

func TestFinishingCallsDoNotWaitBehindNewWork(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		s := r.connect(alice, false)
		r.overload(s)
		r.backend.answerWith(func(call.Call) call.Answer { return &domain.Released{} })
		requests := []*pb.Request{voteRequest(paymentID(bob, 1)), payRequest(3)}
		requests[1].GetPay().Terms.Fences = []*pb.Fence{{Resource: &pb.Resource{Account: 1}, Token: 7}}
		for _, text := range []string{`await {resource {name: "a"} ticket: 2}`, `renew {resource {name: "a"} token: 7}`, `release {resource {name: "a"} token: 7}`} {
			requests = append(requests, wiretest.Parse(new(pb.Request), text))
		}
		for _, request := range requests {
			if problem := s.do(request).GetProblem(); problem != nil {
				t.Errorf("{%v} got {%v}", request, problem)
			}
		}
	})
}

func TestALeadersRefusalForABudgetComesSlowly(t *testing.T) {
	r := newRig(t)
	s := r.connect(alice, false)
	r.backend.with(func() {
		r.backend.marking = true
		r.backend.answer = func(call.Call) call.Answer { return domain.Refuse(domain.Quota, "over budget") }
	})
	began := time.Now()
	wantRefusal(t, s.do(payRequest(1)).GetProblem(), pb.Code_CODE_QUOTA)
	if took := time.Since(began); took < admission.ParkFor {
		t.Errorf("it was refused after only %v", took)
	}
}

func TestASlowOutcomeFollowsUnderTheSameTag(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		id := paymentID(alice, 7)
		r.backend.answerWith(func(call.Call) call.Answer { return payment(id, domain.Pending) })
		s, request := r.connect(alice, false), payRequest(7)
		if s.do(request).More {
			t.Error("more was promised to a call that did not wait")
		}
		request.GetPay().Wait = true
		if first := s.do(request); !first.More {
			t.Fatalf("got {%v}, with no more to follow", first)
		}
		var watches []func(*domain.Payment)
		r.eventually("it is watched", func() bool {
			r.backend.with(func() { watches = r.backend.watches })
			return len(watches) == 1
		})
		watches[0](payment(id, domain.Committed))
		if second := s.responses(1)[0]; second.Tag != 7 || second.More || second.GetPayment().GetState() != pb.State_STATE_COMMITTED {
			t.Errorf("the second response is {%v}", second)
		}
	})
}

// withoutADoorBudget leaves a terminal's outbox as the only bound on what it is sent.
func withoutADoorBudget(c *Config) { c.Limits.Terminal.RequestsPerSecond = 1e7 }

func TestTerminalThatNeverReadsIsBoundedAndDropped(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		r.shrinkSendBuffers()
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
		doomed := c.sweep(r.door.now()+2*stuckAfter, r.door.Keys.Trust())
		if len(doomed) != 1 {
			t.Fatalf("%d connections are to be dropped", len(doomed))
		}
		doomed[0].drop()
		r.eventually("its session ends", func() bool { return len(c.allSessions()) == 0 })
	}, withoutADoorBudget)
}

func TestStrangersCannotCrowdOutAnInvitation(t *testing.T) {
	flood := func(t *testing.T, r *rig) {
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
		r.overload(s)
		r.backend.answerWith(commitAll)
		if got := s.do(voteRequest(paymentID(alice, 1))); got.GetPayment() == nil {
			t.Errorf("the vote got {%v}", got)
		}
	}
	t.Run("of its budget", func(t *testing.T) { overBoth(t, flood) })
	t.Run("of its outbox", func(t *testing.T) { overBoth(t, flood, withoutADoorBudget) })
}

func TestTheLargestIntegerIsNoLimit(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		s := must(r.clearing(alice).Connect(t.Context()))
		s.Send(&pb.ClientBatch{Hello: &pb.Hello{}})
		batch, err := s.Recv()
		if err != nil || batch.Window == 0 {
			t.Fatalf("a stream was answered %v, %v", batch, err)
		}
		must(r.clearing(alice).Pay(t.Context(), pay(1)))
	}, func(c *Config) {
		c.Limits.Terminal = domain.CallerLimits{RequestsPerSecond: math.MaxInt, InFlight: math.MaxInt, Connections: math.MaxInt}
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
	overBoth(t, func(t *testing.T, r *rig) {
		r.connect(alice, false)
		// A batch can be read before its write has returned, and a year from now that write would count as stuck.
		r.eventually("the last write returns", func() bool { return r.doomedLater(alice) == 0 })
		c, trust := r.door.caller(alice.Terminal), r.door.Keys.Trust()
		early, late := c.sweep(identity.DefaultValidity-time.Hour, trust), c.sweep(identity.DefaultValidity+time.Hour, trust)
		if len(early) != 0 || len(late) != 1 {
			t.Errorf("%d connections are dropped before the expiry, and %d after", len(early), len(late))
		}
	})
}

func TestACertificateExpiresByTheDateAsItIsNow(t *testing.T) {
	var off atomic.Int64
	r := newRig(t, func(c *Config) { c.Date = func() time.Time { return time.Now().Add(time.Duration(off.Load())) } })
	r.connect(alice, false)
	for _, step := range []struct {
		off     time.Duration
		dropped int
	}{{identity.DefaultValidity + time.Hour, 1}, {0, 0}} {
		off.Store(int64(step.off))
		if doomed := r.door.caller(alice.Terminal).sweep(r.door.now(), r.door.Keys.Trust()); len(doomed) != step.dropped {
			t.Errorf("with the clock set %v ahead, %d connections are dropped", step.off, len(doomed))
		}
	}
}

func TestTheDoorCountsCallersWhoseCertificatesExpireSoon(t *testing.T) {
	var off atomic.Int64
	r := newRig(t, func(c *Config) { c.Date = func() time.Time { return time.Now().Add(time.Duration(off.Load())) } })
	r.connect(alice, false)
	for days, want := range map[time.Duration]int64{31: 0, 29: 1} {
		off.Store(int64(identity.DefaultValidity - days*24*time.Hour))
		if got := r.door.expiring(); got != want {
			t.Errorf("with %d days left, it counts %d", days, got)
		}
	}
}

func TestTheDoorSweepsByItself(t *testing.T) {
	var off atomic.Int64
	r := newSweepingRig(t, 10*time.Millisecond, func(c *Config) {
		c.Date = func() time.Time { return time.Now().Add(time.Duration(off.Load())) }
	})
	r.frames = true // since gRPC would connect again
	s := r.connect(alice, false)
	off.Store(int64(identity.DefaultValidity + time.Hour))
	r.eventually("the expired connection is dropped", func() bool { return r.metric("connections_dropped_total") > 0 })
	s.end()
	r.eventually("its caller is forgotten", func() bool { return r.door.caller(alice.Terminal) == nil })
}

func TestIgnoringTheWindowIsCharged(t *testing.T) {
	r := newRig(t, func(c *Config) {
		c.Limits.Terminal.InFlight = 1
		c.Limits.Terminal.RequestsPerSecond = 100
	})
	r.backend.answerWith(hold)
	s, began := r.connect(alice, false), r.door.now()
	s.send(payRequests(51)...)
	s.responses(50)
	if debt := r.door.caller(alice.Terminal).charge(0, began); debt < 2*time.Second {
		t.Errorf("50 refusals cost it only %v", debt)
	}
}

func TestATerminalIsInvitedNoFasterThanItMayVote(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		s := r.connect(bob, true)
		began := time.Now()
		for n := range 1000 { // too few to fill its outbox
			r.door.Invite(bob.Terminal, invitation(paymentID(identity.Terminal(domain.Terminal(10, 1)), n)))
		}
		r.door.Invite(bob.Terminal, invitation(paymentID(alice, 1)))
		seconds := 2 + int(time.Since(began)/time.Second)
		got := 0
		for arrived := false; !arrived; {
			for _, i := range must(s.Recv()).Invitations {
				got++
				arrived = arrived || i.Id.Proposer.Member == 1
			}
		}
		if got > 200*seconds {
			t.Errorf("a terminal that may make 400 requests a second got %d invitations at once", got)
		}
	}, func(c *Config) { c.Limits.Terminal.RequestsPerSecond = 400 })
}

// Otherwise its calls wait in the socket, where they grow too old for their callers and hold up its votes.
func TestACallerThatOutrunsItsBudgetIsToldANarrowWindow(t *testing.T) {
	r := newRig(t)
	s := r.connect(alice, false)
	r.backend.answerWith(hold)
	s.send(payRequest(1))
	r.eventually("the call is taken", func() bool { return r.backend.holding() == 1 })
	r.door.caller(alice.Terminal).charge(time.Hour, r.door.now())
	r.backend.release(payment(paymentID(alice, 1), domain.Committed))
	if got := must(s.Recv()).Window; got != 1 {
		t.Errorf("it was told a window of %d", got)
	}
}

// These calls may be held for a second each. If a waiter's were refused for six, it would lose its place.
func TestOneLateFinishingCallLeavesRoomForMany(t *testing.T) {
	const many = 60
	for _, request := range []*pb.Request{voteRequest(paymentID(bob, 1)), wiretest.Parse(new(pb.Request), `await {resource {name: "a"} ticket: 2}`)} {
		r := newRig(t)
		s := r.connect(alice, false)
		r.backend.with(func() { r.backend.marking = true })
		s.do(request)
		r.backend.answerWith(hold)
		s.send(slices.Repeat([]*pb.Request{request}, many)...)
		r.eventually("each is passed on or refused", func() bool { return r.backend.holding()+int(r.metric("shed_total")) == many })
		if passed := r.backend.holding(); passed != many {
			t.Errorf("of %d copies of {%v}, %d were passed on", many, request, passed)
		}
	}
}

// A terminal that has used up its deposits can still read, and take locks.
func TestOneRefusalForABudgetLeavesRoomForOtherCalls(t *testing.T) {
	r := newRig(t)
	s := r.connect(alice, false)
	r.backend.with(func() {
		r.backend.marking = true
		r.backend.answer = func(call.Call) call.Answer { return domain.Refuse(domain.Quota, "over budget") }
	})
	s.send(payRequest(1))
	if got := must(s.Recv()).Window; got < s.welcome.Window/2 {
		t.Errorf("the window fell from %d to %d", s.welcome.Window, got)
	}
}
