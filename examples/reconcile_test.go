//go:build integration

package examples

import (
	"context"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestMerchantReconcilesItsOrdersWithASettlement(t *testing.T) {
	ctx, c := t.Context(), start(t)
	db, operator := startPostgres(t, "merchant/schema.sql"), localtest.Operator(t, c)
	customer := localtest.Dial(t, c, "1.1", client.Config{
		Vote: func(context.Context, client.Invitation) (bool, error) { return true, nil },
		Consent: func(context.Context, client.Invitation) (client.Consent, error) {
			return client.Consent{Debits: []client.Debit{{Account: 1, Currency: "EUR", AtMost: 1000}}}, nil
		},
	})
	merchant := build(t, c, "merchant")
	run := func(args string, want ...string) {
		t.Helper()
		out, _ := merchant("2.1", append(strings.Fields(args), "-database", db.address)...).CombinedOutput()
		for _, phrase := range want {
			if !strings.Contains(string(out), phrase) {
				t.Fatalf("%s: got %q, want %q", args, out, phrase)
			}
		}
	}
	const sell = "-payer 1 -signer 1.1 -shop 2 -fees 3 "
	run(sell+"-order a -amount 500", "a is paid")
	run(sell+"-order a -amount 500", "a is paid")
	run(sell+"-order b -amount 300", "b is paid")
	run(sell+"-order declined -amount 2000", "not paid")
	must(db.Exec(ctx, "UPDATE orders SET paid = false WHERE name = 'b'")) // as if the till had crashed
	run("-reconcile 1", "has not been closed")
	must(operator.Settle(ctx, 1))
	run(sell+"-order c -amount 100", "c is paid")
	for range 2 {
		run("-reconcile 1", "period 1 agrees: 2 orders come to the position of 792 cents")
	}
	db.await("SELECT name FROM orders WHERE paid AND period = 1 ORDER BY name", "[a b]")

	gift := client.Transfer(1, 2, 7, "EUR")
	must(customer.Pay(ctx, customer.NewID(gift), gift))
	must(db.Exec(ctx, "UPDATE orders SET paid = true WHERE name = 'declined'"))
	must(db.Exec(ctx, "UPDATE orders SET takings = 100 WHERE name = 'c'"))
	must(operator.Settle(ctx, 2))
	run("-reconcile 2", "no order is for 7 EUR", "no order is for 99 EUR", "declined is marked as paid, and was not", "period 2 has 3 differences")

	must(db.Exec(ctx, "UPDATE orders SET period = 1 WHERE name = 'declined'")) // as if a restore had lost it since
	run("-reconcile 1", "declined is marked as settled, and is not in the period")
}
