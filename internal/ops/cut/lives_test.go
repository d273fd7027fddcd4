package cut_test

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// revive starts a life from a backup, in a cluster whose first generation is 1.
func revive(t *testing.T, dir string, generation domain.Generation) *shardtest.Cluster {
	c := shardtest.Load(t, restore(t, dir, adopt(t, dir, 1)))
	if problem := activate(c, generation); problem != nil {
		t.Fatal(problem)
	}
	return c
}

func operatorCalls(c *shardtest.Cluster, r call.Request) call.Answer {
	return c.Call(call.Call{Caller: shardtest.Operator, Request: r})
}

func refusalOf(a call.Answer) domain.Code {
	if problem, refused := a.(*domain.Problem); refused {
		return problem.Reason
	}
	return domain.OK
}

// passGap closes one shard's gap, and lets a window go by.
func passGap(c *shardtest.Cluster, id domain.ShardID) {
	operatorCalls(c, &call.CloseGap{OnShard: call.OnShard{To: id}})
	for range 2 {
		c.Advance(domain.DefaultLimits().Shard.Window)
	}
}

// markedRestored reports whether any shard has marked a period, which all must have settled.
func markedRestored(t *testing.T, c *shardtest.Cluster, period domain.Period) (marked bool) {
	t.Helper()
	operatorCalls(c, &call.ClosePeriod{Period: period})
	c.Flow()
	for id := range domain.ShardID(2) {
		s := c.Shard(id).Ledger.Settlement(period, 0, 0)
		if s.Settled < period {
			t.Fatalf("shard %d has not settled period %d", id, period)
		}
		marked = marked || s.Restored
	}
	return marked
}

func TestNoPeriodClosesUntilEveryShardHasLeftTheGap(t *testing.T) {
	c := revive(t, take(t, busy(t)), 1)
	for range 2 { // the second backup has shard 1's word about the first gap still on its way
		passGap(c, 0)
		c.Flow()
		if code := refusalOf(operatorCalls(c, &call.ClosePeriod{Period: 1})); code != domain.Busy {
			t.Fatalf("shard 1 could still start a lost payment, and closing the period gave %v", code)
		}
		passGap(c, 1)
		dir, next := take(t, c), c.Shard(0).Leases.Generation()+1
		c.Flow()
		if !markedRestored(t, c, 1) {
			t.Error("the period is not marked")
		}
		c = shardtest.Load(t, restore(t, dir, adopt(t, dir, next)))
		activate(c, next)
	}
}

func TestAPeriodThatWasClosingAtTheBackupIsMarkedOnlyIfItMayHaveLostPayments(t *testing.T) {
	for _, closedEverywhere := range []bool{false, true} {
		lost := busy(t)
		operatorCalls(lost, &call.ClosePeriod{Period: 1})
		if closedEverywhere {
			lost.Deliver(shardtest.Link{From: 0, To: 1})
		}
		c := revive(t, take(t, lost), 1)
		if markedRestored(t, c, 1) == closedEverywhere {
			t.Errorf("closed everywhere at the backup: %v, and so is its mark", closedEverywhere)
		}
	}
}

func TestALateCaptureOfAnAuthorisationFromTheBackupMarksItsPeriod(t *testing.T) {
	lost, shop := shardtest.New(t, 2), domain.Terminal(2, 1)
	from, to := lost.Account(0, 1), lost.Account(0, 2)
	lost.Open(from, shardtest.Euros(1, 100))
	lost.Open(to, shardtest.Euros(2, 0))
	proposal := shardtest.Transfer(shop, 1, from, to, 5)
	pay := proposal.Request.(*call.Pay)
	pay.Terms.Legs[0].Signer = alice
	pay.Terms.CaptureWithin = 20 * 24 * time.Hour
	pay.Terms.VoteLater = true
	lost.Call(proposal)
	yes := func(c *shardtest.Cluster, who domain.TerminalID) call.Answer {
		return c.Call(call.Call{Caller: who, Request: &call.Vote{ID: pay.ID, Digest: pay.Terms.Digest(pay.ID), Yes: true}})
	}
	yes(lost, alice)

	c := revive(t, take(t, lost), 1)
	passGap(c, 0)
	passGap(c, 1)
	c.Flow()
	for i, want := range []bool{true, false, true, false} {
		if i == 2 {
			if p, ok := yes(c, shop).(*domain.Payment); !ok || p.State != domain.Committed {
				t.Fatalf("the capture gave %+v", yes(c, shop))
			}
		}
		if markedRestored(t, c, domain.Period(i+1)) != want {
			t.Errorf("period %d's mark is not %v", i+1, want)
		}
	}
}

