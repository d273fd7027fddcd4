package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestVotesAndFencesPayForAFullLink(t *testing.T) {
	r, topology := newRig(), domain.NewTopology([]domain.ShardID{0, 1})
	var on [2][]domain.AccountID
	for account := domain.AccountID(1); len(on[0]) < 2 || len(on[1]) < 1; account++ {
		id := topology.ShardOfAccount(account)
		on[id] = append(on[id], account)
	}
	here := shard.Load(0, topology, rows.Memory{})
	here.Ledger.Open(on[0][0], shardtest.Euros(1, 100), nil, 1, 0)
	r.Leader = New(r.Config, here, 1)
	open := shardtest.Transfer(hostile, 1, on[0][0], on[1][0], 1, honest)
	r.ask(open, time.Second)
	r.pass(time.Millisecond)
	for range 2 * window {
		here.Ends.Send(1, []byte{0}, here.Now.Lease)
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
