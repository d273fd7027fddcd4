package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// No message passes between the shards until both payments have been decided.
func TestNoCreditCommitsAfterAnAbortHasShownTheAccountAsClosing(t *testing.T) {
	c, payer := shardtest.New(t, 2), domain.Terminal(1, 1)
	payee, near, far := c.Account(0, 1), c.Account(0, 2), c.Account(1, 1)
	c.Open(payee, shardtest.Euros(2, 0))
	c.Open(near, shardtest.Euros(1, 100))
	c.Open(far, shardtest.Euros(1, 100))
	c.Call(call.Call{Caller: shardtest.Operator, Request: &call.SetControls{OnAccount: call.OnAccount{Account: payee}, Controls: domain.Controls{Closing: true}}})

	first := c.Call(shardtest.Transfer(payer, 1, near, payee, 5)).(*domain.Payment)
	second := shardtest.Transfer(payer, 2, far, payee, 7)
	second.Request.(*call.Pay).Certain = 1 << 1 // its leader has learnt that the payee takes credits
	c.Call(second)
	c.Flow()
	if balance := c.Shard(0).Ledger.Account(payee).Balance; first.Outcome.Reason == domain.AccountClosed && balance != (domain.Sum{}) {
		t.Errorf("one payment was aborted as account_closed, and a later one credited the account with %v", balance)
	}
}

// Shard 1 hears of the closing, and shard 2 does not.
func TestNoCreditCommitsAfterAnotherShardHasAbortedOneForTheClosing(t *testing.T) {
	c, payer := shardtest.New(t, 3), domain.Terminal(1, 1)
	payee := c.Account(0, 1)
	c.Open(payee, shardtest.Euros(2, 0))
	pay := func(on domain.ShardID, voters ...domain.TerminalID) domain.PaymentID {
		c.Open(c.Account(on, 1), shardtest.Euros(1, 100))
		k := shardtest.Transfer(payer, uint64(on), c.Account(on, 1), payee, 7, voters...)
		k.Request.(*call.Pay).Certain = 1 << 1
		c.Call(k)
		return k.Request.(*call.Pay).ID
	}
	open := pay(1, domain.Terminal(3, 1))
	c.Call(call.Call{Caller: shardtest.Operator, Request: &call.SetControls{OnAccount: call.OnAccount{Account: payee}, Controls: domain.Controls{Closing: true}}})
	c.Deliver(shardtest.Link{From: 0, To: 1})

	first := c.Call(call.Call{Caller: payer, Request: &call.Status{ID: open}}).(*domain.Payment)
	pay(2)
	c.Flow()
	if balance := c.Shard(0).Ledger.Account(payee).Balance; first.Outcome.Reason == domain.AccountClosed && balance != (domain.Sum{}) {
		t.Errorf("one payment was aborted as account_closed, and a later one credited the account with %v", balance)
	}
}
