package leader

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestABlockIsLookedThroughOnlyUntilItIsFoundWhole(t *testing.T) {
	r, euros := newRig(), shardtest.Euros(1, 0)
	for account := domain.AccountID(3); account < blockSize-1; account++ {
		r.shard.Ledger.Open(account, euros, nil, 1, 0)
	}
	if r.hasBlock(1, euros.Currency) {
		t.Fatal("a block that lacks its last account is whole")
	}
	r.shard.Ledger.Open(blockSize-1, euros, nil, 1, 0)
	if !r.hasBlock(1, euros.Currency) {
		t.Fatal("a whole block is not")
	}
	r.shard.Ledger = nil // looking again would panic
	if !r.hasBlock(2, euros.Currency) {
		t.Error("a whole block was forgotten")
	}
}

func TestAClosedAccountIsLeftOutOfItsBlock(t *testing.T) {
	r, euros := newRig(), shardtest.Euros(1, 0)
	for account := domain.AccountID(3); account < blockSize; account++ {
		r.shard.Ledger.Open(account, euros, nil, 1, 0)
	}
	block := fact{0, 0, euros.Currency, true}
	r.hasBlock(1, euros.Currency)
	r.shard.Ledger.SetControls(5, domain.Controls{Closing: true}, 1)
	r.forget(&commit.Closing{Account: 5, Currency: euros.Currency})
	if !r.hasBlock(1, euros.Currency) || !r.known.has(block, 4) {
		t.Error("one closed account keeps the rest of its block from being known")
	}
	if r.known.has(block, 5) {
		t.Error("a closed account is known to take credits")
	}
	r.shard.Ledger.SetControls(5, domain.Controls{}, 0)
	if !r.hasBlock(5, euros.Currency) || !r.known.has(block, 5) {
		t.Error("an account that was opened again stays left out")
	}
}

func TestAnAnswerThatAClosingHasOvertakenIsIgnored(t *testing.T) {
	r, euros := newRig(), shardtest.Euros(1, 0)
	r.shard.Apply(&shard.Entry{Version: version.This.Newest, Calls: []call.Call{{Caller: shardtest.Operator,
		Request: &call.SetControls{OnAccount: call.OnAccount{Account: 2}, Controls: domain.Controls{Closing: true}}}}})
	for closings, want := range []bool{false, true} {
		r.receiveAccountFound(0, &peer.AccountFound{AccountLookup: peer.AccountLookup{Account: 2, Currency: euros.Currency}, Closings: uint64(closings)})
		if known := r.known.has(fact{2, 0, euros.Currency, false}, 2); known != want {
			t.Errorf("after 1 closing, an answer from after %d is believed: %t", closings, known)
		}
	}
}
