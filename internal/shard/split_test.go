package shard_test

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

const splitAccounts = 40

var splitPayer, splitVoter = domain.Terminal(1, 1), domain.Terminal(9, 1)

// A splitRun splits shards at random moments, while links are delivered at others, and keeps its own books.
type splitRun struct {
	*rand.Rand
	*shardtest.Cluster
	t *testing.T

	payments  []*splitPayment
	resources []domain.Resource
	leases    map[domain.Resource]domain.Lease
	queues    map[domain.Resource][]domain.TerminalID
	waiters   uint32
	balances  map[domain.AccountID]int64
	closed    map[domain.AccountID]bool
	net       map[[2]uint32]domain.Sum // by period and member
	seen      map[domain.ShardID]uint64
}

type splitPayment struct {
	*call.Pay
	state             domain.State
	legs              []domain.Leg
	posted            map[domain.AccountID]int64
	period            domain.Period
	authorised, voted bool
}

func TestSplitsAtAnyMoment(t *testing.T) {
	for _, at := range []version.Number{version.Third, version.This.Newest} { // the third sends each credit in a decision
		for seed := range uint64(*splitRuns) {
			t.Run(fmt.Sprintf("%d/version %d", seed, at), func(t *testing.T) {
				t.Parallel()
				r := newSplitRun(t, seed, at)
				for range 300 {
					r.step()
				}
				r.finish()
			})
		}
	}
}

var splitRuns = flag.Int("splits", 12, "how many random runs TestSplitsAtAnyMoment makes")

func newSplitRun(t *testing.T, seed uint64, at version.Number) *splitRun {
	r := &splitRun{Rand: rand.New(rand.NewPCG(seed, 1)), t: t, leases: map[domain.Resource]domain.Lease{}, queues: map[domain.Resource][]domain.TerminalID{},
		balances: map[domain.AccountID]int64{}, closed: map[domain.AccountID]bool{}, net: map[[2]uint32]domain.Sum{}, seen: map[domain.ShardID]uint64{}}
	r.Cluster = shardtest.NewAt(t, 1+r.IntN(3), at)
	r.Applied = r.check
	for a := domain.AccountID(1); a <= splitAccounts; a++ {
		settings := shardtest.Euros(domain.MemberID(2+a%3), 0)
		if a <= 12 {
			settings.Opening = 400
		}
		r.Open(a, settings, 1, 9)
	}
	r.resources = []domain.Resource{{Account: domain.AccountID(1 + r.IntN(6))}, {Account: domain.AccountID(7 + r.IntN(6))}, {Owner: 1, Name: fmt.Sprint(seed)}}
	return r
}

func (r *splitRun) expect(ok bool, format string, args ...any) {
	if !ok {
		r.t.Helper()
		r.t.Fatalf(format, args...)
	}
}

func (r *splitRun) payment(id domain.PaymentID) *splitPayment {
	return r.payments[binary.BigEndian.Uint64(id.Key[8:])]
}

func (r *splitRun) anyShard() domain.ShardID { return domain.ShardID(r.IntN(r.Topology.Shards())) }

func (r *splitRun) ask(caller domain.TerminalID, request call.Request) call.Answer {
	return r.Call(call.Call{Caller: caller, Request: request})
}

func (r *splitRun) step() {
	switch x, resource := r.IntN(100), r.resources[r.IntN(3)]; {
	case x < 16:
		r.propose()
	case x < 24 && len(r.payments) > 0:
		r.vote(r.payments[max(0, len(r.payments)-1-r.IntN(12))], r.IntN(8) > 0)
	case x < 29:
		r.waiters++
		waiter := domain.Terminal(1, r.waiters+1)
		r.queues[resource] = append(r.queues[resource], waiter)
		r.ask(waiter, &call.Acquire{OnResource: call.OnResource{Resource: resource}, Ticket: 1, Serial: 1, TTL: 400 * time.Millisecond, WaitLimit: time.Hour})
	case x < 33:
		r.ask(r.leases[resource].Holder, &call.Release{OnResource: call.OnResource{Resource: resource}, Token: r.leases[resource].Token})
	case x < 35:
		on := r.anyShard()
		r.ask(shardtest.Operator, &call.ClosePeriod{OnShard: call.OnShard{To: on}, Period: r.Shard(on).Ledger.OpenPeriod()})
	case x < 37:
		id := domain.AccountID(13 + r.IntN(8))
		a := r.Shard(r.Topology.ShardOfAccount(id)).Ledger.Account(id)
		r.ask(shardtest.Operator, &call.SetControls{OnAccount: call.OnAccount{Account: id}, Controls: domain.Controls{Closing: !a.Closing}, Replaces: a.ControlsVersion})
	case x < 39 && r.Topology.Shards() < 7:
		r.Split()
	case x < 42:
		r.Flow()
	default:
		if l := (shardtest.Link{From: r.anyShard(), To: r.anyShard()}); l.From != l.To {
			r.Deliver(l)
		}
	}
}

