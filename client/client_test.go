package client_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestLostAttemptIsSentAgainElsewhere(t *testing.T) {
	withFake(t, func(f *fake) {
		result := pay(f.Context(), f.dial())
		first := f.next("pay")
		first.crash()
		second := f.next("pay")
		if second.server == first.server || !proto.Equal(first.GetPay(), second.GetPay()) {
			f.Fatalf("sent %v to server %d, and then %v to server %d", first.Request, first.server, second.Request, second.server)
		}
		second.state(client.Committed)
		f.equal(must(result()).State, client.Committed)
	})
}

func TestRefusedOnlyIfEveryAttemptWas(t *testing.T) {
	for name, test := range map[string]struct {
		first func(request)
		want  error
	}{
		"refused": {func(r request) { r.refuse(client.Overloaded) }, client.ErrRefused},
		"lost":    {func(r request) { r.crash() }, client.ErrUnknown},
		"ignored": {func(request) {}, client.ErrUnknown},
		"unknown": {func(r request) {
			r.problem(&pb.Problem{Fate: pb.Fate_FATE_UNKNOWN, Code: pb.Code_CODE_UNAVAILABLE})
		}, client.ErrUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			withFake(t, func(f *fake) {
				result := pay(f.Context(), f.dial())
				test.first(f.next("pay"))
				f.next("pay").refuse(client.NotPermitted)
				_, err := result()
				f.is(err, test.want, client.NotPermitted)
			})
		})
	}
}

func TestAnotherCallsRefusalDoesNotRubOff(t *testing.T) {
	withFake(t, func(f *fake) {
		ctx, cancel := context.WithCancelCause(f.Context())
		result := pay(ctx, f.dial())
		f.next("pay")
		cancel(&client.Error{Code: client.Unbalanced})
		_, err := result()
		f.is(err, client.ErrUnknown)
	})
}

func TestRetryAfterIsHonouredUntilTheDeadline(t *testing.T) {
	withFake(t, func(f *fake) {
		c, began := f.dial(), time.Now()
		result := pay(f.within(3*time.Second), c)
		later := &pb.Problem{Fate: pb.Fate_FATE_REFUSED, Code: pb.Code_CODE_QUOTA, RetryAfterMs: 2000}
		f.next("pay").problem(later)
		f.quietFor(2 * time.Second)
		f.next("pay").problem(later)
		_, err := result()
		f.is(err, client.ErrRefused, client.Quota, context.DeadlineExceeded)
		f.equal(time.Since(began), 3*time.Second)
		f.equal(strings.Contains(err.Error(), "retry after 2s"), true)
		f.equal(err.(*client.Error).RetryAfter, 2*time.Second)
	})
}

func TestFrozenServerIsLeftAfterASecond(t *testing.T) {
	withFake(t, func(f *fake) {
		c := f.dial()
		f.with(func() { f.frozen[1] = true })
		began := time.Now()
		result := pay(f.Context(), c)
		f.next("pay").state(client.Committed)
		must(result())
		if took := time.Since(began); took < time.Second || took > 1050*time.Millisecond {
			f.Fatalf("took %v", took)
		}
	})
}

func TestSlowServerIsKeptAndAnIdleClientIsSilent(t *testing.T) {
	shorttest.Skip(t)
	withFake(t, func(f *fake) {
		result := pay(f.Context(), f.dial())
		r := f.next("pay")
		f.quietFor(1900 * time.Millisecond)
		r.state(client.Committed)
		must(result())
		f.with(func() { f.batches = nil })
		time.Sleep(time.Hour)
		f.with(func() { f.equal([]int{len(f.streams), len(f.batches)}, []int{1, 0}) })
	})
}

func TestLeavingServerStillAnswersWhatItTook(t *testing.T) {
	withFake(t, func(f *fake) {
		c := f.dial()
		before := pay(f.Context(), c)
		taken := f.next("pay")
		taken.send(&pb.ServerBatch{Leave: true})
		f.quietFor(time.Millisecond)

		after := pay(f.Context(), c)
		moved := f.next("pay")
		f.equal(moved.server == taken.server, false)
		moved.state(client.Aborted)
		taken.state(client.Committed)
		f.equal([]client.State{must(before()).State, must(after()).State}, "[committed aborted]")
		f.with(func() { f.is(taken.grpc.Context().Err(), context.Canceled) })
	})
}

