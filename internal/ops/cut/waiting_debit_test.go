package cut_test

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestARestoreParksADebitThatWaitedAtAnEarlierPoint(t *testing.T) {
	lost := shardtest.NewAt(t, 2, version.Third)
	payer, payee := lost.Account(0, 1), lost.Account(0, 2)
	lost.Open(payer, shardtest.Euros(1, 100))
	lost.Open(payee, shardtest.Euros(2, 0))
	lock := &call.Acquire{OnResource: call.OnResource{Resource: domain.Resource{Account: payer}}, Ticket: 1, Serial: 1, TTL: time.Minute}
	lost.Call(call.Call{Caller: domain.Terminal(1, 2), Request: lock})
	transfer := shardtest.Transfer(alice, 1, payer, payee, 5)
	lost.Call(transfer)
	backup := take(t, lost)

	c := shardtest.Load(t, restore(t, backup, adopt(t, backup, 1)))
	c.Version = version.Third
	c.Apply(0, shard.Entry{NewLeader: true})
	if p := c.Shard(0).Coordinator.Find(transfer.Request.(*call.Pay).ID); p.State != domain.Pending {
		t.Errorf("before the activation it is %+v", p.Outcome)
	}
	if problem := activate(c, 1); problem != nil {
		t.Fatal(problem)
	}
	if p, ok := c.Call(transfer).(*domain.Payment); !ok || p.State != domain.Committed {
		t.Errorf("after an activation that keeps the version it is %+v", p)
	}
}
