package shard_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestSettingsAreRecalledInPagesAndUndoNothingLater(t *testing.T) {
	topology, disk, till := domain.NewTopology([]domain.ShardID{0, 1}), rows.Memory{}, domain.Terminal(1, 1)
	here, there := shard.Load(0, topology, disk), shard.Load(1, topology, rows.Memory{})
	calls := []call.Call{
		{Caller: till, Request: &call.SetInviters{Members: []domain.MemberID{2}}},
		{Caller: shardtest.Operator, Request: &call.SetBudget{For: 1, Budget: domain.Budget{KeptBytes: 7}}},
		{Caller: shardtest.Operator, Request: &call.SetConfinement{Terminal: till, Restrictions: domain.Restrictions{ReceiveOnly: true}}},
	}
	for n := range uint32(20_000) {
		calls = append(calls, call.Call{Caller: shardtest.Operator, Request: &call.Revoke{Terminal: domain.Terminal(9, n+1)}})
	}
	there.Apply(&shard.Entry{Calls: calls})
	here.Apply(&shard.Entry{Calls: []call.Call{
		{Caller: shardtest.Operator, Request: &call.SetConfinement{Terminal: till, Restrictions: domain.Restrictions{Suspended: true}, Replaces: 1}}}})

	pages := 0
	for next := domain.TerminalID(0); pages == 0 || next != 0; pages++ {
		sent, page := there.SettingsFrom(next), shard.Settings{}
		if err := codec.Decode(codec.Append(nil, &sent), &page); err != nil {
			t.Fatal(err)
		}
		here.Apply(&shard.Entry{Recalled: []shard.Settings{page}})
		next = page.Next
	}
	here.Checkpoint(disk)
	here = shard.Load(0, topology, disk)
	if pages < 2 || !slices.Equal(here.Revoked(), there.Revoked()) {
		t.Errorf("%d pages brought %d revocations", pages, len(here.Revoked()))
	}
	if !reflect.DeepEqual(here.Inviters(till), there.Inviters(till)) || here.Budgets.Get(1).Budget.KeptBytes != 7 || !here.Confinements.Suspended(till) {
		t.Errorf("it has %+v, %+v and %+v", here.Inviters(till), here.Budgets.Get(1), here.Confinements[till])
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
	c, till := shardtest.New(t, 2), domain.Terminal(1, 1)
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