func TestAClientGoesOnFromAServerWhoseWelcomeSaysLeave(t *testing.T) {
	withFake(t, func(f *fake) {
		f.leaving = 1
		if f.dial().Server() == f.leaving {
			f.Error("it stayed")
		}
	})
}

func TestAClientLearnsAddressesFromALaterWelcome(t *testing.T) {
	withFake(t, func(f *fake) {
		c := f.dial()
		result := pay(f.Context(), c)
		taken := f.next("pay")
		taken.send(&pb.ServerBatch{Welcome: &pb.Welcome{Servers: []string{"new:1", "new:2"}}})
		taken.state(client.Committed)
		must(result())
		f.equal(c.Servers(), "[new:1 new:2]")
		f.equal(c.Server(), taken.server)
	})
}

func TestServerThatIsCutOffIsLeftButNotOften(t *testing.T) {
	withFake(t, func(f *fake) {
		c, began := f.dial(), time.Now()
		pay(f.Context(), c)
		var moves []time.Duration
		for server := uint32(1); time.Since(began) < time.Minute; {
			r := f.next("pay")
			if r.server != server {
				server = r.server
				moves = append(moves, time.Since(began))
			}
			r.refuse(client.Unavailable)
		}
		if len(moves) < 2 || len(moves) > 5 || moves[0] > 2600*time.Millisecond {
			f.Fatalf("moved at %v", moves)
		}
	})
}

func TestServerThatIsCutOffCannotKeepACallWaitingElsewhere(t *testing.T) {
	withFake(t, func(f *fake) {
		const stayAway = 3 * time.Second
		c, began := f.dial(), time.Now()
		pay(f.Context(), c)
		for r := f.next("pay"); r.server == 1; r = f.next("pay") {
			r.problem(&pb.Problem{Fate: pb.Fate_FATE_REFUSED, Code: pb.Code_CODE_UNAVAILABLE, RetryAfterMs: uint32(stayAway.Milliseconds())})
		}
		if took := time.Since(began); took > stayAway+time.Second {
			f.Fatalf("another server was asked only after %v", took)
		}
	})
}

func TestServerThatPassesOnAShardsRefusalsIsKept(t *testing.T) {
	withFake(t, func(f *fake) {
		c, began := f.dial(), time.Now()
		pay(f.Context(), c)
		for time.Since(began) < time.Minute {
			r := f.next("pay")
			if r.server != 1 {
				f.Fatalf("moved after %v", time.Since(began))
			}
			r.problem(&pb.Problem{Fate: pb.Fate_FATE_REFUSED, Code: pb.Code_CODE_UNAVAILABLE, FromShard: true})
		}
	})
}

func TestDialPassesDeadAndFrozenServers(t *testing.T) {
	withFake(t, func(f *fake) {
		f.with(func() { f.down["s1"], f.frozen[2] = true, true })
		f.config.Servers = addresses
		f.config.First = "s2"
		c := f.dial()
		f.equal(c.Server(), 3)
		f.equal(c.Self(), "12.3")
		f.with(func() { f.equal(f.streams[0].server, 2) })
	})
}

func TestNoServerMeansRefused(t *testing.T) {
	withFake(t, func(f *fake) {
		c := f.dial()
		f.with(func() {
			f.down["s1"] = true
			f.down["s2"] = true
			f.down["s3"] = true
		})
		f.newest().crash()
		f.quietFor(time.Second)
		_, err := c.Pay(f.within(5*time.Second), id, terms)
		f.is(err, client.ErrRefused, client.Unavailable, context.DeadlineExceeded)

		result := pay(f.Context(), c)
		f.quietFor(time.Minute)
		f.with(func() { f.down["s3"] = false })
		f.next("pay").state(client.Committed)
		must(result())
	})
}

