package leader

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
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
