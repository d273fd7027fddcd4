package door

import (
	"context"
	"io"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestStreamAnswersEveryTag(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		s := r.connect(alice, false)
		if w := s.welcome.Welcome; w.You.Member != 1 || w.Server != 1 || w.Servers[0] != r.address {
			t.Errorf("welcome is {%v}", w)
		}
		s.send(payRequests(wire.MaxBatch)...)
		for _, got := range s.responses(wire.MaxBatch) {
			if p := got.GetPayment(); p.GetState() != pb.State_STATE_COMMITTED || p.Id.Key[0] != byte(got.Tag) || p.Id.Proposer.Member != 1 {
				t.Fatalf("got {%v}", got)
			}
		}
	})
}

func TestHalfClosedStreamIsStillAnswered(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		r.backend.answerWith(hold)
		s := r.connect(alice, true)
		s.send(payRequest(1))
		s.CloseSend()
		r.eventually("the terminal departs", func() bool { return r.backend.saw("arrive", "depart") })
		r.backend.release(payment(paymentID(alice, 1), domain.Committed))
		if got := s.responses(1)[0]; got.GetPayment() == nil {
			t.Errorf("got {%v}", got)
		}
		if err := s.end(); err != io.EOF {
			t.Errorf("the stream ended with %v", err)
		}
	})
}

func TestNewestListenerGetsInvitations(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		older, newer := r.connect(bob, true), r.connect(bob, true)
		r.connect(bob, false)
		r.door.Invite(bob.Terminal, invitation(paymentID(alice, 1)))
		if got := must(newer.Recv()).Invitations; len(got) != 1 || got[0].Id.Key[0] != 1 {
			t.Errorf("the newer stream got %v", got)
		}

		newer.CloseSend()
		r.eventually("the older stream takes over", func() bool { return r.backend.saw("arrive", "arrive", "arrive") })
		r.door.Notify(bob.Terminal, payment(paymentID(alice, 2), domain.Aborted))
		if got := must(older.Recv()); len(got.Outcomes) != 1 || len(got.Invitations) != 0 {
			t.Errorf("the older stream got {%v}", got)
		}
		older.CloseSend()
		r.eventually("the terminal departs", func() bool { return r.backend.saw("arrive", "arrive", "arrive", "depart") })
	})
}

func TestRevocationClosesStreamsAndSaysWhy(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		s := r.connect(alice, true)
		r.backend.with(func() { r.backend.revoked = alice.Terminal })
		r.door.Evict(alice.Terminal)
		s.end()

		again := r.open(alice)
		again.Send(&pb.ClientBatch{Hello: &pb.Hello{}})
		wantRefusal(t, problemIn(again.end()), pb.Code_CODE_REVOKED)
		_, err := r.clearing(alice).Pay(t.Context(), pay(1))
		wantRefusal(t, problemIn(err), pb.Code_CODE_REVOKED)
	})
}

func TestAConnectionFromBeforeItsMachineWasResumedIsNotBelieved(t *testing.T) {
	r := newSweepingRig(t, 20*time.Millisecond)
	counted := make(chan uint32, 1)
	r.backend.answerWith(func(c call.Call) call.Answer {
		counted <- c.Resumptions
		return commitAll(c)
	})
	s := r.connect(alice, false)
	before := r.door.caller(alice.Terminal)
	r.backend.resumptions.Add(1)
	if got := before.makes(&call.Status{}, false).Resumptions; got != 0 {
		t.Errorf("a call on the old connection is counted as after resumption %d", got)
	}
	s.end()
	r.eventually("the caller is forgotten", func() bool { return r.door.caller(alice.Terminal) == nil })
	r.connect(alice, false).do(payRequest(1))
	if got := <-counted; got != 1 {
		t.Errorf("a call on a new connection is counted as after resumption %d", got)
	}
}

func TestACallerFromBeforeAResumptionReturnsWithoutWaitingForASweep(t *testing.T) {
	r := newSweepingRig(t, time.Hour)
	r.backend.answerWith(commitAll)
	r.connect(alice, false)
	before := r.door.caller(alice.Terminal)
	r.backend.resumptions.Add(1)
	before.hangUp()
	r.eventually("its connection has gone", before.unused)
	r.connect(alice, false).do(payRequest(1))
	if now := r.door.caller(alice.Terminal); now == before || now.resumptions != 1 {
		t.Errorf("the caller is still as of resumption %d", now.resumptions)
	}
}

func TestStopAnswersWhatItTook(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		r.backend.answerWith(hold)
		s := r.connect(alice, false)
		s.send(payRequest(1))
		r.eventually("the request is taken", func() bool { return r.backend.holding() == 1 })

		r.door.linger = time.Hour // or a stall could use it up before the answer is written
		ctx, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		go r.door.Stop(ctx)
		if got := must(s.Recv()); !got.Leave {
			t.Fatalf("got {%v}, want leave", got)
		}
		wantRefusal(t, s.do(payRequest(2)).GetProblem(), pb.Code_CODE_UNAVAILABLE)
		r.backend.release(payment(paymentID(alice, 1), domain.Committed))
		if got := s.responses(1)[0]; got.Tag != 1 || got.GetPayment() == nil {
			t.Errorf("got {%v}", got)
		}
		giveUp()
		s.end()
	})
}