func TestForeignCertificateFailsAtOnce(t *testing.T) {
	withFake(t, func(f *fake) {
		foreign := must(identity.NewAuthority("other"))
		f.config.TLS = must(foreign.Issue(identity.Terminal(domain.Terminal(12, 3)))).ClientTLS()
		_, err := client.Dial(f.within(time.Minute), f.config)
		f.is(err, client.ErrRefused, client.NotPermitted)
	})
}

func TestRevokedClientStopsTrying(t *testing.T) {
	shorttest.Skip(t)
	withFake(t, func(f *fake) {
		f.config.Listen = true
		c := f.dial()
		revoked := must(status.New(codes.PermissionDenied, "").WithDetails(
			&pb.Problem{Fate: pb.Fate_FATE_REFUSED, Code: pb.Code_CODE_REVOKED})).Err()
		f.with(func() { f.refusal = revoked })
		f.newest().end <- revoked
		time.Sleep(time.Hour)
		f.with(func() { f.equal(len(f.streams), 2) })
		_, err := c.Pay(f.Context(), id, terms)
		f.is(err, client.ErrRefused, client.Revoked)
	})
}

func TestBadRequestDoesNotBreakTheStream(t *testing.T) {
	withFake(t, func(f *fake) {
		c := f.dial()
		_, err := c.Pay(f.Context(), id, client.Terms{Memo: "\xff"})
		f.is(err, client.ErrRefused, client.Malformed)
		_, err = c.Pay(f.Context(), id, client.Terms{Memo: strings.Repeat("x", 2<<20)})
		f.is(err, client.ErrRefused, client.TooLarge)
		pay(f.Context(), c)
		f.equal(f.next("pay").server, 1)
	})
}

func TestBatchesAreFullButWithinBounds(t *testing.T) {
	for _, size := range []int{1, 4096} {
		withFake(t, func(f *fake) {
			const calls = 2500
			f.config.Pace = time.Millisecond
			c := f.dial()
			var group sync.WaitGroup
			for version := range uint64(calls) {
				group.Go(func() {
					if v, err := c.Put(f.Context(), client.Fence{}, version, make([]byte, size)); err != nil || v.Version != version {
						f.Errorf("call %d got %v, %v", version, v, err)
					}
				})
			}
			for range calls {
				r := f.next("put")
				r.reply(&pb.Response{Body: &pb.Response_Value{Value: &pb.Value{Version: r.GetPut().Version}}})
			}
			group.Wait()
			f.with(func() {
				if len(f.streams) != 1 || len(f.batches) > calls/10 {
					f.Errorf("%d batches on %d streams", len(f.batches), len(f.streams))
				}
				for _, batch := range f.batches {
					f.equal(len(batch.Requests) <= 1024, true)
				}
			})
		})
	}
}

func TestObserverSeesEveryAttemptBeforeAndAfter(t *testing.T) {
	withFake(t, func(f *fake) {
		var sent uint64
		answered := make(chan *client.Attempt, 2)
		f.config.Observer = client.Observer{
			Sending:  func(a *client.Attempt) { sent++; a.Mark = sent },
			Answered: func(a *client.Attempt) { answered <- a },
		}
		result := pay(f.within(time.Second), f.dial())
		f.next("pay").crash()
		late := f.next("pay")
		_, err := result()
		f.is(err, client.ErrUnknown)
		late.state(client.Committed)

		first, second := <-answered, <-answered
		f.equal([]any{first.Mark, first.Response == nil}, "[1 true]")
		f.equal([]any{second.Mark, second.Response.GetPayment().State}, "[2 STATE_COMMITTED]")
	})
}

func TestCloseEndsCalls(t *testing.T) {
	withFake(t, func(f *fake) {
		c := f.dial()
		result := pay(f.Context(), c)
		f.next("pay")
		c.Close()
		_, err := result()
		f.is(err, client.ErrUnknown, client.ErrClosed)
		_, err = c.Pay(f.Context(), id, terms)
		f.is(err, client.ErrRefused, client.ErrClosed)
	})
}
