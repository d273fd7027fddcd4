package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// losing has a shard lose, with most of its disks, whatever is done in between. It leaves the shard's servers off.
func (s *story) losing(shard domain.ShardID, between func()) {
	old, end := map[*server]image{}, s.leaderOf(shard).node().Replica.Store.Log.End().Index
	for _, server := range s.replicasOf(shard) {
		old[server] = server.disk.image()
	}
	between()
	s.runFor(time.Second)
	s.unchecked = true
	for _, server := range s.replicasOf(shard) {
		server.powerOff()
		server.swapDisk(old[server])
	}
	s.loseEntriesAfter(shard, end)
}

func TestACursorIsRefusedIfAnAcceptedLossGaveUpItsPostings(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	cursor := func() uint64 {
		return s.once(s.operator, s.servers[0], &call.Feed{Limit: domain.MaxPage}).(*domain.Postings).Cursor
	}
	pay := func() {
		s.expect("committed", s.once(s.alice, s.servers[0], s.transfer(s.alice, s.account(0, 1), s.account(0, 2))))
	}
	kept, lost := cursor(), uint64(0)
	s.losing(0, func() {
		pay()
		lost = cursor()
	})
	s.acceptLossAt(0)
	s.runFor(time.Second)
	pay()
	pay()

	for range 2 { // an election is no further loss
		leader, followers := s.cast(0)
		read := func(cursor uint64) call.Answer { // the oracle knows no cursors of another life
			return leader.node().Shard.Read(call.Call{Caller: s.operator.id, Request: &call.Feed{Cursor: cursor}}).Answer
		}
		if problem, ok := read(lost).(*domain.Problem); !ok || problem.Reason != domain.Lost {
			t.Errorf("a cursor from after the lost payment got %s", describe(read(lost)))
		}
		s.expect("done", read(kept))
		if lives := leader.node().Shard.Catalogue.Lives; len(lives) != 1 {
			t.Errorf("its lives are %v", lives)
		}
		s.handTo(leader, followers[0])
	}
}

// Otherwise the credit would need no prepare, and would stop every replica that applied it.
func TestAnAccountThatAnAcceptedLossForgotIsNotTakenForKnown(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	account := domain.AccountID(1 << 30)
	for s.topology.ShardOfAccount(account) != 1 {
		account++
	}
	settings := s.leaderOf(1).node().Shard.Ledger.Account(s.account(1, 1)).AccountSettings
	s.losing(1, func() {
		s.expect("done", s.once(s.operator, s.servers[0], &call.OpenAccounts{OnShard: call.OnShard{To: 1}, Runs: []domain.AccountRun{{First: account, Count: 1, AccountSettings: settings}}}))
		s.leaderOf(1).node().Mesh.Send(s.leaderOf(0).id, &peer.AccountFound{AccountLookup: peer.AccountLookup{Account: account, Currency: settings.Currency}})
	})
	s.acceptLossAt(1)
	s.runFor(time.Second)
	s.expect("aborted", s.once(s.alice, s.servers[0], s.transfer(s.alice, s.account(0, 1), account)))
}

func TestAnAcceptedLossForgetsNoRevocationOrConfinement(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	s.losing(0, func() {
		for shard := range domain.ShardID(2) {
			on := call.OnShard{To: shard}
			s.expect("done", s.once(s.operator, s.servers[0], &call.Revoke{OnShard: on, Terminal: s.bob.id}))
			s.expect("done", s.once(s.operator, s.servers[0], &call.SetConfinement{OnShard: on, Terminal: s.carol.id, Restrictions: domain.Restrictions{Suspended: true}}))
		}
	})
	heal := s.network.isolate(s.replicasOf(1)...)
	s.acceptLossAt(0)
	s.runFor(time.Second)
	read := &call.GetAccount{OnAccount: call.OnAccount{Account: s.account(0, 1)}}
	s.expect("unknown", s.once(s.alice, s.servers[0], read))
	leader, followers := s.cast(0)
	s.handTo(leader, followers[0])
	s.runFor(time.Second)
	s.expect("unknown", s.once(s.alice, s.servers[0], read))

	heal()
	s.runFor(3 * time.Second)
	s.expect("done", s.once(s.alice, s.servers[0], read))
	for _, server := range s.replicasOf(0) {
		if state := server.node().Shard; !state.IsRevoked(s.bob.id) || !state.Confinements.Suspended(s.carol.id) {
			t.Errorf("server %d has forgotten the revocation or the suspension", server.id)
		}
	}
}

func TestTwoShardsThatAcceptLossesDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	s.losing(0, func() {})
	s.losing(1, func() {})
	s.acceptLossAt(0)
	s.acceptLossAt(1)
	s.runFor(3 * time.Second)
	s.expect("committed", s.clear(s.servers[0]))
}

// The credit needed no prepare, and is decided while the account's shard is down. No link had a part in the loss.
func TestACreditToALostAccountWaitsUntilItIsOpenedAgain(t *testing.T) {
	t.Parallel()
	for _, accepted := range []bool{true, false} {
		s := newStory(t, calm(2, 3))
		account := domain.AccountID(1 << 30)
		for s.topology.ShardOfAccount(account) != 1 {
			account++
		}
		settings := s.leaderOf(1).node().Shard.Ledger.Account(s.account(1, 1)).AccountSettings
		open := &call.OpenAccounts{OnShard: call.OnShard{To: 1}, Runs: []domain.AccountRun{{First: account, Count: 1, AccountSettings: settings}}}
		s.losing(1, func() {
			s.expect("done", s.once(s.operator, s.servers[0], open))
			s.leaderOf(1).node().Mesh.Send(s.leaderOf(0).id, &peer.AccountFound{AccountLookup: peer.AccountLookup{Account: account, Currency: settings.Currency}})
		})
		pay := s.transfer(s.alice, s.account(0, 1), account)
		s.alice.send(s.leaderOf(0), pay, ignore)
		s.runFor(100 * time.Millisecond)
		if accepted {
			s.acceptLossAt(1)
		} else {
			for _, server := range s.replicasOf(1) {
				server.start()
			}
		}
		s.runFor(5 * time.Second)
		if s.failure != nil {
			return
		}
		if !s.says(s.leaderOf(1), "open the account again") {
			t.Fatal("the shard does not say what its link waits for")
		}

		s.expect("done", s.once(s.operator, s.servers[0], open))
		s.runFor(2 * time.Second)
		s.expect("committed", s.once(s.alice, s.servers[0], &call.Status{ID: pay.ID}))
		if got, want := s.leaderOf(1).node().Shard.Ledger.Account(account).Balance, domain.SumOf(settings.Opening+pay.Terms.Legs[1].Amount); got != want {
			t.Errorf("the account has %v, and not %v", got, want)
		}
		if s.says(s.leaderOf(1), "open the account again") {
			t.Error("the shard still says that its link waits")
		}
	}
}

// The true disks would undo what it confirmed.
func TestAShardThatKnowsItIsOldConfirmsNoOperatorsAct(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	stale := s.putBack(0)
	for _, server := range s.replicasOf(0) {
		server.start()
	}
	s.runFor(5 * time.Second)
	for _, request := range []call.Request{
		&call.Revoke{Terminal: s.bob.id},
		&call.SetConfinement{Terminal: s.carol.id, Restrictions: domain.Restrictions{Suspended: true}},
		stale,
	} {
		s.expect("unknown", s.once(s.operator, s.servers[0], request))
	}
	for _, request := range []call.Request{&call.Survey{}, &call.ListActs{}, &call.LastCut{}} {
		s.expect("done", s.once(s.operator, s.servers[0], request))
	}
}

// Only the account's shard knows whose money a delegate's debit is, so the coordinator cannot refuse it.
func TestAShardTakesNoLinkMessageWhileItRecalls(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	s.losing(0, func() {})
	healIn := s.network.partitionOneWay(s.replicasOf(1), s.replicasOf(0))
	s.acceptLossAt(0)
	s.runFor(time.Second) // shard 1 learns who leads, and its answers are lost
	healOut := s.network.partitionOneWay(s.replicasOf(0), s.replicasOf(1))
	s.runFor(4 * time.Second) // and forgotten, so no relay brings them
	healIn()
	applied := func() uint64 { return s.leaderOf(0).node().Shard.Ends.Applied(1) }
	before := applied()
	pay := s.transfer(s.alice, s.account(1, 1), s.account(0, 1))
	s.alice.send(s.leaderOf(1), pay, ignore)
	s.throughout(time.Second, "it takes nothing", func() bool { return applied() == before })
	if s.leaderOf(1).node().Shard.Ends.Last(0) == before {
		t.Fatal("nothing was sent")
	}
	healOut()
	s.within(3*time.Second, "it takes what was sent", func() bool { return applied() > before })
}

