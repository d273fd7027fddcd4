//go:build integration

package examples

import (
	"context"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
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
	run(sell+"-order a -cents 500", "a is paid")
	run(sell+"-order a -cents 500", "a is paid")
	run("-payer 1 -signer 1.1 -shop 2 -fees 2 -order b -cents 900", "this attempt charged nothing")
	run(sell+"-order b -cents 300", "b is paid")
	run(sell+"-order declined -cents 2000", "not paid")
	must(db.Exec(ctx, "UPDATE orders SET paid = false WHERE name = 'b'")) // as if the till had crashed
	run("-reconcile 1", "has not been closed")
	must(operator.Settle(ctx, 1))
	run(sell+"-order c -cents 100", "c is paid")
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

	run("-payer 1 -signer 1.1 -shop 3 -fees 2 -order astray -cents 200", "astray is paid")
	run("-reconcile 2", "astray is marked as paid, and was not")
	run(sell+"-cents 100 -order table 2", `"2" belongs to no flag`)
}

func TestMerchantReportsAnOrderOfALaterPeriodThatARestoreLost(t *testing.T) {
	ctx, limits := t.Context(), domain.DefaultLimits()
	limits.Shard.Window = 6 * time.Second
	old := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1, Limits: &limits, Dir: filepath.Join(t.TempDir(), "old")})
	localtest.Open(t, old,
		client.AccountRun{First: 1, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: 10_000},
		client.AccountRun{First: 2, Count: 1, Owner: 2, Currency: "EUR"},
		client.AccountRun{First: 3, Count: 1, Owner: 3, Currency: "EUR"})
	db, operator := startPostgres(t, "merchant/schema.sql"), localtest.Operator(t, old)
	localtest.Dial(t, old, "1.1", client.Config{
		Vote: func(context.Context, client.Invitation) (bool, error) { return true, nil },
		Consent: func(context.Context, client.Invitation) (client.Consent, error) {
			return client.Consent{Debits: []client.Debit{{Account: 1, Currency: "EUR", AtMost: 1000}}}, nil
		},
	})
	merchant := build(t, old, "merchant")
	run := func(args string) string {
		out, err := merchant("2.1", append(strings.Fields(args), "-database", db.address)...).CombinedOutput()
		t.Logf("%s: %s(%v)", args, out, err)
		return string(out)
	}
	const sell = "-payer 1 -signer 1.1 -shop 2 -fees 3 "
	run(sell + "-order a -cents 500")
	backup := filepath.Join(t.TempDir(), "backup")
	must(exec.Command(old.Binary, "backup", backup, "--cluster", old.Dir).CombinedOutput())
	must(operator.Settle(ctx, 1))
	run("-reconcile 1")
	run(sell + "-order b -cents 300")
	must(operator.Settle(ctx, 2))
	run("-reconcile 2")
	if err := old.Close(); err != nil {
		t.Fatal(err)
	}

	restored := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1, Limits: &limits, Restore: provision.Restore{Backup: backup, Replaces: old.Dir}})
	operator, merchant = localtest.Operator(t, restored), build(t, restored, "merchant")
	if err := operator.CloseGap(ctx); err != nil {
		t.Fatal(err)
	}
	settle := func() error {
		_, err := operator.Settle(ctx, 1)
		return err
	}
	if err := localcluster.Poll(ctx, settle); err != nil { // which works one window after the gap is closed
		t.Fatal(err)
	}
	db.await("SELECT name FROM orders WHERE paid AND period IS NOT NULL ORDER BY name", "[a b]")
	if out := run("-reconcile 1"); !strings.Contains(out, "b is marked as paid, and was not") {
		t.Errorf("order b is marked as paid and settled, and its payment is lost; got %q", out)
	}
}
