package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// A full page of such acts would be more than a client accepts.
func TestLargeActsComeInShortPages(t *testing.T) {
	const acts, runsEach = 6, 4096
	c := shardtest.New(t, 1)
	for act := range acts {
		open := new(call.OpenAccounts)
		for run := range runsEach {
			open.Runs = append(open.Runs, domain.AccountRun{First: domain.AccountID(1 + act*runsEach + run), Count: 1, AccountSettings: shardtest.Euros(1, 0)})
		}
		c.Call(call.Call{Caller: shardtest.Operator, Request: open})
	}
	for after := uint64(0); after < acts; {
		page := c.Call(call.Call{Caller: shardtest.Operator, Request: &call.ListActs{After: after}}).(*call.Acts)
		if len(page.Acts) == 0 || len(page.Acts) > 2 || page.Acts[0].Number != after+1 || page.Count != acts {
			t.Fatalf("after act %d comes a page of %d, of %d", after, len(page.Acts), page.Count)
		}
		after += uint64(len(page.Acts))
	}
}
