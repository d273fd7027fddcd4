package shard_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/link"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// BenchmarkPayment is what a follower of each shard does, between its log and its
// disk, for a payment with one voter, a merchant and a fee among 5 million accounts.
func BenchmarkPayment(b *testing.B) { benchmarkPayment(b, 0) }

// BenchmarkConfinedPayment is the same, when each of the 100,000 proposers has a limit.
func BenchmarkConfinedPayment(b *testing.B) { benchmarkPayment(b, 1e5) }

func benchmarkPayment(b *testing.B, confined uint32) {
	const accounts, merchants, batch = 5_000_000, 200_000, 128
	topology, euro := domain.NewTopology([]domain.ShardID{0, 1, 2, 3}), domain.CurrencyOf("EUR")
	shards, entries := make([]*shard.Shard, 4), make([]shard.Entry, 4)
	for i := range shards {
		shards[i] = shard.Load(domain.ShardID(i), topology, rows.Memory{})
		run := domain.AccountRun{First: 1, Count: accounts, AccountSettings: domain.AccountSettings{Owner: 1, Currency: euro, Opening: 1e12}}
		shards[i].Apply(&shard.Entry{Limits: new(domain.DefaultLimits().Shard), Calls: []call.Call{{Request: &call.OpenAccounts{Runs: []domain.AccountRun{run}}}}})
		for n := range confined {
			shards[i].Apply(&shard.Entry{Calls: []call.Call{{Caller: domain.Terminal(0, 1),
				Request: &call.SetConfinement{Terminal: domain.Terminal(1, n+1), Restrictions: domain.Restrictions{Limit: 100, Currency: euro}}}}})
		}
		shards[i].Checkpoint(nowhere{})
	}
	var votes []call.Call
	add := func(c call.Call) { e := &entries[c.Request.Shard(topology)]; e.Calls = append(e.Calls, c) }
	b.ReportAllocs()
	b.ResetTimer()
	for round := range (b.N + batch - 1) / batch {
		b.StopTimer()
		now := domain.Stamp{Lease: domain.LeaseTime(round) * 4e6, Wall: 1.8e18 + domain.WallTime(round)*4e6}
		for _, vote := range votes {
			add(vote)
		}
		votes = votes[:0]
		for range batch {
			proposer, voter := domain.Terminal(1, 1+rand.Uint32N(1e5)), domain.Terminal(2, 1+rand.Uint32N(1e5))
			payer, merchant := domain.AccountID(merchants+2+rand.IntN(accounts-merchants-2)), domain.AccountID(2+rand.IntN(merchants))
			pay := &call.Pay{ID: domain.PaymentID{Time: domain.IDTimeAt(0, now.Wall), Anchor: payer}, Terms: domain.Terms{Voters: []domain.TerminalID{voter},
				Legs: []domain.Leg{{Account: payer, Amount: -100, Currency: euro}, {Account: merchant, Amount: 99, Currency: euro}, {Account: 1, Amount: 1, Currency: euro}}}}
			binary.BigEndian.PutUint64(pay.ID.Key[8:], rand.Uint64())
			pay.Check(proposer)
			for i, leg := range pay.Terms.Legs {
				if topology.ShardOfAccount(leg.Account) != topology.ShardOfAccount(payer) {
					pay.Certain |= 1 << i
				}
			}
			add(call.Call{Caller: proposer, Request: pay})
			votes = append(votes, call.Call{Caller: voter, Request: &call.Vote{ID: pay.ID, Digest: pay.Terms.Digest(pay.ID), Yes: true}})
		}
		var encoded [4][]byte
		for i, s := range shards {
			e := &entries[i]
			for _, other := range shards {
				first, last := s.Ends.Applied(other.Self)+1, other.Ends.Last(s.Self)
				e.Batches = append(e.Batches, link.Batch{From: other.Self, First: first, Messages: other.Ends.Unacknowledged(s.Self, first, last)})
				e.Acks = append(e.Acks, link.Ack{From: other.Self, Through: other.Ends.Applied(s.Self)})
			}
			e.Stamp = now
			e.IDClock = domain.IDTimeAt(0, now.Wall)
			encoded[i] = codec.Append(nil, e)
			*e = shard.Entry{}
		}
		b.StartTimer()
		for i, s := range shards {
			var e shard.Entry
			if err := codec.Decode(encoded[i], &e); err != nil {
				b.Fatal(err)
			}
			s.Apply(&e)
			if round%128 == 0 {
				s.Checkpoint(nowhere{})
			}
		}
	}
}

// BenchmarkRemoteCredit is what the leader of a fee account's shard does for each credit from another: it checks it, logs it and applies it.
func BenchmarkRemoteCredit(b *testing.B) {
	for _, size := range []int{1, 8, 128} {
		b.Run(fmt.Sprint("blocks of ", size), func(b *testing.B) { benchmarkRemoteCredit(b, size) })
	}
}

