//go:build linux

package server_test

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestAnOrdersTimeRunsWhileEveryServerIsDown(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Replicas: 3})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 100})
	payer := localtest.Dial(t, c, "1.1", client.Config{})
	order := func(reference string, within time.Duration) client.Payment {
		terms := client.Transfer(1, 2, 1, "EUR")
		terms.Reference = reference
		terms.OnceWithin = within
		p, err := payer.Pay(t.Context(), payer.NewID(terms), terms)
		check(t, err)
		return p
	}
	const brief = 6 * time.Second
	if long, short := order("long", time.Hour), order("short", brief); !long.Committed() || !short.Committed() {
		t.Fatalf("the orders are %+v and %+v", long, short)
	}
	c.Kill(1, 2, 3)
	time.Sleep(brief + time.Second)
	check(t, c.Restart(1, 2, 3))
	check(t, c.WaitReady(t.Context()))
	if p := order("short", brief); !p.Committed() {
		t.Errorf("an order whose time is over is %+v", p)
	}
	if p := order("long", time.Hour); p.Reason != client.DuplicateReference {
		t.Errorf("an order whose time is not over is %+v", p)
	}
}
