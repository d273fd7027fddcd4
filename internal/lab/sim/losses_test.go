package sim

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// The first release let an operator accept a shard's loss. Such a shard goes on, whatever its links show, and this release opens its disks.

// worldAfterALoss starts two shards on rows of version 1. The first has accepted a loss, and may have recalled its settings since.
func worldAfterALoss(t *testing.T, recalled bool) *world {
	w := emptyWorld(t, calm(2, 3))
	for _, truth := range w.oracle.truths {
		left := rows.Memory{}
		old := shard.Load(truth.Self, w.topology, left)
		old.Apply(&shard.Entry{Version: version.First, Limits: &w.limits})
		if truth.Self == 0 {
			old.Apply(&shard.Entry{Version: version.First, Term: domain.TermLeap, RecalledAll: recalled})
		}
		old.Checkpoint(left)
		for _, server := range w.replicasOf(truth.Self) {
			server.formatWith(left)
			server.start()
		}
		truth.beginWith(maps.Clone(left))
	}
	return w
}

func storyAfterALoss(t *testing.T) *story { return storyOf(t, newLoad(worldAfterALoss(t, true))) }

// withAndWithoutAnAcceptedLoss tells a story in which shard 0 loses data.
func withAndWithoutAnAcceptedLoss(t *testing.T, tell func(*testing.T, *story)) {
	t.Parallel()
	t.Run("accepted", func(t *testing.T) { tell(t, storyAfterALoss(t)) })
	t.Run("not accepted", func(t *testing.T) { tell(t, newStory(t, calm(2, 3))) })
}

// storyOfAStoppedLink has shard 0 go on without payments that shard 1 has. It returns a read of an account that they changed.
func storyOfAStoppedLink(t *testing.T) (*story, *call.GetAccount) {
	s := storyAfterALoss(t)
	stale := s.putBack(0)
	s.startShard(0)
	s.runFor(5 * time.Second)
	if !s.says(s.leaderOf(0), stopped) {
		t.Fatal("the link does not show the loss")
	}
	return s, stale
}

func TestAShardThatAcceptedALossAnswersThoughALinkShowsIt(t *testing.T) {
	t.Parallel()
	s, stale := storyOfAStoppedLink(t)
	s.runFor(5 * time.Second)
	s.expect("done", s.once(s.alice, s.servers[0], stale))
}

// It may lack revocations, and nothing recalls them any more.
func TestAShardThatWasLeftRecallingAnswersNoMember(t *testing.T) {
	t.Parallel()
	w := worldAfterALoss(t, false)
	s, member := storyOf(t, &load{world: w, payers: make([]*terminal, 3)}), w.addTerminal(domain.Terminal(1, 1))
	account := domain.AccountID(1)
	for w.topology.ShardOfAccount(account) != 0 {
		account++
	}
	s.expect("unknown", s.once(member, s.servers[0], &call.GetAccount{OnAccount: call.OnAccount{Account: account}}))
	if !s.says(s.leaderOf(0), "has lost confirmed data") {
		t.Error("it does not say why")
	}
}

func TestNeitherEndOfAStoppedLinkTakesAPaymentThatNeedsIt(t *testing.T) {
	t.Parallel()
	s, _ := storyOfAStoppedLink(t)
	for from := range 2 {
		door := s.leaderOf(domain.ShardID(from))
		s.expect("refused", s.once(s.alice, door, s.transfer(s.alice, s.account(from, 1), s.account(1-from, 1))))
		s.expect("committed", s.once(s.alice, door, s.transfer(s.alice, s.account(from, 1), s.account(from, 2))))
	}
}

func TestNeitherEndOfAStoppedLinkBeginsAClosingOrClosesAPeriod(t *testing.T) {
	t.Parallel()
	s, _ := storyOfAStoppedLink(t)
	for id := range domain.ShardID(2) {
		account := call.OnAccount{Account: s.account(int(id), 1)}
		s.expect("refused", s.once(s.operator, s.servers[0], &call.SetControls{OnAccount: account, Controls: domain.Controls{Closing: true}}))
		s.expect("refused", s.once(s.operator, s.servers[0], &call.ClosePeriod{OnShard: call.OnShard{To: id}, Period: 1}))
		if l := s.leaderOf(id).node().Shard.Ledger; l.OpenPeriod() != 1 || l.Account(account.Account).Closing {
			t.Fatalf("shard %d has begun one", id)
		}
		s.expect("done", s.once(s.operator, s.servers[0], &call.SetControls{OnAccount: account, Controls: domain.Controls{Frozen: true}}))
	}
}

func TestACloseThatAShardHasForgottenIsRepeatedThoughItsLinkIsStopped(t *testing.T) {
	t.Parallel()
	s := storyAfterALoss(t)
	s.losing(0, func() { s.expect("done", s.once(s.operator, s.servers[0], &call.ClosePeriod{Period: 1})) })
	s.startShard(0)
	s.runFor(5 * time.Second)
	if !s.says(s.leaderOf(0), stopped) {
		t.Fatal("the link has not stopped")
	}
	s.once(s.operator, s.servers[0], &call.ClosePeriod{Period: 1})
	if open := s.leaderOf(0).node().Shard.Ledger.OpenPeriod(); open != 2 {
		t.Errorf("period %d is open on the shard that forgot, and 2 on the other, so no settlement can be read", open)
	}
}

