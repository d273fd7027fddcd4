//go:build knownissue

// Known issue: slow-rounds-hold-expiry-up

package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestAGreatExpiryEndsInTimeThoughRoundsAreSlow(t *testing.T) {
	const payments, round = 120_000, time.Second
	r := newRig()
	pile := &shard.Entry{Version: r.version, Limits: &r.Limits.Shard}
	for n := range uint64(payments) {
		k := shardtest.Transfer(hostile, n, 1, 2, 1, domain.Terminal(9, uint32(n+1)))
		k.Request.(*call.Pay).Terms.VoteTimeout = time.Second
		pile.Calls = append(pile.Calls, k)
	}
	r.shard.Apply(pile)
	r.time += time.Second

	for late := time.Duration(0); late < 5*time.Second; late += round {
		var entries []*shard.Entry
		for e := r.Propose(); e != nil; e = r.Propose() {
			entries = append(entries, e)
		}
		r.time += round
		for _, e := range entries {
			r.NoteReplicated()
			r.Applied(r.shard.Apply(e))
		}
	}
	if _, undecided := r.shard.Coordinator.NextDue(); undecided {
		t.Errorf("5 s after their deadline, %d of %d payments are open", r.shard.Coordinator.Open(), payments)
	}
}
