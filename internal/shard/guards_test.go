package shard_test

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestAStrangersAuthorisationDoesNotKeepAnAccountFromClosing(t *testing.T) {
	c := shardtest.New(t, 1)
	c.Open(1, shardtest.Euros(1, 100))
	c.Open(2, shardtest.Euros(1, 0))
	c.Open(3, shardtest.Euros(2, 0))
	c.Call(call.Call{Caller: domain.Terminal(2, 1), Request: &call.SetGuard{OnAccount: call.OnAccount{Account: 3}, Guarded: true}})
	authorise := shardtest.Transfer(domain.Terminal(1, 1), 1, 1, 2, 2)
	terms := &authorise.Request.(*call.Pay).Terms
	terms.Legs[1].Amount = 1
	terms.Legs = append(terms.Legs, domain.Leg{Account: 3, Amount: 1, Currency: terms.Legs[0].Currency})
	terms.CaptureWithin, terms.VoteLater = domain.MaxCaptureWithin, true
	c.Call(authorise)
	c.Call(call.Call{Caller: shardtest.Operator, Request: &call.SetControls{OnAccount: call.OnAccount{Account: 3}, Controls: domain.Controls{Closing: true}}})
	c.Advance(24 * time.Hour)
	if account := c.Shard(0).Ledger.Account(3); !account.Closed {
		t.Errorf("a day later the account has not closed, since %v is incoming", account.Incoming)
	}
}

func TestAGuardIsRefusedUntilTheUpgradeIsFinished(t *testing.T) {
	c := shardtest.NewAt(t, 1, version.First)
	c.Open(1, shardtest.Euros(1, 0))
	answer := c.Call(call.Call{Caller: domain.Terminal(1, 1), Request: &call.SetGuard{OnAccount: call.OnAccount{Account: 1}, Guarded: true}})
	if problem, refused := answer.(*domain.Problem); !refused || problem.Reason != domain.NotPermitted || c.Shard(0).Ledger.Guarded(1) {
		t.Errorf("got %+v, and the account is %+v", answer, c.Shard(0).Ledger.Account(1))
	}
}