func TestNoLeaseIsGrantedUntilThoseOfTheLostLifeHaveEnded(t *testing.T) {
	dir := take(t, busy(t))
	c := shardtest.Load(t, restore(t, dir, adopt(t, dir, 1)))
	account := c.Account(0, 1)
	operatorCalls(c, &call.Activate{Generation: 1, LongestLease: time.Minute})
	acquire := func(wait time.Duration) domain.Code {
		return refusalOf(c.Call(call.Call{Caller: alice, Request: &call.Acquire{OnResource: call.OnResource{Resource: domain.Resource{Account: account}}, Ticket: 1, Serial: 1, WaitLimit: wait}}))
	}
	c.Advance(time.Minute - time.Millisecond)
	if try, wait := acquire(0), acquire(time.Hour); try != domain.Busy || wait != domain.Quota {
		t.Errorf("just before, a try gave %v and a wait %v", try, wait)
	}
	c.Advance(time.Millisecond)
	if code := acquire(0); code != domain.OK {
		t.Errorf("afterwards it gave %v", code)
	}
}

func TestACursorHoldsAcrossARestoreOnlyWithinTheBackup(t *testing.T) {
	paid := uint64(100)
	payAndRead := func(c *shardtest.Cluster, cursor uint64) (uint64, domain.Code) {
		paid++
		c.Call(shardtest.Transfer(alice, paid, c.Account(0, 1), c.Account(1, 1), 1))
		c.Flow()
		answer := c.Call(call.Call{Caller: alice, Request: &call.Feed{Cursor: cursor}})
		if page, ok := answer.(*domain.Postings); ok {
			return page.Cursor, domain.OK
		}
		return 0, refusalOf(answer)
	}
	first := busy(t)
	inBackup, _ := payAndRead(first, 0)
	dir := take(t, first)
	ofFirst, _ := payAndRead(first, inBackup)
	second := revive(t, dir, 1)
	ofSecond, _ := payAndRead(second, inBackup)
	later := take(t, second)

	again := revive(t, dir, 2) // the same servers
	third := shardtest.Load(t, restore(t, later, adopt(t, later, 3)))
	activate(third, 3)
	for _, test := range []struct {
		what   string
		c      *shardtest.Cluster
		cursor uint64
		want   domain.Code
	}{
		{"from within the backup", again, inBackup, domain.OK},
		{"from after it", again, ofFirst, domain.Lost},
		{"of the same servers' last life", again, ofSecond, domain.Lost},
		{"of this life", second, ofSecond, domain.OK},
		{"from within a later backup", third, ofSecond, domain.OK},
		{"that an earlier restore lost", third, ofFirst, domain.Lost},
	} {
		if _, code := payAndRead(test.c, test.cursor); code != test.want {
			t.Errorf("a cursor %s gave %v, and should %v", test.what, code, test.want)
		}
	}
	statement := &call.Statement{OnAccount: call.OnAccount{Account: again.Account(0, 1)}, Cursor: ofFirst}
	if code := refusalOf(again.Call(call.Call{Caller: alice, Request: statement})); code != domain.Lost {
		t.Errorf("a statement's lost cursor gave %v", code)
	}
}

func TestLostPaymentsThatAreMadeAgainAreSharedAmongSegments(t *testing.T) {
	const count = 9000
	c, limits := revive(t, take(t, busy(t)), 1), domain.DefaultLimits().Shard
	limits.SegmentRows = 1000
	c.SetLimits(limits)
	var entry shard.Entry
	for n := range uint64(count) {
		again := shardtest.Transfer(alice, 100+n, c.Account(0, 1), c.Account(1, 1), 1000) // too much, so each ends at once
		again.Request.(*call.Pay).ID.Time = domain.IDTime(count - n)
		if problem := again.Request.Check(alice); problem != nil {
			t.Fatal(problem)
		}
		entry.Calls = append(entry.Calls, again)
	}
	c.Apply(0, entry)
	passGap(c, 0)
	if g := c.Shard(0).Catalogue.Begun; g.Number != 1 || g.Below < count/4 || g.Below > count*3/4 {
		t.Errorf("the ids have the times up to %d, and segment %d has those below %d", count, g.Number, g.Below)
	}
}

func TestACursorOfTheRecordOfActsIsRefusedInAnotherLife(t *testing.T) {
	read := func(c *shardtest.Cluster, after uint64) call.Answer {
		return c.Call(call.Call{Caller: shardtest.Operator, Request: &call.ListActs{After: after}})
	}
	revoke := func(c *shardtest.Cluster, number uint32) {
		c.Call(call.Call{Caller: shardtest.Operator, Request: &call.Revoke{Terminal: domain.Terminal(9, number)}})
	}
	first := busy(t)
	dir := take(t, first)
	revoke(first, 1)
	ofFirst := read(first, 0).(*call.Acts).Cursor
	second := revive(t, dir, 1)
	ofSecond := read(second, 0).(*call.Acts).Cursor
	revoke(second, 2)
	if page := read(second, ofSecond).(*call.Acts); len(page.Acts) != 1 || len(read(second, page.Cursor).(*call.Acts).Acts) != 0 {
		t.Errorf("within its life, a cursor gave %+v", page)
	}
	for _, answer := range []call.Answer{read(second, ofFirst), read(revive(t, dir, 2), ofSecond)} {
		if refusalOf(answer) != domain.Lost {
			t.Errorf("in another life, a cursor gave %+v", answer)
		}
	}
}