// The credit needs no prepare, since its coordinator was told of the account. No link had a part in the loss.
func TestACreditToALostAccountWaitsUntilItIsOpenedAgain(t *testing.T) {
	withAndWithoutAnAcceptedLoss(t, func(t *testing.T, s *story) {
		const waits = "open the account again"
		account := domain.AccountID(1 << 30)
		for s.topology.ShardOfAccount(account) != 0 {
			account++
		}
		settings := s.leaderOf(0).node().Shard.Ledger.Account(s.account(0, 1)).AccountSettings
		open := &call.OpenAccounts{Runs: []domain.AccountRun{{First: account, Count: 1, AccountSettings: settings}}}
		s.losing(0, func() { s.expect("done", s.once(s.operator, s.servers[0], open)) })
		s.startShard(0)
		s.runFor(5 * time.Second)
		// The coordinator's leader has restarted since, so it hears this as a late message.
		s.leaderOf(0).node().Port.SendToReplica(s.leaderOf(1).replica, &peer.AccountFound{AccountLookup: peer.AccountLookup{Account: account, Currency: settings.Currency}})
		s.runFor(time.Second)
		pay := s.transfer(s.alice, s.account(1, 1), account)
		s.alice.send(s.leaderOf(1), pay, ignore)
		s.runFor(5 * time.Second)
		if s.failure != nil {
			return
		}
		if !s.says(s.leaderOf(0), waits) {
			t.Fatal("the shard does not say what its link waits for")
		}

		s.expect("done", s.once(s.operator, s.servers[0], open))
		s.runFor(2 * time.Second)
		s.expect("committed", s.once(s.alice, s.servers[0], &call.Status{ID: pay.ID}))
		if got, want := s.leaderOf(0).node().Shard.Ledger.Account(account).Balance, domain.SumOf(settings.Opening+pay.Terms.Legs[1].Amount); got != want {
			t.Errorf("the account has %v, and not %v", got, want)
		}
		if s.says(s.leaderOf(0), waits) {
			t.Error("the shard still says that its link waits")
		}
	})
}

// Shard 1's yes answers a Prepare that shard 0 has forgotten, and its number will be given to another.
func TestAShardTakesNoAnswerToAMessageThatItHasForgotten(t *testing.T) {
	withAndWithoutAnAcceptedLoss(t, func(t *testing.T, s *story) {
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
		s.startShard(0)
		for range 2 {
			s.runFor(3 * time.Second)
			leader, followers := s.cast(0)
			s.handTo(leader, followers[0])
		}
		s.throughout(3*time.Second, "it takes nothing", func() bool { return s.leaderOf(0).node().Shard.Ends.Applied(1) == applied })
	})
}

// Shard 0 forgets that a lease ended and that it prepared the debit which waited, and shard 1 has committed on its word.
// When the lease runs out again, it sends the same message, and the link's ends agree again.
func TestACommitWaitsUntilAForgottenDebitIsPreparedAgain(t *testing.T) {
	t.Parallel()
	s := storyAfterALoss(t)
	s.runFor(s.limits.MaxLease) // for the leases from before the accepted loss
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
	heal()
	s.startShard(0)
	for range 2 { // no leader may log the commit
		s.runFor(3 * time.Second)
		if s.failure != nil {
			return
		}
		leader, followers := s.cast(0)
		s.handTo(leader, followers[0])
	}
	s.runFor(45 * time.Second)
	if got, want := balance(), before.Plus(domain.SumOf(pay.Terms.Legs[0].Amount)); got != want || s.says(s.leaderOf(0), stopped) {
		t.Errorf("the payer has %v, and not %v, or the link is stopped", got, want)
	}
}

// An export of a folder goes by its files' names, so a replica that keeps segments when it loses its rows must keep only its shard's.
func TestSegmentsOfAnotherHistoryAreSetAside(t *testing.T) {
	t.Parallel()
	lost := newSaga(t, 10).servers[0].disk.image()
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("it restarts=", restarts), func(t *testing.T) {
			s := newSaga(t, 60)
			leader, followers := s.cast(0)
			back, inherited := followers[0], image{}
			for _, path := range lost.matching("history/*.seg") {
				inherited[path] = lost[path]
			}
			show := hide(s.firstSegment(), leader, followers[1])
			s.restartOn(back, inherited)
			s.runFor(time.Second)
			if restarts {
				back.powerOff()
				back.start()
			}
			show()
			s.awaitReady(back)
			s.runFor(10 * time.Second)
			files := back.disk.image()
			for _, path := range files.matching("history/*.seg") {
				if inherited[path] != nil {
					t.Errorf("it has %s, which its chain does not name", path)
				}
			}
			if _, unchecked := files[dataDir+"/history/"+history.UncheckedFile]; unchecked {
				t.Error("its folder is still marked as unchecked")
			}
			if aside := len(files.matching("*/history/*.seg")); aside < 3 {
				t.Errorf("only %d segments were set aside", aside)
			}
			s.mustHaveHistory(back)
		})
	}
}
