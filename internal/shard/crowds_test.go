package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// These need more than a story can list.

// crowd is more than two entries expire, or one request reads, or the evidence keeps.
const crowd = 2500

var payer = domain.Terminal(1, 1)

// crowded returns one shard, on which a crowd of calls has been made.
func crowded(t *testing.T, nth func(n uint64) call.Call) *shardtest.Cluster {
	c := shardtest.New(t, 1)
	for id := range domain.AccountID(3) {
		c.Open(id+1, shardtest.Euros(domain.MemberID(id+1), crowd))
	}
	makeAll(c, nth)
	return c
}

func makeAll(c *shardtest.Cluster, nth func(n uint64) call.Call) {
	calls := make([]call.Call, crowd)
	for n := range calls {
		calls[n] = nth(uint64(n))
	}
	c.Apply(0, shard.Entry{Calls: calls})
}

func TestAYesAfterTheDeadlineIsLateThoughItsSliceHasNotCome(t *testing.T) {
	voter := domain.Terminal(2, 1)
	nth := func(n uint64) call.Call { return shardtest.Transfer(payer, n, 1, 2, 1, voter) }
	c := crowded(t, nth)
	c.Advance(domain.DefaultVoteTimeout)

	last := nth(crowd - 1).Request.(*call.Pay)
	p := c.Call(call.Call{Caller: voter, Request: &call.Vote{ID: last.ID, Digest: last.Terms.Digest(last.ID), Yes: true}}).(*domain.Payment)
	if due, _ := c.Shard(0).NextDue(); p.Reason != domain.TimedOut || c.Shard(0).Coordinator.Open() == 0 || due > c.Now.Lease {
		t.Fatalf("the vote gave %+v, with %d payments left to expire at %d", p.Outcome, c.Shard(0).Coordinator.Open(), due)
	}
	c.Advance(0)
	if c.Shard(0).Coordinator.Open() != 0 {
		t.Fatal("a third entry did not expire the rest")
	}
}

func TestAnExpiredTokenIsStaleThoughItsSliceHasNotCome(t *testing.T) {
	lock := func(n uint64) call.OnResource {
		return call.OnResource{Resource: domain.Resource{Owner: 1, Name: fmt.Sprint(n)}}
	}
	c := crowded(t, func(n uint64) call.Call {
		return call.Call{Caller: payer, Gateway: true, Request: &call.Acquire{OnResource: lock(n), Ticket: 1, Serial: 1, TTL: time.Second}}
	})
	c.Advance(time.Second)
	p, refused := c.Call(call.Call{Caller: payer, Request: &call.Renew{OnResource: lock(crowd - 1), Token: crowd}}).(*domain.Problem)
	if leases, _ := c.Shard(0).Leases.Count(); !refused || p.Reason != domain.StaleToken || leases == 0 {
		t.Fatalf("renewing gave %v, with %d leases left to expire", p, leases)
	}
}

func TestEvidenceForgetsWhoeverLiedLongestAgo(t *testing.T) {
	liar := func(n uint64) domain.TerminalID { return domain.Terminal(1, uint32(n+1)) }
	c := crowded(t, func(n uint64) call.Call { return shardtest.Transfer(liar(n), n, 1, 2, 1) })
	lie := func(n uint64) call.Call { return shardtest.Transfer(liar(n), n, 1, 2, 2) }
	makeAll(c, lie)
	c.Advance(time.Second)
	c.Call(lie(crowd - 2))
	c.Advance(time.Second)
	c.Call(lie(crowd - 3))
	if kept := c.Shard(0).Coordinator.Evidence(crowd); len(kept) != 1024 || kept[0].Terminal != liar(crowd-3) || kept[1].Terminal != liar(crowd-2) {
		t.Fatalf("%d are kept, from %+v", len(kept), kept[:2])
	}
}

func TestPagesMissNoPostingAndRepeatNone(t *testing.T) {
	// Account 3 is paid so seldom that a request runs out of reading before its page is full.
	c := crowded(t, func(n uint64) call.Call {
		if n%20 == 0 {
			return shardtest.Transfer(payer, n, 1, 3, 1)
		}
		return shardtest.Transfer(payer, n, 1, 2, 1)
	})
	readAll := func(member domain.MemberID, request func(cursor uint64) call.Request) (balances []string) {
		for page := (&domain.Postings{More: true}); page.More; {
			page = c.Call(call.Call{Caller: domain.Terminal(member, 1), Request: request(page.Cursor)}).(*domain.Postings)
			for _, p := range page.Postings {
				balances = append(balances, p.Balance.String())
			}
		}
		return balances
	}
	for member, count := range map[domain.MemberID]int{2: crowd - crowd/20, 3: crowd / 20} {
		var want []string
		for n := range count + 1 { // the opening balance comes first
			want = append(want, fmt.Sprint(crowd+n))
		}
		feed := readAll(member, func(cursor uint64) call.Request { return &call.Feed{Cursor: cursor} })
		statement := readAll(member, func(cursor uint64) call.Request {
			return &call.Statement{OnAccount: call.OnAccount{Account: domain.AccountID(member)}, Cursor: cursor}
		})
		slices.Reverse(statement)
		if !slices.Equal(feed, want) || !slices.Equal(statement, want) {
			t.Errorf("member %d has %d postings, its feed %d and its statement %d, or others", member, len(want), len(feed), len(statement))
		}
	}
}

