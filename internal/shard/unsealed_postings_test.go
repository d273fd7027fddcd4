package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// "Querying history" in docs/history.md tells of this, since an export has only what is sealed.
func TestAQuietShardSealsItsPaymentsAndKeepsItsNewestPostings(t *testing.T) {
	const payments, postings, slack = 600, 1 + 2*600, 400
	for _, accounts := range []uint64{2, 500, 2000} {
		c, limits := shardtest.New(t, 1), domain.DefaultLimits().Shard
		c.Open(1, shardtest.Euros(1, payments))
		c.Call(call.Call{Caller: shardtest.Operator, Request: &call.OpenAccounts{Runs: []domain.AccountRun{{First: 2, Count: uint32(accounts - 1), AccountSettings: shardtest.Euros(2, 0)}}}})
		var calls []call.Call
		for n := range uint64(payments) {
			calls = append(calls, shardtest.Transfer(domain.Terminal(1, 1), n, 1, 2, 1))
		}
		c.Apply(0, shard.Entry{Calls: calls})
		for range 30 {
			c.Advance(limits.Window)
		}

		disk := c.Rows()[0]
		begun := shard.CatalogueOf(disk).Begun
		if begun.Below <= shardtest.IDTime || ledger.PostingsOn(disk) != postings {
			t.Fatalf("%d accounts: there are %d postings, and the segment is %+v", accounts, ledger.PostingsOn(disk), begun)
		}
		if kept := postings - begun.Postings; kept < min(accounts, postings) || kept > accounts+slack {
			t.Errorf("a shard with %d accounts keeps %d of %d postings out of its segments", accounts, kept, postings)
		}
	}
}
