package shard_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// One sum of money is passed from shard to shard while a close spreads, and the links deliver in a random order.
func TestMoneyIsNeverSpentInAnEarlierPeriodThanItArrivedIn(t *testing.T) {
	const shards, hops = 4, 6
	for seed := range uint64(100) {
		random, c := rand.New(rand.NewPCG(seed, 0)), shardtest.New(t, shards)
		anyShard := func() domain.ShardID { return domain.ShardID(random.IntN(shards)) }
		from := c.Account(anyShard(), 1)
		c.Open(from, shardtest.Euros(1, 7))
		passOn := func(hop int) domain.Period {
			to := c.Account(anyShard(), hop+2)
			c.Open(to, shardtest.Euros(1, 0))
			transfer := shardtest.Transfer(domain.Terminal(1, 1), uint64(hop), from, to, 7)
			if random.IntN(2) == 0 {
				transfer.Request.(*call.Pay).ID.Anchor = to
			}
			c.Call(transfer)
			from = to
			for range 10_000 {
				page := c.Call(call.Call{Caller: shardtest.Operator, Request: &call.Statement{OnAccount: call.OnAccount{Account: to}, Limit: 1}})
				if postings := page.(*domain.Postings).Postings; len(postings) > 0 && postings[0].Amount == 7 {
					return postings[0].Period
				}
				c.Deliver(shardtest.Link{From: anyShard(), To: anyShard()})
			}
			t.Fatalf("seed %d: payment %d never arrived", seed, hop)
			return 0
		}

		var periods []domain.Period
		closeAt := random.IntN(hops)
		for hop := range hops {
			if hop == closeAt {
				c.Call(call.Call{Caller: shardtest.Operator, Request: &call.ClosePeriod{Period: 1}}) // at shard 0 alone
			}
			periods = append(periods, passOn(hop))
		}
		if !slices.IsSorted(periods) {
			t.Errorf("seed %d: the money went through the periods %v", seed, periods)
		}
		c.Flow()
		if period := passOn(hops); period != 2 {
			t.Errorf("seed %d: a payment that began after every shard had closed period 1 is in period %d", seed, period)
		}
	}
}
