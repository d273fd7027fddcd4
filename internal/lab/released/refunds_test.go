package released

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestRefundsFromVersion1CountAfterTheUpgrade(t *testing.T) {
	const customer, till = 9001, 9002
	ctx, c := t.Context(), unpack(t, version.First, "stopped").start(t)
	localtest.Open(t, c, client.AccountRun{First: customer, Count: 1, Owner: 91, Currency: "EUR", OpeningBalance: 100},
		client.AccountRun{First: till, Count: 1, Owner: 92, Currency: "EUR", OpeningBalance: 100})
	payer, shop := localtest.Dial(t, c, "91.1", client.Config{}), localtest.Dial(t, c, "92.1", client.Config{})
	pay := func(by *client.Client, terms client.Terms) client.Payment {
		id, err := by.FreshID(ctx, terms)
		check(t, err)
		p, err := by.Pay(ctx, id, terms)
		check(t, err)
		return p
	}
	refund := func(sale client.PaymentID, amount int64, reason client.Code) {
		t.Helper()
		terms := transfer(till, customer, amount)
		terms.Refunds = sale
		if p := pay(shop, terms); p.Reason != reason {
			t.Errorf("a refund of %d is %+v", amount, p)
		}
	}
	sale, other := pay(payer, transfer(customer, till, 30)).ID, pay(payer, transfer(customer, till, 30)).ID
	expect := func(amount int64, count int) {
		t.Helper()
		totals, err := shop.Refunds(ctx, sale)
		check(t, err)
		if got := totals[0]; got.Refunded != amount || int(got.Count) != count || len(got.Latest) != count {
			t.Errorf("the total is %+v, and not %d in %d refunds", got, amount, count)
		}
	}
	refund(sale, 12, 0)
	refund(other, 30, 0)
	refund(sale, 8, 0)

	run(t, c, "upgrade", "finish")
	expect(20, 2)
	refund(other, 1, client.ExcessRefund)
	refund(sale, 11, client.ExcessRefund)
	refund(sale, 10, 0)
	refund(sale, 1, client.ExcessRefund)
	expect(30, 3)
}

func TestARefundFromBeforeItsSaleWasCapturedCounts(t *testing.T) {
	const customer, till = 9001, 9002
	ctx, c := t.Context(), unpack(t, version.First, "stopped").start(t)
	localtest.Open(t, c, client.AccountRun{First: customer, Count: 2, Owner: 91, Currency: "EUR", OpeningBalance: 100})
	member := localtest.Dial(t, c, "91.1", client.Config{})
	pay := func(terms client.Terms) client.Payment {
		id, err := member.FreshID(ctx, terms)
		check(t, err)
		p, err := member.Pay(ctx, id, terms)
		check(t, err)
		return p
	}
	sale, refund := transfer(customer, till, 30), transfer(till, customer, 20)
	sale.CaptureWithin = time.Hour
	refund.Refunds = pay(sale).ID
	if p := pay(refund); !p.Committed() {
		t.Fatalf("the first refund is %+v", p)
	}
	run(t, c, "upgrade", "finish")
	_, err := member.Capture(ctx, refund.Refunds)
	check(t, err)
	if p := pay(refund); p.Reason != client.ExcessRefund {
		t.Errorf("the second refund is %+v", p)
	}
}
