package shard_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// The stories of the scheme's rules come to the same outcomes and accounts if every shard splits in the middle.
func TestTheRulesSurviveSplits(t *testing.T) {
	for _, name := range []string{"refunds", "daily-limits", "requirements", "draws", "paying-once", "dodging-fees", "raises", "tills-limits", "midnights"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			want, lines := playWithSplits(t, name, -1)
			for at := 4; at < lines; at += 4 {
				if got, _ := playWithSplits(t, name, at); !maps.Equal(got, want) {
					maps.DeleteFunc(got, func(what, is string) bool { return want[what] == is })
					t.Fatalf("with splits after command %d, these differ: %v", at, got)
				}
			}
		})
	}
}

func playWithSplits(t *testing.T, name string, at int) (facts map[string]string, lines int) {
	s := newStory(t)
	facts = map[string]string{}
	s.Applied = func(after *shard.Shard) {
		for _, p := range after.Coordinator.Decided {
			facts[paymentName(p.ID)] = fmt.Sprint(p.Outcome)
		}
	}
	datadriven.RunTest(t, "testdata/"+name, func(_ *testing.T, d *datadriven.TestData) string {
		s.line = d
		lines++
		if answer := s.run(); d.Cmd == "account" || d.Cmd == "refunded" || d.Cmd == "order" {
			facts[d.Pos] = answer
		}
		for lines == at && s.Topology.Shards() < 6 { // while the command's messages are on their way
			s.Split()
		}
		for from := range domain.ShardID(6) {
			for to := range domain.ShardID(6) {
				s.Delayed[shardtest.Link{From: from, To: to}] = s.Delayed[shardtest.Link{From: from % 3, To: to % 3}]
			}
		}
		s.Flow()
		return d.Expected
	})
	return facts, lines
}

func TestVersion1KeepsItsRules(t *testing.T) {
	c, shop, voter := shardtest.NewAt(t, 2, version.First), domain.Terminal(1, 1), domain.Terminal(2, 1)
	from, to := c.Account(0, 1), c.Account(1, 1)
	c.Open(from, shardtest.Euros(1, 100))
	c.Open(to, shardtest.Euros(2, 0))
	absent := &domain.PaymentID{Time: shardtest.IDTime, Maker: shop, Anchor: from, Key: [16]byte{1}}
	pay := func(n uint64, purpose domain.Purpose) *call.Pay {
		r := shardtest.Transfer(shop, n, from, to, 1, voter).Request.(*call.Pay)
		r.Terms.Remittance = purpose.Remittance()
		return r
	}
	agree := func(r *call.Pay) domain.Outcome {
		c.Call(call.Call{Caller: shop, Request: r})
		c.Call(call.Call{Caller: voter, Request: &call.Vote{ID: r.ID, Digest: r.Terms.Digest(r.ID), Yes: true}})
		c.Flow()
		return c.Call(call.Call{Caller: shop, Request: &call.Status{ID: r.ID}}).(*domain.Payment).Outcome
	}
	till := domain.Restrictions{Accounts: []domain.AccountID{from}, DailyLimit: 1, Currency: domain.CurrencyOf("EUR")}
	for _, k := range []call.Call{
		{Caller: shop, Request: pay(1, domain.Purpose{DrawsOn: absent})},
		{Caller: shop, Request: &call.SetDailyLimit{OnAccount: call.OnAccount{Account: from}, Limit: 1}},
		{Caller: shardtest.Operator, Request: &call.SetRequirement{Member: 1, Demands: domain.Demands{Voter: voter}}},
	} {
		if problem, _ := c.Call(k).(*domain.Problem); problem == nil || problem.Reason != domain.NotPermitted {
			t.Errorf("version 1 answered a %T with %v", k.Request, problem)
		}
	}
	if !call.NeedsSecondVersion(&call.SetConfinement{Restrictions: till}) {
		t.Error("version 1 would drop a till's daily limit in silence")
	}

	open := pay(2, domain.Purpose{Refunds: absent})
	c.Call(call.Call{Caller: shop, Request: open})
	c.Version = version.Second
	if before, after := agree(open), agree(pay(3, domain.Purpose{Refunds: absent})); before.State != domain.Committed || after.Reason != domain.NotRefundable {
		t.Errorf("a refund of nothing is %+v if it was open at the upgrade, and otherwise %+v", before, after)
	}
}

