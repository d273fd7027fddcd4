package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// A closingStory is about an account of shard 0 that is closing, and has just what one payment takes.
type closingStory struct {
	*story
	id domain.AccountID
}

func newClosingStory(t *testing.T) *closingStory {
	s := &closingStory{story: newStory(t, calm(2, 3)), id: 1 << 30}
	s.unchecked = true // the oracle does not know the account
	for s.topology.ShardOfAccount(s.id) != 0 {
		s.id++
	}
	settings := s.leaderOf(0).node().Shard.Ledger.Account(s.account(0, 1)).AccountSettings
	settings.Owner = s.alice.id.Member()
	settings.Floor = 0
	settings.Opening = 1
	s.expect("done", s.once(s.operator, s.servers[0], &call.OpenAccounts{Runs: []domain.AccountRun{{First: s.id, Count: 1, AccountSettings: settings}}}))
	s.expect("done", s.setClosing(true))
	s.runFor(time.Second)
	return s
}

func (s *closingStory) state() *domain.Account {
	return s.leaderOf(0).node().Shard.Ledger.Account(s.id)
}

func (s *closingStory) setClosing(closing bool) call.Answer {
	return s.once(s.operator, s.servers[0], &call.SetControls{OnAccount: call.OnAccount{Account: s.id}, Replaces: s.state().ControlsVersion, Controls: domain.Controls{Closing: closing}})
}

func (s *closingStory) empty() {
	pay := s.transfer(s.alice, s.id, s.account(0, 1))
	pay.Terms.Legs[0].Amount = -1
	pay.Terms.Legs[1].Amount = 1
	s.expect("committed", s.once(s.alice, s.servers[0], pay))
}

// A reopening sends no link message, so no link shows that it was lost.
func TestAClosedAccountGetsNoMoneyAfterALossForgotItsReopening(t *testing.T) {
	t.Parallel()
	s := newClosingStory(t)
	pay := s.transfer(s.alice, s.account(1, 1), s.id)
	pay.ID.Anchor = s.account(1, 1)
	pay.Terms.VoteTimeout = time.Minute
	yes := needing(pay, s.bob)
	s.losing(0, func() {
		s.expect("done", s.setClosing(false))
		s.leaderOf(0).node().Mesh.Send(s.leaderOf(1).id, &peer.AccountFound{AccountLookup: peer.AccountLookup{Account: s.id, Currency: s.state().Currency}, Closings: 1})
		s.runFor(time.Second)
		s.alice.send(s.leaderOf(1), pay, ignore)
	})
	s.acceptLossAt(0)
	s.runFor(3 * time.Second)
	s.empty()
	if !s.state().Closed {
		t.Fatalf("it is not closed: %+v", s.state())
	}
	s.once(s.bob, s.leaderOf(1), yes)
	s.runFor(time.Second)
	if !s.state().Closed {
		t.Errorf("it is no longer closed: %+v", s.state())
	}
}

// With its link stopped, the other shard never says that it has no credit for the account.
func TestAClosingStaysInForceWhileItIsRepeatedAfterALoss(t *testing.T) {
	t.Parallel()
	s := newClosingStory(t)
	s.putBack(0)
	s.acceptLossAt(0)
	s.runFor(5 * time.Second)
	for range 2 {
		s.expectReason(domain.AccountClosed, s.once(s.alice, s.servers[0], s.transfer(s.alice, s.account(0, 1), s.id)))
		s.expect("done", s.once(s.operator, s.servers[0], &call.GetAccount{OnAccount: call.OnAccount{Account: s.id}}))
		s.expect("done", s.once(s.operator, s.servers[0], &call.SetControls{OnAccount: call.OnAccount{Account: s.id}, Replaces: s.state().ControlsVersion, Controls: domain.Controls{Closing: true}}))
	}
	s.empty()
	if s.state().Closed {
		t.Error("it is closed, though a credit may wait on the link")
	}
}