func (r *splitRun) propose() {
	pay := &call.Pay{ID: domain.PaymentID{Time: shardtest.IDTime, Maker: splitPayer}, Terms: domain.Terms{VoteTimeout: 5 * time.Minute}}
	binary.BigEndian.PutUint64(pay.ID.Key[8:], uint64(len(r.payments)))
	terms, debits, credits, eur := &pay.Terms, 1+r.IntN(2), 1+r.IntN(3), domain.CurrencyOf("EUR")
	if r.IntN(4) == 0 {
		terms.VoteLater = true
		terms.CaptureWithin = 24 * time.Hour
		debits = 1
	}
	for _, i := range r.Perm(3)[:r.IntN(3)] {
		if l := r.leases[r.resources[i]]; l.Token != 0 && !terms.VoteLater {
			terms.Fences = append(terms.Fences, domain.Fence{Resource: r.resources[i], Token: l.Token, Holder: l.Holder})
		}
	}
	for _, i := range r.Perm(12)[:debits] {
		leg := domain.Leg{Account: domain.AccountID(i + 1), Amount: -60, Currency: eur, Signer: []domain.TerminalID{splitPayer, splitVoter}[r.IntN(2)]}
		if f := slices.IndexFunc(terms.Fences, func(f domain.Fence) bool { return f.Resource.Account == leg.Account }); f >= 0 {
			leg.Signer = terms.Fences[f].Holder
		}
		terms.Legs = append(terms.Legs, leg)
	}
	for _, i := range r.Perm(splitAccounts - 12)[:credits] {
		terms.Legs = append(terms.Legs, domain.Leg{Account: domain.AccountID(i + 13), Amount: int64(60 * debits / credits), Currency: eur})
	}
	pay.ID.Anchor = terms.Legs[r.IntN(len(terms.Legs))].Account
	p := &splitPayment{Pay: pay, posted: map[domain.AccountID]int64{}}
	r.payments = append(r.payments, p)
	// A leader learns of accounts only from shards that have split no more often than its own.
	r.KnowsAccounts = r.IntN(3) > 0 && r.Shard(pay.Shard(r.Topology)).Topology.Shards() == r.Topology.Shards()
	if _, refused := r.ask(splitPayer, pay).(*domain.Problem); refused {
		p.state = domain.Aborted
	} else if r.IntN(3) > 0 {
		r.vote(p, true)
	}
}

func (r *splitRun) vote(p *splitPayment, yes bool) {
	switch {
	case p.state.Final():
	case p.authorised && yes:
		r.ask(splitPayer, &call.Vote{ID: p.ID, Yes: true, Amount: int64(55 + 5*r.IntN(2))})
	case !yes:
		r.ask(splitPayer, &call.Cancel{ID: p.ID})
	case !p.voted:
		p.voted = true
		for _, voter := range p.Terms.Parties()[1:] {
			r.ask(voter, &call.Vote{ID: p.ID, Digest: p.Terms.Digest(p.ID), Yes: true})
		}
	}
}

func (r *splitRun) check(s *shard.Shard) {
	for _, authorised := range s.Coordinator.Authorised {
		r.expect(!r.payment(authorised.ID).authorised, "%s was authorised twice", authorised.ID)
		r.payment(authorised.ID).authorised = true
	}
	for _, decided := range s.Coordinator.Decided {
		p := r.payment(decided.ID)
		r.expect(!p.state.Final() && decided.Reason != domain.TimedOut, "%s was %v, and is now %+v", p.ID, p.state, decided.Outcome)
		p.state = decided.State
		p.legs = slices.Clone(decided.Posted())
	}
	recent := s.Ledger.Recent()
	for n := max(r.seen[s.Self], s.Lineage().Birth().Postings) + 1; n <= recent.Count; n++ {
		r.checkPosting(recent.At(n))
	}
	r.seen[s.Self] = recent.Count
	for _, resource := range r.resources {
		if holders := s.Leases.Inspect(resource).Holders; len(holders) > 0 && holders[0].Holder != r.leases[resource].Holder {
			r.expect(holders[0].Token > r.leases[resource].Token && holders[0].Holder == r.queues[resource][0], "%+v follows %+v", holders[0], r.leases[resource])
			r.leases[resource] = holders[0]
			r.queues[resource] = r.queues[resource][1:]
		}
	}
	for id := domain.AccountID(13); id <= 20; id++ {
		a := s.Ledger.Account(id)
		r.closed[id] = r.closed[id] || s.Owns(id) && a != nil && a.Closed
	}
	for _, p := range r.payments {
		if p.state == domain.Committed && len(p.posted) < len(p.legs) && s.Owns(p.ID.Anchor) {
			r.expect(!s.Coordinator.Find(p.ID).Delivered(s.Ends.Trimmed), "%s could be told before all its legs are posted", p.ID)
		}
	}
}

