package shard_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestRecalledSettingsUndoNothingLater(t *testing.T) {
	topology, disk, till, stolen := domain.NewTopology([]domain.ShardID{0, 1}), rows.Memory{}, domain.Terminal(1, 1), domain.Terminal(9, 1)
	s := shard.Load(0, topology, disk)
	s.Apply(&shard.Entry{Calls: []call.Call{
		{Caller: shardtest.Operator, Request: &call.SetConfinement{Terminal: till, Restrictions: domain.Restrictions{Suspended: true}, Replaces: 1}}}})
	page := shard.Settings{
		Budgets:      []domain.Override{{Scope: 1, Budget: domain.Budget{KeptBytes: 7}, Version: 1}},
		Revoked:      []domain.TerminalID{stolen},
		Confinements: []domain.Confinement{{Terminal: till, Restrictions: domain.Restrictions{ReceiveOnly: true}, Version: 1}},
		Inviters:     []domain.Inviters{{Terminal: till, Members: []domain.MemberID{2}, Version: 1}},
	}
	s.Apply(&shard.Entry{Recalled: []shard.Settings{page}})
	s.Checkpoint(disk)
	s = shard.Load(0, topology, disk)
	if !slices.Equal(s.Revoked(), page.Revoked) || !reflect.DeepEqual(s.Inviters(till), &page.Inviters[0]) || s.Budgets.Get(1).Budget.KeptBytes != 7 || !s.Confinements.Suspended(till) {
		t.Errorf("it has %v, %+v, %+v and %+v", s.Revoked(), s.Inviters(till), s.Budgets.Get(1), s.Confinements[till])
	}
}

func TestALeapOfTermsAcceptsALossOnlyInVersion1(t *testing.T) {
	for _, v := range []version.Number{version.First, version.Second} {
		s := shard.Load(0, domain.NewTopology([]domain.ShardID{0, 1}), rows.Memory{})
		s.Apply(&shard.Entry{Version: v, NewLeader: true, Term: domain.TermLeap})
		if accepted := s.Catalogue.Lives.Current().FollowsLoss(); accepted != (v == version.First) || accepted != s.Recalls(domain.TermLeap) {
			t.Errorf("version %v: accepted is %v, and the catalogue has %+v", v, accepted, s.Catalogue.Losses)
		}
	}
}

// The lease runs out before the shard has heard again that the debit's member was suspended.
func TestADebitThatWaitedForALeaseIsNotMadeWhileItsShardRecalls(t *testing.T) {
	suspension := domain.Confinement{Terminal: domain.Terminal(1, 0), Restrictions: domain.Restrictions{Suspended: true}, Version: 1}
	t.Run("suspended", func(t *testing.T) {
		recallWithABlockedDebit(t, shard.Settings{Confinements: []domain.Confinement{suspension}}, 100)
	})
	t.Run("allowed", func(t *testing.T) { recallWithABlockedDebit(t, shard.Settings{}, 99) })
}

func recallWithABlockedDebit(t *testing.T, recalled shard.Settings, left int64) {
	c, till := shardtest.NewAt(t, 2, version.First), domain.Terminal(1, 1)
	from, to := c.Account(0, 1), c.Account(0, 2)
	c.Open(from, shardtest.Euros(1, 100))
	c.Open(to, shardtest.Euros(1, 0))
	c.Call(call.Call{Caller: domain.Terminal(1, 2), Request: &call.Acquire{OnResource: call.OnResource{Resource: domain.Resource{Account: from}}, Ticket: 1, Serial: 1, TTL: time.Second}})
	pay := shardtest.Transfer(till, 1, from, to, 1)
	c.Call(pay)
	if c.Shard(0).Participant.Blocked(from) != 1 {
		t.Fatal("the debit does not wait")
	}
	c.Apply(0, shard.Entry{Term: domain.TermLeap})
	c.Advance(2 * time.Second)
	if got := c.Shard(0).Ledger.Account(from); got.Available() != domain.SumOf(100) || c.Shard(0).Participant.Blocked(from) != 1 {
		t.Fatalf("the payer has %+v, or the debit no longer waits", got)
	}
	c.Apply(0, shard.Entry{Term: domain.TermLeap, Recalled: []shard.Settings{recalled}, RecalledAll: true})
	if got := c.Shard(0).Ledger.Account(from); got.Available() != domain.SumOf(left) || c.Shard(0).Participant.Open() != 0 {
		t.Errorf("after the recall the payer has %+v, or the payment is open", got)
	}
}
