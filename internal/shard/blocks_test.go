package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// certainTransfer is a payment of 1 whose payee's shard is not asked.
func certainTransfer(n uint64, from, to domain.AccountID) call.Call {
	k := shardtest.Transfer(splitPayer, n, from, to, 1)
	k.Request.(*call.Pay).Certain = 1 << 1
	return k
}

func TestAnEntrysCreditsTravelInFewBlocksOfBoundedSize(t *testing.T) {
	const payments = 2000
	for _, test := range []struct{ payees, messages int }{{1, 3}, {20, 3}, {50, 63}} {
		c := shardtest.New(t, 2)
		payer := c.Account(0, 1)
		c.Open(payer, shardtest.Euros(1, payments))
		var payees []domain.AccountID
		for i := range test.payees {
			payees = append(payees, c.Account(1, i+1))
			c.Open(payees[i], shardtest.Euros(2, 0))
		}
		var e shard.Entry
		for n := range payments {
			e.Calls = append(e.Calls, certainTransfer(uint64(n), payer, payees[n%len(payees)]))
		}
		c.Apply(0, e)
		sent := c.Shard(0).Ends.Last(1)
		if gathered := c.Shard(0).Coordinator.Gathered(1, 0, sent); int(sent) != test.messages || int(sent)+gathered != payments {
			t.Errorf("credits to %d accounts took %d messages, which stand for %d more", test.payees, sent, gathered)
		}
		c.Flow()
		for _, id := range payees {
			if a := c.Shard(1).Ledger.Account(id); a.Balance != domain.SumOf(int64(payments/test.payees)) || c.Shard(0).Coordinator.Open() > 0 {
				t.Fatalf("one of %d payees is %+v, or payments are still open", test.payees, a)
			}
		}
	}
}

// The entry that commits them also takes in the split of their payees' shard.
func TestBlocksInTheEntryOfASplit(t *testing.T) {
	c, grown := shardtest.New(t, 2), &shardtest.Cluster{Topology: domain.Unreplicated(2).At(domain.Sharding{Founded: 2, Count: 3})}
	payer, stays, moves := grown.Account(1, 1), grown.Account(0, 1), grown.Account(2, 1)
	for _, id := range []domain.AccountID{payer, stays, moves} {
		c.Open(id, shardtest.Euros(1, 100))
	}
	c.Split()
	c.Apply(1, shard.Entry{Split: &shard.Split{Shards: 3}, Calls: []call.Call{certainTransfer(1, payer, stays), certainTransfer(2, payer, moves), certainTransfer(3, payer, moves)}})
	c.Flow()
	if a, b := c.Shard(0).Ledger.Account(stays), c.Shard(2).Ledger.Account(moves); a.Balance != domain.SumOf(101) || b.Balance != domain.SumOf(102) {
		t.Fatalf("the payees have %v and %v", a.Balance, b.Balance)
	}
}

// Each payment has a fence on a third shard, which is told when it settles. The cluster fails the test if a replica that has restarted tells it in another order.
func TestABlocksPaymentsSettleInOneOrder(t *testing.T) {
	c := shardtest.New(t, 3)
	payer, payee, lock := c.Account(0, 1), c.Account(1, 1), call.OnResource{Resource: domain.Resource{Account: c.Account(2, 1)}}
	for _, id := range []domain.AccountID{payer, payee, lock.Resource.Account} {
		c.Open(id, shardtest.Euros(1, 100))
	}
	c.Call(call.Call{Caller: splitPayer, Request: &call.Acquire{OnResource: lock, Ticket: 1, Serial: 1, TTL: time.Minute}})
	token := c.Shard(2).Leases.Inspect(lock.Resource).Holders[0].Token
	for _, n := range []uint64{3, 1, 2} {
		k := certainTransfer(n, payer, payee)
		k.Request.(*call.Pay).Terms.Fences = []domain.Fence{{Resource: lock.Resource, Token: token, Holder: splitPayer}}
		c.Apply(0, shard.Entry{Calls: []call.Call{k}})
	}
	c.Delayed[shardtest.Link{From: 0, To: 1}] = true
	c.Flow()
	clear(c.Delayed)
	c.Flow()
	if got := fmt.Sprint(c.Shard(0).Ends.Last(1), c.Shard(0).Ends.Last(2), c.Shard(1).Ledger.Account(payee).Balance); got != "1 9 103" {
		t.Fatalf("the messages to the two shards, and the payee's balance, are %s", got)
	}
}