func (r *splitRun) checkPosting(posting *domain.Posting) {
	r.balances[posting.Account] += posting.Amount
	r.expect(posting.Balance == domain.SumOf(r.balances[posting.Account]) && !r.closed[posting.Account], "%+v has a wrong balance, or a closed account", posting)
	if posting.Act != 0 {
		return
	}
	p := r.payment(posting.Payment)
	r.expect(p.state == domain.Committed && p.posted[posting.Account] == 0, "%+v is a repeat, or was not committed", posting)
	r.expect(cmp.Or(p.period, posting.Period) == posting.Period, "%s is in two periods", p.ID)
	p.posted[posting.Account] = posting.Amount
	p.period = posting.Period
	position := [2]uint32{uint32(posting.Period), uint32(posting.Owner)}
	r.net[position] = r.net[position].Plus(domain.SumOf(posting.Amount))
	for _, f := range p.Terms.Fences {
		r.expect(r.leases[f.Resource].Token == f.Token, "%s landed after a later grant of %s", p.ID, f.Resource)
	}
}

func (r *splitRun) finish() {
	for range r.waiters + 3 {
		r.Flow()
		for _, p := range r.payments {
			r.vote(p, true)
		}
		r.Advance(time.Second)
	}
	r.Flow()
	last := r.Shard(0).Ledger.OpenPeriod()
	r.ask(shardtest.Operator, &call.ClosePeriod{Period: last})
	r.Flow()
	for _, p := range r.payments {
		r.expect(p.state.Final(), "%s is stuck", p.ID)
		for _, leg := range p.legs {
			r.expect(p.state != domain.Committed || p.posted[leg.Account] == leg.Amount, "%s lost %+v", p.ID, leg)
		}
	}
	accounts := 0
	for id := range domain.ShardID(r.Topology.Shards()) {
		s := r.Shard(id)
		accounts += s.Ledger.Len()
		r.expect(s.Coordinator.Open()+s.Participant.Open()+s.Ends.Backlog() == 0, "shard %d has something open", id)
		r.expect(s.Closings(id) == r.Shard(0).Closings(id), "shard 0 has miscounted shard %d's closings", id)
		for period := range last {
			share := r.ask(shardtest.Operator, &call.GetSettlement{OnShard: call.OnShard{To: id}, Period: period + 1}).(*domain.Settlement)
			for _, p := range share.Positions {
				position := [2]uint32{uint32(period + 1), uint32(p.Member)}
				r.net[position] = r.net[position].Minus(p.Net)
			}
		}
	}
	r.expect(accounts == splitAccounts, "the shards keep %d accounts", accounts)
	for position, left := range r.net {
		r.expect(left == domain.Sum{}, "member %d's position in period %d is out by %v", position[1], position[0], left)
	}
	for id := domain.AccountID(1); id <= splitAccounts; id++ {
		l := r.Shard(r.Topology.ShardOfAccount(id)).Ledger
		r.expect(l.Account(id).Balance == domain.SumOf(r.balances[id]) && l.Awaited(id) == 0, "account %d has a wrong balance, or its closing is stuck", id)
	}
	for resource, queue := range r.queues {
		r.expect(len(queue) == 0, "%v still wait for %s", queue, resource)
	}
}

