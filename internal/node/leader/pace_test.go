package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// A shard may have 500,000 authorisations, so the promised 5 s need 100,000 expiries a second, or an entry every 10 ms.
func TestSlowRoundsHaveMoreOverdueEntriesInFlight(t *testing.T) {
	for name, test := range map[string]struct {
		wait, apply time.Duration
		inFlight    int
	}{
		"quick rounds":    {2 * time.Millisecond, 0, fullInFlight},
		"rounds of 60 ms": {60 * time.Millisecond, 0, 12},
		"a busy leader":   {2 * time.Millisecond, 30 * time.Millisecond, fullInFlight},
	} {
		r := newRig()
		pile := &shard.Entry{Version: r.version, Limits: &r.Limits.Shard}
		for n := range uint64(20_000) {
			k := shardtest.Transfer(hostile, n, 1, 2, 1, domain.Terminal(9, uint32(n+1)))
			k.Request.(*call.Pay).Terms.VoteTimeout = time.Second
			pile.Calls = append(pile.Calls, k)
		}
		r.shard.Apply(pile)
		r.time += time.Second

		var entries []*shard.Entry
		for range 3 {
			entries = nil
			for e := r.Propose(); e != nil; e = r.Propose() {
				entries = append(entries, e)
			}
			r.time += test.wait
			for _, e := range entries {
				r.NoteReplicated()
				r.time += test.apply
				r.Applied(r.shard.Apply(e))
			}
		}
		if len(entries) != test.inFlight {
			t.Errorf("%s: %d entries were in flight, want %d", name, len(entries), test.inFlight)
		}
	}
}
