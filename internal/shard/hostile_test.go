package shard_test

import (
	"encoding/binary"
	"math"
	"sort"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func revoke(c *shardtest.Cluster, on domain.ShardID, terminal domain.TerminalID) {
	c.Call(call.Call{Caller: shardtest.Operator, Request: &call.Revoke{OnShard: call.OnShard{To: on}, Terminal: terminal}})
}

func TestAnAccompliceCannotFinishARevokedTerminalsPayment(t *testing.T) {
	c, accomplice := shardtest.New(t, 1), domain.Terminal(2, 1)
	c.Open(1, shardtest.Euros(1, 100))
	c.Open(2, shardtest.Euros(2, 0))
	p := c.Call(shardtest.Transfer(payer, 1, 1, 2, 100, accomplice)).(*domain.Payment)
	revoke(c, 0, payer)
	p = c.Call(call.Call{Caller: accomplice, Request: &call.Vote{ID: p.ID, Digest: p.Detail.Digest, Yes: true}}).(*domain.Payment)
	if want := (domain.Outcome{State: domain.Aborted, Reason: domain.Revoked, Culprit: payer}); p.Outcome != want {
		t.Errorf("got %+v", p.Outcome)
	}
}

func TestAShardThatMissedARevocationCannotDebitOneThatDidNot(t *testing.T) {
	c := shardtest.New(t, 2)
	from, to := c.Account(0, 1), c.Account(1, 1)
	c.Open(from, shardtest.Euros(1, 100))
	c.Open(to, shardtest.Euros(2, 0))
	revoke(c, 0, payer)
	pay := shardtest.Transfer(payer, 1, from, to, 100)
	pay.Request.(*call.Pay).ID.Anchor = to
	c.Call(pay)
	c.Flow()
	if p := c.Call(pay).(*domain.Payment); p.Reason != domain.Revoked {
		t.Errorf("got %+v", p.Outcome)
	}
}

// The entry that ends a lease recalls or unblocks all that is tied to it.
func TestAMemberCanTieOnlyItsShareOfPaymentsToLeases(t *testing.T) {
	const share, tries = 16_384, 16_400
	account, voter := domain.Resource{Account: 1}, domain.Terminal(2, 1)
	for name, fences := range map[string][]domain.Fence{"blocked": nil, "pinned": {{Resource: account, Token: 1, Holder: payer}}} {
		disk := rows.Memory{}
		topology, limits := domain.NewTopology([]domain.ShardID{0}), domain.DefaultLimits().Shard
		limits.InvitationsPerVoter = 10 * tries
		s := shard.Load(0, topology, disk)
		s.Ledger.Open(1, shardtest.Euros(1, 1e6), nil, 1, 0)
		s.Ledger.WriteChanged()
		s.Ledger.Open(2, shardtest.Euros(2, 0), nil, 1, 0)
		s.Ledger.WriteChanged()
		var key uint64
		tie := func(ticket domain.Ticket) {
			calls := []call.Call{{Caller: payer, Request: &call.Acquire{OnResource: call.OnResource{Resource: account}, Ticket: ticket, Serial: domain.Serial(ticket), TTL: time.Minute}}}
			for range tries {
				key++
				calls = append(calls, shardtest.Transfer(payer, key, 1, 2, 1, voter))
				calls[len(calls)-1].Request.(*call.Pay).Terms.Fences = fences
			}
			before := s.Coordinator.Open()
			s.Apply(&shard.Entry{Limits: &limits, Calls: calls})
			if s.Coordinator.Open()-before != share {
				t.Fatalf("%s: %d of %d were taken, want %d", name, s.Coordinator.Open()-before, tries, share)
			}
		}
		tie(1)
		// The share comes back when the lease ends, also after a restart.
		s.Checkpoint(disk)
		s = shard.Load(0, topology, disk)
		s.Apply(&shard.Entry{Calls: []call.Call{{Caller: payer, Request: &call.Release{OnResource: call.OnResource{Resource: account}, Token: 1}}}})
		if fences != nil {
			fences = []domain.Fence{{Resource: account, Token: 2, Holder: payer}}
		}
		tie(2)
	}
}

type countingDisk struct {
	rows.Memory
	scanned int
}

func (d *countingDisk) ScanWhile(prefix []byte, visit func(key, value []byte) bool) {
	d.Memory.ScanWhile(prefix, func(key, value []byte) bool { d.scanned++; return visit(key, value) })
}

// Ids that are dated in the future are all looked at when their moment comes.
func TestARangeOfKeysFilledInAdvanceIsNotReadToItsEnd(t *testing.T) {
	const filled, moment = 40_000, 50 * time.Second
	cancel := func(n uint64) call.Call {
		id := domain.PaymentID{Maker: payer, Anchor: 1}
		id.Time = id.Time.Add(moment)
		binary.BigEndian.PutUint64(id.Key[8:], n)
		return call.Call{Caller: payer, Request: &call.Cancel{ID: id}}
	}
	disk, topology := &countingDisk{Memory: rows.Memory{}}, domain.NewTopology([]domain.ShardID{0})
	s, entry := shard.Load(0, topology, disk), new(shard.Entry)
	for n := range uint64(filled) {
		entry.Calls = append(entry.Calls, cancel(n))
	}
	s.Apply(entry)
	s.Checkpoint(disk)

	s = shard.Load(0, topology, disk)
	s.Apply(&shard.Entry{IDClock: domain.IDTime(0).Add(moment)})
	if last := cancel(filled - 1).Request.(*call.Cancel).ID; s.Coordinator.Find(last) == nil {
		t.Error("an id was forgotten")
	}
	if disk.scanned == 0 || disk.scanned >= filled {
		t.Errorf("%d of %d rows were read", disk.scanned, filled)
	}
}

// Every replica works the answer out, and a door counts the request as a light one.
func TestDeclaringAFullPoolAgainListsFew(t *testing.T) {
	pool := call.OnResource{Resource: domain.Resource{Owner: 1, Name: "pool"}}
	declare := call.Call{Caller: payer, Request: &call.DeclarePool{OnResource: pool, Slots: crowd / 2}}
	c := crowded(t, func(n uint64) call.Call {
		if n == 0 {
			return declare
		}
		return call.Call{Caller: payer, Gateway: true, Request: &call.Acquire{OnResource: pool, Ticket: domain.Ticket(n), TTL: time.Minute, WaitLimit: time.Minute}}
	})
	if s := c.Call(declare).(*domain.ResourceState); s.HolderCount != crowd/2 || len(s.Holders) != 10 || len(s.Waiters) != 10 {
		t.Errorf("%d of %d holders are listed, and %d waiters", len(s.Holders), s.HolderCount, len(s.Waiters))
	}
}

func TestTheHighestVersionThatAThiefCanNameHasASuccessor(t *testing.T) {
	for name, set := range map[string]func(replaces domain.Revision) call.Call{
		"a budget": func(replaces domain.Revision) call.Call {
			return call.Call{Caller: shardtest.Operator, Request: &call.SetBudget{For: domain.TotalScope, Replaces: replaces}}
		},
		"inviters": func(replaces domain.Revision) call.Call {
			return call.Call{Caller: domain.Terminal(1, 1), Request: &call.SetInviters{Replaces: replaces}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := shardtest.New(t, 1)
			c.Advance(60 * 365 * 24 * time.Hour)
			refusal := func(replaces domain.Revision) *domain.Problem {
				problem, _ := c.Call(set(replaces)).(*domain.Problem)
				return problem
			}
			reached := domain.Revision(sort.Search(math.MaxUint32, func(n int) bool { return refusal(domain.Revision(n)) != nil }))
			problem := refusal(reached)
			if problem.Reason != domain.Unavailable {
				t.Fatalf("the change after version %d is refused for good: %v", reached, problem)
			}
			c.Advance(problem.RetryAfter)
			if problem := refusal(reached); problem != nil {
				t.Error("after the wait that it was told of:", problem)
			}
		})
	}
}