// The commit is on its way when the shard of its fence and its leg splits, and it reaches the fence's half first.
func TestALeaseWaitsForBothHalves(t *testing.T) {
	c, grown := shardtest.New(t, 2), &shardtest.Cluster{Topology: domain.Unreplicated(2).At(domain.Sharding{Founded: 2, Count: 3})}
	locked, payer, payee := grown.Account(0, 1), grown.Account(2, 1), grown.Account(1, 1)
	for _, id := range []domain.AccountID{locked, payer, payee} {
		c.Open(id, shardtest.Euros(1, 100))
	}
	lock, next := call.OnResource{Resource: domain.Resource{Account: locked}}, domain.Terminal(1, 2)
	for _, terminal := range []domain.TerminalID{splitPayer, next} {
		c.Call(call.Call{Caller: terminal, Request: &call.Acquire{OnResource: lock, Ticket: 1, Serial: 1, TTL: time.Second, WaitLimit: time.Minute}})
	}
	handedOver := func() bool {
		return slices.ContainsFunc(c.Shard(0).Leases.Inspect(lock.Resource).Holders, func(l domain.Lease) bool { return l.Holder == next })
	}
	token := c.Shard(0).Leases.Inspect(lock.Resource).Holders[0].Token
	transfer := shardtest.Transfer(splitPayer, 1, payer, payee, 10)
	pay := transfer.Request.(*call.Pay)
	pay.ID.Anchor = payee
	pay.Terms.Fences = []domain.Fence{{Resource: lock.Resource, Token: token, Holder: splitPayer}}
	c.Call(transfer)
	c.Deliver(shardtest.Link{From: 1, To: 0})
	c.Deliver(shardtest.Link{From: 0, To: 1})
	c.Call(call.Call{Caller: splitPayer, Request: &call.Release{OnResource: lock, Token: token}})

	c.Split()
	c.Delayed[shardtest.Link{From: 1, To: 2}] = true
	c.Flow()
	if handedOver() {
		t.Fatal("the lease was granted again before the child had posted its debit")
	}
	clear(c.Delayed)
	c.Flow()
	if balance := c.Shard(2).Ledger.Account(payer).Balance; !handedOver() || balance != domain.SumOf(90) {
		t.Fatalf("the payer has %v, and the lease was handed over: %t", balance, handedOver())
	}
}

// Payments go on during a sweep of several slices, and the restless replica is loaded again after each entry.
func TestASweepKeepsEveryBalanceAndHold(t *testing.T) {
	const accounts = 3000
	c, random := shardtest.New(t, 1), rand.New(rand.NewPCG(1, 2))
	c.Call(call.Call{Caller: shardtest.Operator, Request: &call.OpenAccounts{Runs: []domain.AccountRun{{First: 1, Count: accounts, AccountSettings: shardtest.Euros(1, 100)}}}})
	gains, serial := map[domain.AccountID]int64{}, uint64(0)
	var votes []call.Call
	pay := func(voters ...domain.TerminalID) {
		entries := make([]shard.Entry, c.Topology.Shards())
		for range 300 {
			from := domain.AccountID(1 + random.IntN(accounts))
			to := from%accounts + 1
			serial++
			k := shardtest.Transfer(splitPayer, serial, from, to, 1, voters...)
			gains[from]--
			gains[to]++
			e := &entries[k.Request.Shard(c.Topology)]
			e.Calls = append(e.Calls, k)
			if p := k.Request.(*call.Pay); len(voters) > 0 {
				votes = append(votes, call.Call{Caller: splitVoter, Request: &call.Vote{ID: p.ID, Digest: p.Terms.Digest(p.ID), Yes: true}})
			}
		}
		for id, e := range entries {
			c.Apply(domain.ShardID(id), e)
		}
	}
	for range 5 {
		pay()
	}
	pay(splitVoter)
	for range 2 { // the second split comes during the first one's sweep
		c.Split()
		pay()
	}
	pay()
	pay()
	for id := range domain.ShardID(3) {
		c.Apply(id, shard.Entry{Calls: slices.DeleteFunc(slices.Clone(votes), func(k call.Call) bool { return k.Request.Shard(c.Topology) != id })})
	}
	c.Flow()
	if kept := c.Shard(0).Ledger.Len() + c.Shard(1).Ledger.Len() + c.Shard(2).Ledger.Len(); kept != accounts {
		t.Errorf("the shards keep %d accounts", kept)
	}
	for id := domain.AccountID(1); id <= accounts; id++ {
		if a := c.Shard(c.Topology.ShardOfAccount(id)).Ledger.Account(id); a.Balance != domain.SumOf(100+gains[id]) || a.Held != (domain.Sum{}) {
			t.Fatalf("%+v should have gained %d", a, gains[id])
		}
	}
}

// A replica may replay its log from the start on a server that has heard of later splits.
func TestAShardBeginsAtTheFoundersCount(t *testing.T) {
	s := shard.Load(0, domain.Unreplicated(1).At(domain.Sharding{Founded: 1, Count: 2}), rows.Memory{})
	s.Apply(&shard.Entry{Version: version.Second, Limits: &shardtest.New(t, 1).Shard(0).Limits, Calls: []call.Call{{Caller: shardtest.Operator, Request: &call.ClosePeriod{Period: 1}}}})
	if s.Ledger.LastSettled() != 1 {
		t.Error("it waits for a shard that had not been born")
	}
}

