//go:build knownissue

// Known issue: stranger-learns-an-id-exists

package server_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// The payee's shard is down, so the door cannot find out that the stranger is not the payee.
func TestAStrangerIsToldTheSameOfACommittedPaymentAsOfAnAbsentOne(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 20, Owner: 1, Currency: "EUR", OpeningBalance: 1000})
	var on [2]uint64
	for account := range domain.AccountID(20) {
		on[c.Topology.ShardOfAccount(account+1)] = uint64(account + 1)
	}
	till, terms := localtest.Dial(t, c, "1.1", client.Config{}), client.Transfer(on[0], on[1], 1, "EUR")
	p, err := till.Pay(t.Context(), till.NewID(terms), terms)
	check(t, err)
	c.Kill(2)
	stranger := localtest.Dial(t, c, "2.1", client.Config{})
	for what, id := range map[string]client.PaymentID{"committed": p.ID, "absent": till.NewID(terms)} {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := stranger.Status(ctx, id); !errors.Is(err, client.NotFound) {
			t.Errorf("the %s payment gave error %v", what, err)
		}
	}
}
