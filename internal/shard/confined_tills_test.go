package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestAConfinedTillGivesUpNoHoldOfAnotherTerminal(t *testing.T) {
	for _, restriction := range []string{"receive-only", "accounts=b1", "limit=1000"} {
		t.Run(restriction, func(t *testing.T) {
			heldInEach(t, []string{"confine 2.1 2.2 " + restriction, "pay 2.1 room legs=(a1:-100:1.1,b1:100) within=1h", "vote 1.1 room yes",
				"pay 2.1 hall legs=(a1:-100:1.1,b1:100) within=1h", "vote 1.1 hall yes", "pay 2.1 bill legs=(a1:-100:1.1,b1:100) later", "vote 1.1 bill yes"},
				"cancel 2.2 room => refused confined", "vote 2.2 room no bare => refused confined", "cancel 2.2 bill => refused confined",
				"capture 2.2 room amount=99 => refused confined", "pay 2.2 cent legs=(a1:-1:1.1,b1:1) draws=room => refused confined",
				// It would be the proposer of the raise, and could void that.
				"pay 2.2 less legs=(a1:-1:1.1,b1:1) within=1h draws=room => refused confined",
				"capture 2.2 room amount=100 => committed", "pay 2.1 night legs=(a1:-30:1.1,b1:30) draws=hall => committed",
				"pay 2.2 rest legs=(a1:-70:1.1,b1:70) draws=hall => committed", "cancel 2.3 bill => cancelled", "account 2.1 b1 => balance=200")
		})
	}
}

func TestAConfinedTillDoesAsItLikesWithItsOwnHolds(t *testing.T) {
	storyOfVersion(t, version.This.Newest).play("confine 2.1 2.2 receive-only", "pay 2.2 room legs=(a1:-100:1.1,b1:100) within=1h", "vote 1.1 room yes",
		"pay 2.2 night legs=(a1:-30:1.1,b1:30) draws=room => committed", "pay 2.2 bar legs=(a1:-90:1.1,b1:90) within=1h draws=room", "vote 1.1 bar yes",
		"capture 2.2 bar amount=5 => committed", "pay 2.2 hall legs=(a1:-100:1.1,b1:100) within=1h", "vote 1.1 hall yes", "cancel 2.2 hall => cancelled")
}

func TestASuspensionKeepsTheBoundsThatItLeavesOut(t *testing.T) {
	c, till := shardtest.New(t, 1), domain.Terminal(1, 2)
	set := func(to domain.Restrictions, replaces uint64) (refused bool) {
		request := &call.SetConfinement{Terminal: till, Restrictions: to, Replaces: replaces, KeepsBounds: true}
		_, refused = c.Call(call.Call{Caller: domain.Terminal(1, 1), Request: request}).(*domain.Problem)
		return refused
	}
	want := domain.Restrictions{Accounts: []domain.AccountID{7}, Limit: 5, Currency: domain.CurrencyOf("EUR")}
	set(want, 0)
	want.Suspended = true
	for _, replaces := range []uint64{1, 1, 2} { // a retry, and then a second call
		if set(domain.Restrictions{Suspended: true}, replaces) || !c.Shard(0).Confinements[till].Equal(&want) {
			t.Fatalf("the suspension left %+v", c.Shard(0).Confinements[till])
		}
	}
	if !set(domain.Restrictions{}, 3) {
		t.Errorf("its end left %+v", c.Shard(0).Confinements[till])
	}
}

func TestAConfinementThatKeepsItsBoundsDropsNone(t *testing.T) {
	euros, one, two := domain.CurrencyOf("EUR"), []domain.AccountID{7}, []domain.AccountID{7, 8}
	for name, test := range map[string]struct {
		from, to domain.Restrictions
		refused  bool
	}{
		"its last account":    {domain.Restrictions{Accounts: one}, domain.Restrictions{}, true},
		"its accounts only":   {domain.Restrictions{Accounts: one, Limit: 5, Currency: euros}, domain.Restrictions{Limit: 5, Currency: euros}, true},
		"its limit":           {domain.Restrictions{Accounts: one, Limit: 5, DailyLimit: 9, Currency: euros}, domain.Restrictions{Accounts: one, DailyLimit: 9, Currency: euros}, true},
		"its daily limit":     {domain.Restrictions{Accounts: one, DailyLimit: 9, Currency: euros}, domain.Restrictions{Accounts: one}, true},
		"one account of two":  {domain.Restrictions{Accounts: two}, domain.Restrictions{Accounts: one}, false},
		"only its suspension": {domain.Restrictions{Suspended: true, Accounts: one}, domain.Restrictions{Accounts: one}, false},
	} {
		c, till := shardtest.New(t, 1), domain.Terminal(1, 2)
		set := func(to domain.Restrictions, replaces uint64, keeps bool) (refused bool) {
			request := &call.SetConfinement{Terminal: till, Restrictions: to, Replaces: replaces, KeepsBounds: keeps}
			_, refused = c.Call(call.Call{Caller: domain.Terminal(1, 1), Request: request}).(*domain.Problem)
			return refused
		}
		if set(test.from, 0, true) || set(test.to, 1, true) != test.refused {
			t.Errorf("taking away %s left %+v", name, c.Shard(0).Confinements[till])
		}
		if set(test.to, 1, false) || !c.Shard(0).Confinements[till].Equal(&test.to) {
			t.Errorf("lifting %s left %+v", name, c.Shard(0).Confinements[till])
		}
	}
}
