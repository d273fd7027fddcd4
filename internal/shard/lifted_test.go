package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func suspension(by domain.TerminalID, number uint32, suspended bool, replaces uint64) call.Call {
	return call.Call{Caller: by, Request: &call.SetConfinement{Terminal: domain.Terminal(1, number), Restrictions: domain.Restrictions{Suspended: suspended}, Replaces: replaces}}
}

func TestAConfinementTakesRoomOnlyWhileItCanRestrict(t *testing.T) {
	c, office := shardtest.New(t, 1), domain.Terminal(1, 1)
	limits := domain.DefaultLimits().Shard
	limits.Confinements = 2 // so a member's share is one
	c.SetLimits(limits)
	expect := func(wanted bool, k call.Call) {
		t.Helper()
		answer := c.Call(k)
		if _, refused := answer.(*domain.Problem); refused == wanted {
			t.Fatalf("%+v is answered %v", k.Request, answer)
		}
	}
	expect(true, suspension(office, 2, true, 0))
	expect(false, suspension(office, 3, true, 0))
	expect(true, suspension(office, 2, false, 1))
	expect(true, suspension(office, 3, true, 0))
	expect(false, suspension(office, 2, true, 2))
	expect(true, call.Call{Caller: shardtest.Operator, Request: &call.Revoke{Terminal: domain.Terminal(1, 3)}})
	expect(true, suspension(office, 2, true, 2))
}

func TestLiftedConfinementsAreForgottenAndStillRefuseLateCalls(t *testing.T) {
	const lifted = 3000
	c, office := shardtest.New(t, 1), domain.Terminal(1, 1)
	late := suspension(office, 2, true, 40)
	c.Call(late)
	c.Call(suspension(office, 2, false, 41))
	for first := uint32(0); first < lifted; first += 100 {
		var entry shard.Entry
		for n := range uint32(100) {
			entry.Calls = append(entry.Calls, suspension(office, 10+first+n, false, uint64(first)))
		}
		c.Apply(0, entry)
	}
	if kept := len(c.Shard(0).Confinements); kept > lifted/2 || c.Shard(0).Confinements[domain.Terminal(1, 2)] != nil {
		t.Errorf("%d lifted confinements are kept", kept)
	}
	if problem, refused := c.Call(late).(*domain.Problem); !refused || problem.Reason != domain.VersionConflict {
		t.Error("a late call confined a terminal whose confinement had been lifted")
	}
	read := c.Call(call.Call{Caller: office, Request: &call.GetConfinement{Terminal: domain.Terminal(1, 2)}}).(*domain.Confinement)
	if problem, refused := c.Call(suspension(office, 2, true, read.Version)).(*domain.Problem); refused {
		t.Error("a call that names the version that it read:", problem)
	}
}