func TestAListOfHoldsHasEachOnceInBoundedPages(t *testing.T) {
	const many = 4500
	c := shardtest.New(t, 1)
	c.Open(1, shardtest.Euros(1, many), 2)
	var e shard.Entry
	for n := range uint64(many) {
		k := shardtest.Transfer(domain.Terminal(domain.MemberID(1+n/(many-3)), 1), n, 1, 2, 1)
		terms := &k.Request.(*call.Pay).Terms
		terms.Legs = terms.Legs[:1]
		terms.CaptureWithin = time.Hour
		terms.VoteLater = true
		e.Calls = append(e.Calls, k)
	}
	c.Apply(0, e)
	for member, want := range map[domain.MemberID]int{1: many - 3, 2: 3, 3: 0} {
		seen, listed, pages := map[domain.PaymentID]bool{}, 0, 0
		for page := (&domain.Holds{More: true}); page.More; pages++ {
			page = c.Call(call.Call{Caller: domain.Terminal(member, 1), Request: &call.ListHolds{After: page.After}}).(*domain.Holds)
			listed += len(page.Holds)
			for _, p := range page.Holds[:min(len(page.Holds), domain.MaxPage)] {
				seen[p.ID] = true
			}
		}
		if listed != want || len(seen) != want || pages < 2 {
			t.Errorf("member %d has %d holds, and %d pages listed %d of them %d times", member, want, pages, len(seen), listed)
		}
	}
}

// Until a restored shard is activated its id clock has no date, but its links deliver and its deadlines pass.
func TestTheRulesHoldBetweenARestoreAndItsActivation(t *testing.T) {
	c, payer := shardtest.New(t, 2), domain.Terminal(1, 1)
	c.Now.Wall = domain.WallTime(60 * time.Hour)
	from, to := c.Account(0, 1), c.Account(1, 1)
	c.Open(from, shardtest.Euros(1, 1000))
	c.Open(to, shardtest.Euros(2, 0))
	c.Call(call.Call{Caller: payer, Request: &call.SetDailyLimit{OnAccount: call.OnAccount{Account: from}, Limit: 100}})
	pay := func(n uint64, amount int64, change func(*call.Pay)) domain.PaymentID {
		k := shardtest.Transfer(payer, n, from, to, amount)
		r := k.Request.(*call.Pay)
		r.ID.Time = c.Shard(0).IDClock
		change(r)
		if problem, refused := c.Call(k).(*domain.Problem); refused {
			t.Fatal(problem)
		}
		return r.ID
	}
	once := func(r *call.Pay) {
		r.Terms.Remittance = domain.Purpose{Reference: "order", OnceWithin: time.Hour}.Remittance()
	}
	pay(1, 30, func(r *call.Pay) {
		r.Terms.Legs = r.Terms.Legs[:1]
		r.Terms.CaptureWithin = time.Second
	})
	pay(2, 10, once)
	c.Deliver(shardtest.Link{From: 0, To: 1})
	c.Deliver(shardtest.Link{From: 1, To: 0})
	pay(3, 95, func(r *call.Pay) { r.ID.Anchor = to })

	disks := c.Rows() // with the order's commit and the last debit on their way
	for _, disk := range disks {
		shard.RestoreHistory(disk, disk, shard.Restoration{First: 1})
	}
	c = shardtest.Load(t, disks)
	c.Advance(2 * time.Second)
	c.Flow()
	c.Generation = 1
	c.Advance(time.Millisecond)

	again := pay(4, 10, once)
	c.Flow()
	if p := c.Call(call.Call{Caller: payer, Request: &call.Status{ID: again}}).(*domain.Payment); p.Reason != domain.DuplicateReference {
		t.Errorf("the order's second payment is %+v", p.Outcome)
	}
	if a := c.Shard(0).Ledger.Account(from); a.Balance != domain.SumOf(990) || a.SpentToday != 10 {
		t.Errorf("the payer has %v, and %d has counted; want 990 and 10", a.Balance, a.SpentToday)
	}
}
