// Package examples runs each example against a real cluster.
package examples

import (
	"context"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// start returns a cluster in which member n owns account n, and account 1 has 10,000.
func start(t *testing.T) *localcluster.Cluster {
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1})
	localtest.Open(t, c,
		client.AccountRun{First: 1, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: 10_000},
		client.AccountRun{First: 2, Count: 1, Owner: 2, Currency: "EUR"},
		client.AccountRun{First: 3, Count: 1, Owner: 3, Currency: "EUR"})
	return c
}

// build returns a function that makes a command for an example, as a terminal.
func build(t *testing.T, c *localcluster.Cluster, example string) func(terminal string, args ...string) *exec.Cmd {
	shorttest.Skip(t)
	program := filepath.Join(t.TempDir(), example)
	if out, err := exec.Command("go", "build", "-o", program, "./"+example).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return func(terminal string, args ...string) *exec.Cmd {
		return exec.CommandContext(t.Context(), program, append(args,
			"-servers", strings.Join(c.Config.Doors(), ","), "-credentials", localtest.Enrol(t, c, terminal))...)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestMerchantChargesOncePerOrder(t *testing.T) {
	c := start(t)
	localtest.Dial(t, c, "1.1", client.Config{
		Vote: func(context.Context, client.Invitation) (bool, error) { return true, nil },
		Consent: func(context.Context, client.Invitation) (client.Consent, error) {
			return client.Consent{Debits: []client.Debit{{Account: 1, Currency: "EUR", AtMost: 1000}}}, nil
		},
	})
	merchant := build(t, c, "merchant")
	for _, step := range []struct{ order, amount, want string }{
		{"order-1", "500", "order-1 is paid"},
		{"order-1", "500", "order-1 is paid"},
		{"order-1", "600", "charged nothing: refused (id_reused)"},
		{"order-2", "2000", "order-2 is not paid: declined"},
	} {
		out, _ := merchant("2.1", "-payer", "1", "-signer", "1.1", "-shop", "2", "-fees", "3",
			"-order", step.order, "-cents", step.amount).CombinedOutput()
		if !strings.Contains(string(out), step.want) {
			t.Fatalf("got %q, want %q", out, step.want)
		}
	}
	operator := localtest.Operator(t, c)
	for account, want := range map[uint64]int64{1: 9500, 2: 495, 3: 5} {
		if got := must(operator.Account(t.Context(), account)).Balance.Int64(); got != want {
			t.Errorf("account %d has %d, want %d", account, got, want)
		}
	}
}

// The customer gives the shop's own savings as its account, and the till as its terminal.
func TestACustomerCannotPayWithTheShopsMoney(t *testing.T) {
	c := start(t)
	localtest.Open(t, c, client.AccountRun{First: 4, Count: 1, Owner: 2, Currency: "EUR", OpeningBalance: 10_000})
	out, _ := build(t, c, "merchant")("2.1", "-payer", "4", "-signer", "2.1", "-shop", "2", "-fees", "3",
		"-order", "order-1", "-cents", "500").CombinedOutput()
	if !strings.Contains(string(out), "charged nothing") {
		t.Fatalf("got %q", out)
	}
}