func benchmarkRemoteCredit(b *testing.B, size int) {
	const fees, batch = 1, 1024
	topology, euro := domain.NewTopology([]domain.ShardID{0, 1}), domain.CurrencyOf("EUR")
	s := shard.Load(topology.ShardOfAccount(fees), topology, rows.Memory{})
	run := domain.AccountRun{First: fees, Count: uint32(min(2*b.N, 2_500_000)), AccountSettings: domain.AccountSettings{Owner: 1, Currency: euro}}
	s.Apply(&shard.Entry{Version: version.This.Newest, Limits: new(domain.DefaultLimits().Shard), Calls: []call.Call{{Request: &call.OpenAccounts{Runs: []domain.AccountRun{run}}}}})
	messages := make([][]byte, batch/size)
	for i := range messages {
		var block commit.Credits
		for range size {
			id := domain.PaymentID{Time: domain.IDTimeAt(0, 1.8e18), Maker: domain.Terminal(1, 1), Anchor: 1 + rand.N[domain.AccountID](1e7)}
			block.Add(&id, "", domain.Leg{Account: fees, Amount: 10, Currency: euro})
		}
		c := codec.Writer(nil)
		c.Begin(&s.Version)
		commit.Messages.Fields(c, new(commit.Message(&block)))
		messages[i] = c.Buffer()
	}
	var logged []byte
	b.ResetTimer()
	for done := 0; done < b.N; done += batch {
		postable, _ := s.Postable(messages)
		e := shard.Entry{Version: s.Version, Stamp: domain.Stamp{Wall: 1.8e18}, Batches: []link.Batch{{From: 1 - s.Self, First: uint64(done/size + 1), Messages: postable}}}
		logged = codec.Append(logged[:0], &e)
		s.Apply(&e)
		if s.Pending() > 65_536 {
			s.Checkpoint(nowhere{})
		}
	}
}

// BenchmarkExpiry is what a coordinator's replica does for each of a great many payments that fall due together.
func BenchmarkExpiry(b *testing.B) {
	topology, euro := domain.NewTopology([]domain.ShardID{0, 1, 2}), domain.CurrencyOf("EUR")
	var on [3]domain.AccountID
	for id := domain.AccountID(1); min(on[0], on[1], on[2]) == 0; id++ {
		on[topology.ShardOfAccount(id)] = id
	}
	s, limits := shard.Load(0, topology, rows.Memory{}), domain.DefaultLimits().Shard
	limits.OpenPayments, limits.InvitationsPerVoter = 4*b.N, 4*b.N
	run := domain.AccountRun{First: on[0], Count: 1, AccountSettings: domain.AccountSettings{Owner: 1, Currency: euro, Opening: 1e12}}
	e := shard.Entry{Limits: &limits, Calls: []call.Call{{Request: &call.OpenAccounts{Runs: []domain.AccountRun{run}}}}}
	for n := range b.N {
		pay := &call.Pay{ID: domain.PaymentID{Time: 1, Anchor: on[0]}, Terms: domain.Terms{VoteTimeout: time.Second + rand.N(time.Second),
			Voters: []domain.TerminalID{domain.Terminal(2, 1+uint32(n%1000))},
			Legs:   []domain.Leg{{Account: on[0], Amount: -2, Currency: euro}, {Account: on[1], Amount: 1, Currency: euro}, {Account: on[2], Amount: 1, Currency: euro}}}}
		binary.BigEndian.PutUint64(pay.ID.Key[8:], uint64(n))
		pay.Check(domain.Terminal(1, 1))
		e.Calls = append(e.Calls, call.Call{Caller: pay.ID.Maker, Request: pay})
	}
	s.Apply(&e)
	s.Checkpoint(nowhere{})
	b.ResetTimer()
	for s.Coordinator.Open() > 0 {
		s.Apply(&shard.Entry{Stamp: domain.Stamp{Lease: 3e9}, Acks: []link.Ack{{From: 1, Through: s.Ends.Last(1)}, {From: 2, Through: s.Ends.Last(2)}}})
		if s.Pending() > 16_384 {
			s.Checkpoint(nowhere{})
		}
	}
}

// Many accounts share a row. If they counted as one, a million could be opened between two checkpoints, and be in memory three times over.
func TestEachOpenedAccountCountsTowardsACheckpoint(t *testing.T) {
	const accounts = 10_000
	s := shard.Load(0, domain.NewTopology([]domain.ShardID{0}), rows.Memory{})
	run := domain.AccountRun{First: 1, Count: accounts, AccountSettings: domain.AccountSettings{Owner: 1, Currency: domain.CurrencyOf("EUR"), Opening: 1}}
	s.Apply(&shard.Entry{Limits: new(domain.DefaultLimits().Shard), Calls: []call.Call{{Request: &call.OpenAccounts{Runs: []domain.AccountRun{run}}}}})
	before := s.Pending()
	s.Checkpoint(nowhere{})
	if before < accounts || s.Pending() != 0 {
		t.Errorf("%d changes were pending, and %d after a checkpoint", before, s.Pending())
	}
}

// BenchmarkClosePeriod is how long a shard of 1.25 million accounts, which have all been paid, applies nothing else.
func BenchmarkClosePeriod(b *testing.B) {
	for _, members := range []int{50, 10_000} {
		b.Run(fmt.Sprint(members, " members"), func(b *testing.B) {
			books, euro := ledger.Load(rows.NewDirtySet(rows.Memory{})), domain.CurrencyOf("EUR")
			for id := range domain.AccountID(1_250_000) {
				books.Open(id+1, domain.AccountSettings{Owner: domain.MemberID(1 + rand.IntN(members)), Currency: euro}, nil, 1, 0)
				books.Credit(domain.Leg{Account: id + 1, Amount: 1, Currency: euro}, &ledger.Cause{Period: 1})
			}
			for b.Loop() {
				books.ClosePeriod(0)
				books.SettlePeriod()
			}
		})
	}
}
