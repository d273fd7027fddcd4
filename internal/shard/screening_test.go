package shard_test

import (
	"math/rand/v2"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// TestOnceAScreeningIsShownOnlyWhatWasIncomingArrives delivers messages in any order, while shards split and voters take their time.
func TestOnceAScreeningIsShownOnlyWhatWasIncomingArrives(t *testing.T) {
	t.Parallel()
	const payee, payers = 1, 8
	till, voter, bank, stopped := domain.Terminal(1, 1), domain.Terminal(3, 1), domain.Terminal(2, 1), 0
	for seed := range uint64(60) {
		c, random := shardtest.New(t, 2), rand.New(rand.NewPCG(seed, 0))
		c.KnowsAccounts = true
		c.Open(payee, shardtest.Euros(2, 0))
		for id := range domain.AccountID(payers) {
			c.Open(2+id, shardtest.Euros(1, 1000))
		}
		c.Applied = func(s *shard.Shard) {
			for _, p := range s.Coordinator.Decided {
				if p.Reason == domain.RequirementUnmet {
					stopped++
				}
			}
		}
		anyShard := func() domain.ShardID { return domain.ShardID(random.IntN(c.Topology.Shards())) }
		var waiting []*domain.Payment
		var most *domain.Sum
		screenAt, splitAt := uint64(10+random.IntN(30)), uint64(random.IntN(60))
		for step := range uint64(150) {
			switch link := (shardtest.Link{From: anyShard(), To: anyShard()}); {
			case step == screenAt:
				c.Call(call.Call{Caller: bank, Request: &call.SetScreening{OnAccount: call.OnAccount{Account: payee}, Screened: true}})
			case step == splitAt:
				c.Split()
			case random.IntN(4) == 0:
				waiting = append(waiting, c.Call(shardtest.Transfer(till, step, domain.AccountID(2+random.IntN(payers)), payee, 1, voter)).(*domain.Payment))
			case random.IntN(4) == 0 && len(waiting) > 0:
				c.Call(call.Call{Caller: voter, Request: &call.Vote{ID: waiting[0].ID, Digest: waiting[0].Digest, Yes: true}})
				waiting = waiting[1:]
			case link.From != link.To:
				c.Deliver(link)
			}
			ledger := c.Shard(c.Topology.ShardOfAccount(payee)).Ledger
			a := ledger.Account(payee)
			if most == nil && a.Screened && ledger.Awaited(payee) == 0 {
				most = new(a.Balance.Plus(a.Incoming))
			}
			if most != nil && most.Less(a.Balance) {
				t.Fatalf("seed %d: the account had at most %v to come, and has %v without its owner's vote", seed, most, a.Balance)
			}
		}
	}
	if stopped == 0 {
		t.Error("no payment was stopped")
	}
}

func TestBeforeVersion4ThereIsNoScreeningAndANoLosesOnlyItsCode(t *testing.T) {
	s := storyOfVersion(t, version.Third)
	s.play("screen 2.1 b1 => not_permitted", "pay 1.1 p legs=(a1:-1,b1:1) voters=2.1", "vote 2.1 p no code=AC04 => declined")
	if p := s.Shard(0).Coordinator.Find(s.payments["p"]); p.DeclineCode != (domain.DeclineCode{}) {
		t.Errorf("the outcome is %+v", p.Outcome)
	}
}