func TestStopHangsUpByItselfButOnlyOnceAllIsAnswered(t *testing.T) {
	shorttest.Skip(t)
	overBoth(t, func(t *testing.T, r *rig) {
		r.backend.answerWith(hold)
		s := r.connect(alice, false)
		s.send(payRequest(1))
		r.eventually("the request is taken", func() bool { return r.backend.holding() == 1 })

		go r.door.Stop(context.Background())
		must(s.Recv()) // it says leave
		time.Sleep(2 * linger)
		wantRefusal(t, s.do(payRequest(2)).GetProblem(), pb.Code_CODE_UNAVAILABLE)
		r.backend.release(payment(paymentID(alice, 1), domain.Committed))
		s.end()
	})
}

func TestDrain(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		s, conn := r.connect(alice, true), r.dial(admin)
		for _, on := range []bool{true, false} {
			r.door.SetDraining(on)
			if on && !must(s.Recv()).Leave {
				t.Error("a terminal was not asked to leave")
			}
			serving := must(healthpb.NewHealthClient(conn).Check(t.Context(), &healthpb.HealthCheckRequest{})).Status == healthpb.HealthCheckResponse_SERVING
			if leave := r.connect(bob, false).welcome.Leave; leave != on || serving == on {
				t.Errorf("draining %v: leave %v, serving %v", on, leave, serving)
			}
		}
	})
}

// BenchmarkStream counts both ends, with a backend that answers at once.
func BenchmarkStream(b *testing.B) {
	for name, size := range map[string]int{"grpc/terminal": 1, "grpc/gateway": 128, "frames/terminal": 1, "frames/gateway": 128} {
		b.Run(name, func(b *testing.B) {
			r := newRig(b, func(c *Config) { c.Limits.Gateway.RequestsPerSecond = 1e8 })
			r.frames = strings.HasPrefix(name, "frames")
			s, requests := r.connect(identity.Gateway(alice.Terminal), false), payRequests(size)
			b.ReportAllocs()
			b.ResetTimer()
			for i := 0; i < b.N; i += size {
				s.send(requests...)
				s.responses(size)
			}
		})
	}
}

type settableTime struct {
	Backend
	time, looks atomic.Uint64
}

func (b *settableTime) IDTime() domain.IDTime {
	defer b.looks.Add(1)
	return domain.IDTime(b.time.Load())
}

func TestAnIdleStreamIsToldWhenTheIDClockLeaps(t *testing.T) {
	shorttest.Skip(t)
	backend := new(settableTime)
	backend.time.Store(1000)
	var knows atomic.Bool
	r := newRig(t, func(c *Config) {
		backend.Backend = c.Backend
		c.Backend = backend
		c.KnowsIDTime = knows.Load
	})
	for backend.looks.Load() < 2 {
		time.Sleep(time.Millisecond)
	}
	streams := []stream{r.standBy(alice, 0), r.standBy(bob, 2)}
	for _, step := range []struct {
		to    uint64
		guess bool
	}{{100_000_000, true}, {2000, true}, {2000, false}} {
		backend.time.Store(step.to)
		knows.Store(!step.guess)
		for _, s := range streams {
			giveUp := time.AfterFunc(time.Minute, func() { _ = s.CloseSend() })
			if batch, err := s.Recv(); batch.GetTime() != step.to || batch.GetTimeIsGuess() != step.guess {
				t.Fatalf("the id clock went to %+v, and a stream got %v, with error %v", step, batch, err)
			}
			giveUp.Stop()
		}
	}
}

// BenchmarkIdleConnection measures what the door keeps for a terminal that is
// silent. Only the other ends' sockets are counted with it. Run it with -benchtime 5000x.
func BenchmarkIdleConnection(b *testing.B) {
	b.Run("standby", func(b *testing.B) { idleConnections(b, &pb.Hello{StandbyFor: 2}) })
	b.Run("listener", func(b *testing.B) { idleConnections(b, &pb.Hello{Listen: true}, payRequest(1)) })
}

func idleConnections(b *testing.B, hello *pb.Hello, requests ...*pb.Request) {
	r := newRig(b)
	inUse := func() (m runtime.MemStats) {
		for range 3 { // each collection halves a stack at most
			runtime.GC()
		}
		runtime.ReadMemStats(&m)
		return m
	}
	before := inUse()
	for n := range uint32(b.N) {
		s := stream{batches: r.dialFrames(identity.Terminal(domain.Terminal(1, n+1)))}
		s.Send(&pb.ClientBatch{Hello: hello})
		must(s.Recv())
		s.send(requests...)
		s.responses(len(requests))
	}
	after := inUse()
	b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/float64(b.N), "heap-B/conn")
	b.ReportMetric(float64(after.StackInuse-before.StackInuse)/float64(b.N), "stack-B/conn")
}
