package released

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// Only the payer's postings show whether the first of three holds was captured. There are more raises than one entry takes.
func TestFinishingAnUpgradeTracesOlderRaises(t *testing.T) {
	const customer, till, orders = 9001, 9002, 40
	ctx, c := t.Context(), unpack(t, version.Second, "stopped").start(t)
	localtest.Open(t, c, client.AccountRun{First: customer, Count: 2, Owner: 91, Currency: "EUR", OpeningBalance: 100_000})
	member := localtest.Dial(t, c, "91.1", client.Config{})
	order := func(n int) client.Terms {
		terms := transfer(customer, till, 30)
		terms.Reference = string(rune('A' + n))
		terms.OnceWithin = time.Hour
		terms.CaptureWithin = time.Hour
		return terms
	}
	var raises []client.PaymentID
	for n := range orders {
		terms := order(n)
		id, err := member.FreshID(ctx, terms)
		check(t, err)
		hold, err := member.Pay(ctx, id, terms)
		check(t, err)
		if n%2 == 0 {
			_, err = member.CaptureMore(ctx, member.NewID(terms), hold.ID, 10)
			check(t, err)
		}
		for _, amount := range []int64{40, 50} {
			hold, err = member.Raise(ctx, member.NewID(terms), hold.ID, amount)
			check(t, err)
		}
		raises = append(raises, hold.ID)
	}
	run(t, c, "upgrade", "finish")
	for n, raise := range raises {
		_, err := member.Cancel(ctx, raise)
		check(t, err)
		again, err := member.Pay(ctx, member.NewID(order(n)), order(n))
		check(t, err)
		if paid := n%2 == 0; paid != (again.Reason == client.DuplicateReference) {
			t.Errorf("order %d, of which something was paid (%v), is now %+v", n, paid, again)
		}
	}
}
