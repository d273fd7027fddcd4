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
	run(sell + "-order a -amount 500")
	backup := filepath.Join(t.TempDir(), "backup")
	must(exec.Command(old.Binary, "backup", backup, "--cluster", old.Dir).CombinedOutput())
	must(operator.Settle(ctx, 1))
	run("-reconcile 1")
	run(sell + "-order b -amount 300")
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