func TestAChildsFeedWaitsForItsParents(t *testing.T) {
	c := shardtest.New(t, 1)
	c.Open(1, shardtest.Euros(1, 100))
	c.Split()
	for read, waits := range []bool{true, false} {
		answer := c.Call(call.Call{Caller: splitPayer, Request: &call.Feed{OnShard: call.OnShard{To: 1}, ParentsCursor: uint64(read), Limit: 10}})
		if answer.(*domain.Postings).More != waits {
			t.Errorf("after %d of its parent's postings, it answers %+v", read, answer)
		}
	}
}

func TestASweepGivesBackTheRoomOfPoolsAndValues(t *testing.T) {
	const pools = 300
	c := shardtest.New(t, 1)
	pool := func(i int) call.OnResource {
		return call.OnResource{Resource: domain.Resource{Owner: 1, Name: fmt.Sprint(i)}}
	}
	all := func(on domain.ShardID, from, to int, request func(i int) call.Request) (done []call.Answer) {
		var e shard.Entry
		for i := from; i < to; i++ {
			if r := request(i); r.Shard(c.Topology) == on {
				e.Calls = append(e.Calls, call.Call{Caller: domain.Terminal(1, uint32(i+1)), Request: r})
			}
		}
		for _, answer := range c.Apply(on, e) {
			if _, refused := answer.(*domain.Problem); !refused {
				done = append(done, answer)
			}
		}
		return done
	}
	declare := func(i int) call.Request { return &call.DeclarePool{OnResource: pool(i), Slots: 2} }
	limits := c.Shard(0).Limits
	limits.StoredPerMember = 2 * pools
	c.Apply(0, shard.Entry{Limits: &limits})
	all(0, 0, pools, declare)
	all(0, 0, pools, func(i int) call.Request {
		return &call.Acquire{OnResource: pool(i), Ticket: 1, Serial: 1, TTL: time.Minute}
	})
	all(0, 0, pools, func(i int) call.Request {
		token := c.Shard(0).Leases.Inspect(pool(i).Resource).Holders[0].Token
		return &call.Put{OnResource: pool(i), Value: domain.Value{Version: 1, Token: token, Data: []byte(pool(i).Resource.Name)}}
	})

	c.Split()
	room := 0
	for on := range domain.ShardID(2) {
		for c.Shard(on).Ledger.Sweeping() {
			c.Apply(on, shard.Entry{})
		}
		room += len(all(on, pools, 4*pools, declare))
	}
	if room != 2*pools {
		t.Errorf("the halves have room for %d more rows", room)
	}
	for i := range pools {
		r := pool(i).Resource
		if table := c.Shard(c.Topology.ShardOfResource(r)).Leases; string(table.Get(r, 0).Data) != r.Name || table.Inspect(r).Slots != 2 {
			t.Fatalf("%s has lost its value or its declaration", r)
		}
	}
}

func TestALongQueueMovesToTheChildInOrder(t *testing.T) {
	const waiters = 5000
	c, grown := shardtest.New(t, 1), &shardtest.Cluster{Topology: domain.Unreplicated(1).At(domain.Sharding{Founded: 1, Count: 2})}
	lock := call.OnResource{Resource: domain.Resource{Account: grown.Account(1, 1)}}
	c.Open(lock.Resource.Account, shardtest.Euros(1, 100))
	var e shard.Entry
	for n := range uint32(waiters + 1) {
		e.Calls = append(e.Calls, call.Call{Caller: domain.Terminal(1, n+1), Request: &call.Acquire{OnResource: lock, Ticket: 1, Serial: 1, TTL: time.Minute, WaitLimit: time.Hour}})
	}
	c.Apply(0, e)
	c.Split()

	child, last := c.Shard(1), domain.Token(0)
	for n := range uint32(waiters + 1) {
		held, problem := child.Leases.Standing(lease.Key{Resource: lock.Resource, Terminal: domain.Terminal(1, n+1), Ticket: 1}, child.Now.Lease)
		if problem != nil || held.Lease == nil || held.Lease.Token <= last {
			t.Fatalf("after token %d, waiter %d has %+v (%v)", last, n, held, problem)
		}
		last = held.Lease.Token
		child.Apply(&shard.Entry{Version: child.Version, Leader: child.Progress, Stamp: child.Now,
			Calls: []call.Call{{Caller: held.Lease.Holder, Request: &call.Release{OnResource: lock, Token: last}}}})
	}
}