func TestMembersTakeTurnsAtExpiring(t *testing.T) {
	voter := domain.Terminal(3, 1)
	c := crowded(t, func(n uint64) call.Call { return shardtest.Transfer(payer, n, 1, 2, 1, voter) })
	last := shardtest.Transfer(domain.Terminal(2, 1), 1, 2, 1, 1, voter)
	c.Call(last)
	if urgent := c.Shard(0).Coordinator.Urgent(crowd + 2); len(urgent) != crowd+1 || urgent[crowd].ID.Member() != 2 {
		t.Fatalf("%d are urgent, or the last to arrive is not the last of them", len(urgent))
	}
	c.Advance(domain.DefaultVoteTimeout)
	coordinator := c.Shard(0).Coordinator
	if p := coordinator.Find(last.Request.(*call.Pay).ID); p.Reason != domain.TimedOut || coordinator.Open() == 0 {
		t.Errorf("after one entry, another member's payment is %+v, and %d are open", p.Outcome, coordinator.Open())
	}
}

func TestAPaymentTakesAPlaceForEachOtherShard(t *testing.T) {
	admitted := func(otherShards domain.ShardID) int {
		c := shardtest.New(t, 5)
		limits := domain.DefaultLimits().Shard
		limits.OpenPayments = 160
		c.SetLimits(limits)
		from := c.Account(0, 1)
		c.Open(from, shardtest.Euros(1, crowd))
		for n := range uint64(limits.OpenPayments) {
			k := shardtest.Transfer(payer, n, from, c.Account(1, 1), 4, domain.Terminal(2, 1))
			terms := &k.Request.(*call.Pay).Terms
			terms.Legs = terms.Legs[:1]
			for i := range domain.ShardID(4) {
				terms.Legs = append(terms.Legs, domain.Leg{Account: c.Account(1+i%otherShards, int(i)+1), Amount: 1, Currency: terms.Legs[0].Currency})
			}
			c.Call(k)
		}
		return c.Shard(0).Coordinator.Open()
	}
	if narrow, wide := admitted(1), admitted(4); wide == 0 || wide != (narrow+3)/4 {
		t.Errorf("a member may have %d payments open to one other shard, and %d to four", narrow, wide)
	}
}

func TestAClosingPreparesItsPaymentsInSlices(t *testing.T) {
	c := shardtest.New(t, 2)
	c.KnowsAccounts = true
	from, merchant, voter := c.Account(0, 1), c.Account(1, 1), domain.Terminal(3, 1)
	c.Open(from, shardtest.Euros(1, crowd))
	c.Open(merchant, shardtest.Euros(2, 0))
	nth := func(n uint64) call.Call {
		k := shardtest.Transfer(payer, n, from, merchant, 1, voter)
		k.Request.(*call.Pay).Certain = 1 << 1
		return k
	}
	makeAll(c, nth)
	c.Call(call.Call{Caller: shardtest.Operator, Request: &call.SetControls{OnAccount: call.OnAccount{Account: merchant},
		Controls: domain.Controls{Closing: true}, Replaces: c.Shard(1).Ledger.Account(merchant).ControlsVersion}})
	prepared := func() int {
		c.Deliver(shardtest.Link{From: 0, To: 1})
		return c.Shard(1).Participant.Open()
	}
	confirmed := func() bool { return c.Shard(1).Ledger.Awaited(merchant) == 0 }
	yes := func(n uint64) call.Call {
		pay := nth(n).Request.(*call.Pay)
		pay.Check(payer)
		return call.Call{Caller: voter, Request: &call.Vote{ID: pay.ID, Digest: pay.Terms.Digest(pay.ID), Yes: true}}
	}

	c.Deliver(shardtest.Link{From: 1, To: 0})
	if due, _ := c.Shard(0).NextDue(); prepared() != 1024 || due > c.Now.Lease || confirmed() {
		t.Fatalf("one entry prepared %d credits, the next is due at %d, and the closing is confirmed: %v", prepared(), due, confirmed())
	}
	p := c.Call(yes(crowd - 1)).(*domain.Payment)
	if p.State != domain.Committed || prepared() != 2*1024 || confirmed() {
		t.Fatalf("a yes ahead of its slice gave %+v, %d are prepared, and the closing is confirmed: %v", p.Outcome, prepared(), confirmed())
	}
	c.Advance(0)
	if due, _ := c.Shard(0).NextDue(); prepared() != crowd-1 || due <= c.Now.Lease || !confirmed() {
		t.Fatalf("three entries prepared %d credits, the next is due at %d, and the closing is confirmed: %v", prepared(), due, confirmed())
	}
	makeAll(c, yes)
	c.Flow()
	if a := c.Shard(1).Ledger.Account(merchant); a.Balance != domain.SumOf(crowd) || c.Shard(0).Coordinator.Open() != 0 {
		t.Errorf("every voter has said yes, the account is %+v, and %d payments are open", a, c.Shard(0).Coordinator.Open())
	}
}
