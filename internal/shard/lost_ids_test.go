package shard_test

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// suspendedTillTriesToKill has a suspended till cancel and propose ids that its office has yet to pay with.
func suspendedTillTriesToKill(t *testing.T, restored bool) {
	c, office, till := shardtest.New(t, 1), domain.Terminal(1, 1), domain.Terminal(1, 2)
	c.Open(1, shardtest.Euros(1, 100))
	c.Open(2, shardtest.Euros(2, 0))
	c.Call(call.Call{Caller: office, Request: &call.SetConfinement{Terminal: till, Restrictions: domain.Restrictions{Suspended: true}}})
	if restored {
		disks := c.Rows()
		shard.RestoreHistory(disks[0], disks[0], shard.Restoration{First: 1})
		c = shardtest.Load(t, disks)
		c.Call(call.Call{Caller: shardtest.Operator, Request: &call.Activate{Generation: 1}})
	}
	c.Call(call.Call{Caller: till, Request: &call.Cancel{ID: shardtest.Transfer(till, 1, 1, 2, 5).Request.(*call.Pay).ID}})
	c.Call(shardtest.Transfer(till, 2, 1, 2, 5))
	for n := range uint64(2) {
		answer := c.Call(shardtest.Transfer(office, 1+n, 1, 2, 5))
		if p, ok := answer.(*domain.Payment); !ok || p.State != domain.Committed {
			t.Errorf("the office's payment %d is answered %+v", 1+n, answer)
		}
	}
}

func TestASuspendedTillCannotKillItsMembersLostPayments(t *testing.T) {
	suspendedTillTriesToKill(t, true)
}

func TestASuspendedTillCannotKillIDsThatAreYetToArrive(t *testing.T) {
	suspendedTillTriesToKill(t, false)
}

func TestAnIDThatIsAheadIsRefusedAsSuchWhoeverSendsIt(t *testing.T) {
	c, office, till := shardtest.New(t, 1), domain.Terminal(1, 1), domain.Terminal(1, 2)
	c.Open(1, shardtest.Euros(1, 100))
	c.Open(2, shardtest.Euros(2, 0))
	c.Call(call.Call{Caller: office, Request: &call.SetConfinement{Terminal: till, Restrictions: domain.Restrictions{Suspended: true}}})
	for _, caller := range []domain.TerminalID{office, till} {
		transfer := shardtest.Transfer(caller, 1, 1, 2, 5)
		pay := transfer.Request.(*call.Pay)
		pay.ID.Time = pay.ID.Time.Add(time.Hour)
		answer := c.Call(transfer)
		if p, ok := answer.(*domain.Problem); !ok || p.Reason != domain.IDAhead {
			t.Errorf("%v is answered %+v", caller, answer)
		}
	}
}

func TestASuspendedMembersTerminalsCannotKillItsLostPayments(t *testing.T) {
	c, till := shardtest.New(t, 1), domain.Terminal(1, 2)
	c.Open(1, shardtest.Euros(1, 100))
	c.Open(2, shardtest.Euros(2, 0))
	disks := c.Rows()
	shard.RestoreHistory(disks[0], disks[0], shard.Restoration{First: 1})
	c = shardtest.Load(t, disks)
	c.Call(call.Call{Caller: shardtest.Operator, Request: &call.Activate{Generation: 1}})
	suspension := &call.SetConfinement{Terminal: domain.Terminal(1, 0), Restrictions: domain.Restrictions{Suspended: true}}
	c.Call(call.Call{Caller: shardtest.Operator, Request: suspension})
	c.Call(call.Call{Caller: till, Request: &call.Cancel{ID: shardtest.Transfer(till, 1, 1, 2, 5).Request.(*call.Pay).ID}})
	c.Call(shardtest.Transfer(till, 2, 1, 2, 5))
	c.Call(call.Call{Caller: shardtest.Operator, Request: &call.SetConfinement{Terminal: suspension.Terminal, Replaces: 1}})
	for n := range uint64(2) {
		answer := c.Call(shardtest.Transfer(till, 1+n, 1, 2, 5))
		if p, ok := answer.(*domain.Payment); !ok || p.State != domain.Committed {
			t.Errorf("once the member is resumed, its payment %d is answered %+v", 1+n, answer)
		}
	}
}
