package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestARaiseHasTheFeeOnlyUntilACaptureHasPaidIt(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 3, Owner: 1, Currency: "EUR", OpeningBalance: 1000})
	ctx, shop := t.Context(), localtest.Dial(t, c, "1.1", client.Config{})
	terms := client.Terms{CaptureWithin: time.Hour, Legs: []client.Leg{
		{Account: 1, Amount: -100, Currency: "EUR"}, {Account: 2, Amount: 80, Currency: "EUR"}, {Account: 3, Amount: 20, Currency: "EUR"},
	}}
	hold := must(shop.Pay(ctx, must(shop.FreshID(ctx, terms)), terms)).ID
	next := func() client.PaymentID { return must(shop.FreshID(ctx, client.Terms{DrawsOn: hold})) }
	raise := func(total int64) {
		id := next()
		for range 2 {
			if p, err := shop.Raise(ctx, id, hold, total); p.State != client.Authorised {
				t.Fatalf("the raise to %d is %+v, with error %v", total, p, err)
			}
		}
		hold = id
	}

	if _, err := shop.Raise(ctx, next(), hold, 15); !errors.Is(err, client.BadAmount) {
		t.Errorf("a raise to less than its unpaid fee got %v", err)
	}
	raise(110)
	must(shop.CaptureMore(ctx, next(), hold, 30))
	raise(90)
	raise(15)
	must(shop.Capture(ctx, hold))
	if payee, fee := must(shop.Account(ctx, 2)).Balance.Int64(), must(shop.Account(ctx, 3)).Balance.Int64(); payee != 1025 || fee != 1020 {
		t.Errorf("the payee has %d and the fee's account %d; want 1025 and 1020", payee, fee)
	}
}

func TestARaiseFallsBackToTheDefaultTimeout(t *testing.T) {
	withFake(t, func(f *fake) {
		c, terms := f.dial(), client.Transfer(1, 2, 100, "EUR")
		hold, id := c.NewID(terms), c.NewID(terms)
		show := func(id client.PaymentID, timeout uint32) {
			held := &pb.Terms{CaptureWithinMs: 1000, VoteTimeoutMs: timeout, Legs: []*pb.Leg{{Account: 1, Amount: -100, Currency: "EUR"}, {Account: 2, Amount: 100, Currency: "EUR"}}}
			f.next("status").reply(&pb.Response{Body: &pb.Response_Payment{Payment: &pb.Payment{Id: id.Proto(), Detail: &pb.PaymentDetail{Terms: held}}}})
		}
		proposal := func(timeout uint32) request {
			r := f.next("pay")
			f.equal(r.GetPay().Terms.VoteTimeoutMs, timeout)
			return r
		}
		raise := func() (client.Payment, error) { return c.Raise(f.within(time.Minute), id, hold, 120) }

		result := start(raise)
		show(hold, 300_000)
		for _, timeout := range []uint32{300_000, 0} {
			f.next("status").refuse(client.NotFound)
			if r := proposal(timeout); timeout != 0 {
				r.refuse(client.TooLarge)
			} else {
				r.state(client.Authorised)
			}
		}
		f.equal(must(result()).State, client.Authorised)

		repeated := start(raise)
		show(hold, 300_000)
		show(id, 10_000)
		proposal(10_000).state(client.Authorised)
		f.equal(must(repeated()).State, client.Authorised)
	})
}

// Before version 3, a cluster would take such an attempt.
func TestNoAttemptAtARaiseDropsAFeeBecauseAnotherIsPending(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 3, Owner: 1, Currency: "EUR", OpeningBalance: 1000})
	ctx, shop := t.Context(), localtest.Dial(t, c, "1.1", client.Config{Observer: client.Observer{Sending: func(a *client.Attempt) {
		if pay := a.Request.GetPay(); pay != nil && len(pay.Terms.Legs) != 3 {
			t.Errorf("it sent %v", pay.Terms)
		}
	}}})
	terms := client.Terms{CaptureWithin: time.Hour, Legs: []client.Leg{
		{Account: 1, Amount: -100, Currency: "EUR"}, {Account: 2, Amount: 80, Currency: "EUR"}, {Account: 3, Amount: 20, Currency: "EUR"},
	}}
	hold := must(shop.Pay(ctx, must(shop.FreshID(ctx, terms)), terms)).ID
	terms.DrawsOn = hold
	terms.Voters = []client.Terminal{{Member: 2, Number: 1}}
	terms.VoteTimeout = 30 * time.Second
	must(shop.Propose(ctx, must(shop.FreshID(ctx, terms)), terms))
	if p, err := shop.Raise(ctx, must(shop.FreshID(ctx, terms)), hold, 70); p.Reason != client.NotHeld {
		t.Errorf("the second raise is %+v, with error %v", p, err)
	}
}
