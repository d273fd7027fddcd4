//go:build knownissue

// Known issue: later-payment-in-an-earlier-period

package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestAPaymentIsInNoEarlierPeriodThanOneThatEndedBeforeItBegan(t *testing.T) {
	c := shardtest.New(t, 2)
	pay := func(on domain.ShardID) domain.Period {
		from, to := c.Account(on, 1), c.Account(on, 2)
		c.Open(from, shardtest.Euros(1, 100))
		c.Open(to, shardtest.Euros(1, 0))
		c.Call(shardtest.Transfer(domain.Terminal(1, 1), 1, from, to, 7))
		page := c.Call(call.Call{Caller: shardtest.Operator, Request: &call.Statement{OnAccount: call.OnAccount{Account: to}, Limit: 1}})
		return page.(*domain.Postings).Postings[0].Period
	}
	c.Call(call.Call{Caller: shardtest.Operator, Request: &call.ClosePeriod{Period: 1}}) // at shard 0, and no link delivers
	first := pay(0)
	if second := pay(1); second < first {
		t.Errorf("a payment was read to be in period %d, and the next is in period %d", first, second)
	}
}
