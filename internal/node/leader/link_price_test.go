package leader

import (
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// rigWithALink returns the leader of the first of two shards, and some accounts of each.
func rigWithALink() (_ *rig, on [2][]domain.AccountID) {
	r, topology := newRig(), domain.NewTopology([]domain.ShardID{0, 1})
	for account := domain.AccountID(1); len(on[0]) < 2 || len(on[1]) < 1; account++ {
		id := topology.ShardOfAccount(account)
		on[id] = append(on[id], account)
	}
	here := shard.Load(0, topology, rows.Memory{})
	here.Ledger.Open(on[0][0], shardtest.Euros(1, 1e6), nil, 1, 0)
	r.Leader = New(r.Config, here, 1)
	return r, on
}

func TestVotesAndFencesPayForAFullLink(t *testing.T) {
	r, on := rigWithALink()
	open := shardtest.Transfer(hostile, 1, on[0][0], on[1][0], 1, honest)
	r.ask(open, time.Second)
	r.pass(time.Millisecond)
	for range 2 * window {
		r.shard.Ends.Send(1, []byte{0}, r.shard.Now.Lease)
	}

	pay := open.Request.(*call.Pay)
	r.ask(call.Call{Caller: honest, Request: &call.Vote{ID: pay.ID, Digest: pay.Terms.Digest(pay.ID), Yes: true}}, time.Second)
	if cost := r.queue.Backlog(); cost <= 1 {
		t.Errorf("a vote that will send a decision down a full link costs %d", cost)
	}
	fenced := shardtest.Transfer(hostile, 2, on[0][0], on[0][1], 1)
	fenced.Request.(*call.Pay).Terms.Fences = []domain.Fence{{Resource: domain.Resource{Account: on[1][0]}, Token: 1, Holder: hostile}}
	if cost := r.cost(fenced); cost <= 1 {
		t.Errorf("a payment whose fence is down a full link costs %d", cost)
	}
}

// A member saves up open payments, and ends them all at once. Their calls are queued while the link is still empty.
func TestABurstPaysForTheLinkThatItFills(t *testing.T) {
	const burst = 16 * window
	for name, ending := range map[string]func(*call.Pay) call.Call{
		"votes": func(pay *call.Pay) call.Call {
			return call.Call{Caller: pay.Terms.Voters[0], Request: &call.Vote{ID: pay.ID, Digest: pay.Terms.Digest(pay.ID), Yes: true}}
		},
		"cancels": func(pay *call.Pay) call.Call { return call.Call{Caller: hostile, Request: &call.Cancel{ID: pay.ID}} },
	} {
		r, on := rigWithALink()
		pile, endings := &shard.Entry{Version: r.version, Limits: &r.Limits.Shard}, []call.Call(nil)
		for n := range uint64(burst) {
			k := shardtest.Transfer(hostile, n, on[0][0], on[1][0], 1, domain.Terminal(9, uint32(n+1)))
			pay := k.Request.(*call.Pay)
			if name == "votes" {
				pay.Certain = 1 << 1                                                                                    // so that the vote commits it; a cancel is sent only where a leg was prepared
				pay.Terms.Remittance = domain.Purpose{Reference: strings.Repeat("x", domain.MaxReference)}.Remittance() // so that its blocks can fill the link
			}
			pile.Calls = append(pile.Calls, k)
			endings = append(endings, ending(pay))
		}
		r.shard.Apply(pile)
		r.links[1].acked = r.shard.Ends.Last(1)
		r.links[1].ackLogged = r.links[1].acked
		for _, k := range endings {
			r.ask(k, time.Second)
		}
		var last int
		for r.unacknowledged(1) < 4*window {
			r.time += time.Millisecond
			if e := r.Propose(); e != nil {
				last = len(e.Calls)
				r.Applied(r.shard.Apply(e))
			}
			if r.queue.Len() == 0 {
				t.Fatalf("%s: the link was never filled", name)
			}
		}
		if most := r.entryCost()/16 + 1; last > most {
			t.Errorf("%s: with the link four times full, an entry took %d, want at most %d", name, last, most)
		}
	}
}
