package shard_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestRecalledSettingsUndoNothingLater(t *testing.T) {
	topology, disk, till := domain.NewTopology([]domain.ShardID{0, 1}), rows.Memory{}, domain.Terminal(1, 1)
	s := shard.Load(0, topology, disk)
	pageOf := func(v domain.Revision, restrictions domain.Restrictions) shard.Settings {
		return shard.Settings{
			Budgets:      []domain.Override{{Scope: 1, Budget: domain.Budget{KeptBytes: int(v)}, Version: v}},
			Revoked:      []domain.TerminalID{domain.Terminal(9, uint32(v))},
			Confinements: []domain.Confinement{{Terminal: till, Restrictions: restrictions, Version: uint64(v)}},
			Inviters:     []domain.Inviters{{Terminal: till, Members: []domain.MemberID{domain.MemberID(v)}, Version: v}},
			Next:         domain.Terminal(9, uint32(v+1)),
		}
	}
	later, earlier := pageOf(2, domain.Restrictions{Suspended: true}), pageOf(1, domain.Restrictions{ReceiveOnly: true})
	for _, page := range []shard.Settings{later, earlier} {
		var logged shard.Entry
		if err := codec.Decode(codec.Append(nil, &shard.Entry{Version: version.First, Recalled: []shard.Settings{page}}), &logged); err != nil {
			t.Fatal(err)
		}
		s.Apply(&logged)
	}
	s.Checkpoint(disk)
	s = shard.Load(0, topology, disk)
	if !slices.Equal(s.Revoked(), slices.Concat(earlier.Revoked, later.Revoked)) || !reflect.DeepEqual(s.Inviters(till), &later.Inviters[0]) ||
		s.Budgets.Get(1).Budget.KeptBytes != 2 || !s.Confinements.Suspended(till) {
		t.Errorf("it has %v, %+v, %+v and %+v", s.Revoked(), s.Inviters(till), s.Budgets.Get(1), s.Confinements[till])
	}
}

// The numbers of the lost postings are given to others, and the open period may have been settled already.
func TestAnAcceptedLossRefusesLaterCursorsAndMarksTheOpenPeriod(t *testing.T) {
	c, till := shardtest.NewAt(t, 1, version.First), domain.Terminal(1, 1)
	from, to := c.Account(0, 1), c.Account(0, 2)
	c.Open(from, shardtest.Euros(1, 100))
	c.Open(to, shardtest.Euros(1, 0))
	c.Call(shardtest.Transfer(till, 1, from, to, 1))
	kept := c.Shard(0).Ledger.Recent().Count
	for _, term := range []uint64{domain.TermLeap, domain.TermLeap + 1} { // an election is no further loss
		c.Apply(0, shard.Entry{Term: term, NewLeader: true})
	}
	c.Call(shardtest.Transfer(till, 2, from, to, 1))
	for cursor, lost := range map[uint64]bool{kept: false, kept + 1: true} {
		answer := c.Shard(0).Read(call.Call{Caller: shardtest.Operator, Request: &call.Feed{Cursor: cursor}}).Answer
		if problem, refused := answer.(*domain.Problem); refused != lost || refused && problem.Reason != domain.Lost {
			t.Errorf("%d postings were kept, and cursor %d got %+v", kept, cursor, answer)
		}
	}
	for period := domain.Period(1); period <= 2; period++ {
		c.Call(call.Call{Caller: shardtest.Operator, Request: &call.ClosePeriod{Period: period}})
		if marked := c.Shard(0).Ledger.Settlement(period, 0, 0).Restored; marked != (period == 1) {
			t.Errorf("period %d is marked: %t", period, marked)
		}
	}
	if lives := c.Shard(0).Catalogue.Lives; len(lives) != 1 {
		t.Errorf("its lives are %v", lives)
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