// Shard 0 forgets that a lease ended and that it prepared the debit which waited, and shard 1 has committed on its word.
func TestACommitWaitsUntilAForgottenDebitIsPreparedAgain(t *testing.T) {
	t.Parallel()
	for _, endsInRecall := range []bool{false, true} {
		s := newStory(t, calm(2, 3))
		from := s.account(0, 1)
		lock := on(domain.Resource{Account: from})
		balance := func() domain.Sum { return s.leaderOf(0).node().Shard.Ledger.Account(from).Balance }
		before := balance()
		s.expect("lease", s.once(s.alice, s.leaderOf(0), &call.Acquire{OnResource: lock, Ticket: 1, TTL: 30 * time.Second}))
		pay := s.transfer(s.alice, from, s.account(1, 1))
		pay.ID.Anchor = s.account(1, 1)
		pay.Terms.VoteTimeout = time.Minute
		s.alice.send(s.leaderOf(1), pay, ignore)
		s.runFor(time.Second)
		var heal func()
		s.losing(0, func() {
			heal = s.network.partitionOneWay(s.replicasOf(1), s.replicasOf(0)) // so the commit stays in its outbox
			s.expect("done", s.once(s.alice, s.leaderOf(0), &call.Release{OnResource: lock, Ticket: 1}))
		})
		if p := s.leaderOf(1).node().Shard.Coordinator.Find(pay.ID); p == nil || p.State != domain.Committed {
			t.Fatalf("the payment is %+v", p)
		}
		s.acceptLossAt(0)
		if endsInRecall {
			s.runFor(40 * time.Second)
			heal()
		} else {
			heal()
			for range 2 { // no leader may log the commit
				s.runFor(3 * time.Second)
				if s.failure != nil {
					return
				}
				leader, followers := s.cast(0)
				s.handTo(leader, followers[0])
			}
			s.runFor(40 * time.Second)
		}
		s.runFor(5 * time.Second)
		if s.failure != nil {
			return
		}
		if got, want := balance(), before.Plus(domain.SumOf(pay.Terms.Legs[0].Amount)); got != want || s.says(s.leaderOf(0), "is stopped") {
			t.Errorf("the payer has %v, and not %v, or the link is stopped (the lease ended in the recall: %t)", got, want, endsInRecall)
		}
	}
}

// Shard 1's yes answers a Prepare that shard 0 has forgotten, and its number will be given to another.
func TestAShardTakesNoAnswerToAMessageThatItHasForgotten(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	applied := s.leaderOf(0).node().Shard.Ends.Applied(1)
	var heal func()
	s.losing(0, func() {
		pay := s.transfer(s.alice, s.account(1, 1), s.account(0, 1))
		pay.ID.Anchor = s.account(0, 1)
		heal = s.network.partitionOneWay(s.replicasOf(1), s.replicasOf(0))
		s.alice.send(s.leaderOf(0), pay, ignore)
	})
	if s.leaderOf(1).node().Shard.Ends.Last(0) == applied {
		t.Fatal("nothing was sent")
	}
	heal()
	s.acceptLossAt(0)
	for range 2 {
		s.runFor(3 * time.Second)
		leader, followers := s.cast(0)
		s.handTo(leader, followers[0])
	}
	s.throughout(3*time.Second, "it takes nothing", func() bool { return s.leaderOf(0).node().Shard.Ends.Applied(1) == applied })
}

// No link has a part in the loss, since every shard forgets the same close.
func TestAPeriodThatAnAcceptedLossOpensAgainIsMarked(t *testing.T) {
	t.Parallel()
	for shards := 1; shards <= 2; shards++ {
		s := newStory(t, calm(shards, 3))
		settle := func(period domain.Period) (marked bool) {
			s.expect("done", s.once(s.operator, s.servers[0], &call.ClosePeriod{Period: period}))
			return s.leaderOf(0).node().Shard.Ledger.Settlement(period, 0, 0).Restored
		}
		s.losing(0, func() {
			if shards == 1 {
				settle(1)
			} else {
				s.losing(1, func() { settle(1) })
			}
		})
		for shard := range domain.ShardID(shards) {
			s.acceptLossAt(shard)
		}
		s.runFor(3 * time.Second)
		if again, next := settle(1), settle(2); !again || next {
			t.Errorf("with %d shards, the period that is settled again is marked: %t, and the next: %t", shards, again, next)
		}
	}
}
