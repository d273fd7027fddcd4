// Package shardtest runs several shards in memory, with no Raft, leader or
// clock. The test says when time passes and when a link delivers.
package shardtest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
	"github.com/tollgate-clearing/tollgate/internal/shard/link"
	"github.com/tollgate-clearing/tollgate/internal/shard/past"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Operator may make any operator's call.
var Operator = domain.Terminal(0, 1)

// T is the part of a test that a Cluster uses.
type T interface {
	Helper()
	Fatalf(format string, args ...any)
}

// A Link is one direction between two shards. It carries messages, and the
// acknowledgements of those that came the other way.
type Link struct{ From, To domain.ShardID }

// A Cluster keeps two replicas of each shard. One never restarts. The other is
// loaded again from its checkpoint after every entry, and the test fails if
// they ever differ in an answer or a row, or if an entry breaks an invariant.
type Cluster struct {
	// Doubt is that of each entry that has none of its own.
	Doubt commit.Doubt

	Topology *domain.Topology
	Version  version.Number
	Now      domain.Stamp
	// Generation is that of the entries' id clock.
	Generation domain.Generation
	// Delayed links deliver only when Deliver is called.
	Delayed map[Link]bool
	// KnowsAccounts makes credits to other shards' accounts skip their prepare, as when a leader knows the accounts.
	KnowsAccounts bool
	// Applied, if set, is called after each entry.
	Applied func(*shard.Shard)

	t      T
	shards []*replicas
}

type replicas struct {
	steady, restless         *shard.Shard
	steadyDisk, restlessDisk rows.Memory
	log                      [][]byte
	entries                  shard.EntryReader // the steady one's, which wipes whatever it has kept of an earlier entry
}

// New returns a cluster of empty shards with the default limits.
func New(t T, shards int) *Cluster { return NewAt(t, shards, version.This.Newest) }

// NewAt is New at any version.
func NewAt(t T, shards int, v version.Number) *Cluster {
	disks := make([]rows.Memory, shards)
	for i := range disks {
		disks[i] = rows.Memory{}
	}
	c := Load(t, disks)
	c.Version = v
	c.SetLimits(domain.DefaultLimits().Shard)
	return c
}

// Load returns the cluster whose shards have these rows.
func Load(t T, disks []rows.Memory) *Cluster {
	ids := make([]domain.ShardID, len(disks))
	for i := range ids {
		ids[i] = domain.ShardID(i)
	}
	c := &Cluster{Version: version.This.Newest, Topology: domain.NewTopology(ids), Delayed: map[Link]bool{}, t: t}
	for _, id := range ids {
		r := c.add(disks[id])
		c.Now = domain.Stamp{Lease: max(c.Now.Lease, r.steady.Now.Lease), Wall: max(c.Now.Wall, r.steady.Now.Wall)}
	}
	return c
}

// Shard returns a shard, for reading.
func (c *Cluster) Shard(id domain.ShardID) *shard.Shard { return c.shards[id].steady }

// Logs returns the entries that each shard has applied.
func (c *Cluster) Logs() (logs [][][]byte) {
	for _, r := range c.shards {
		logs = append(logs, r.log)
	}
	return logs
}

// Rows returns a copy of every shard's rows. Together they are a consistent cut.
func (c *Cluster) Rows() (disks []rows.Memory) {
	for _, r := range c.shards {
		disks = append(disks, maps.Clone(r.restlessDisk))
	}
	return disks
}

// Account returns the nth account, from 1, of those that a shard would own.
func (c *Cluster) Account(on domain.ShardID, nth int) (id domain.AccountID) {
	for nth > 0 {
		id++
		if c.Topology.ShardOfAccount(id) == on {
			nth--
		}
	}
	return id
}

// Open opens one account.
func (c *Cluster) Open(id domain.AccountID, settings domain.AccountSettings, delegates ...domain.MemberID) call.Answer {
	return c.Call(call.Call{Caller: Operator, Request: &call.OpenAccounts{OnShard: call.OnShard{To: c.Topology.ShardOfAccount(id)},
		Runs: []domain.AccountRun{{First: id, Count: 1, AccountSettings: settings, Delegates: delegates}}}})
}

// SetLimits changes every shard's limits.
func (c *Cluster) SetLimits(limits domain.ShardLimits) {
	for id := range c.shards {
		c.Apply(domain.ShardID(id), shard.Entry{Limits: &limits})
	}
}

// Call checks a call and has its shard answer. No link delivers. A payment is
// shown with its detail, whether or not a leader could tell its outcome yet.
func (c *Cluster) Call(k call.Call) call.Answer {
	c.t.Helper()
	if problem := k.Check(); problem != nil {
		return problem
	}
	id := k.Request.Shard(c.Topology)
	if pay, ok := k.Request.(*call.Pay); ok && c.KnowsAccounts && !pay.Terms.VoteLater {
		for i, leg := range pay.Terms.Legs {
			if on := c.Topology.ShardOfAccount(leg.Account); on != id && !leg.Debit() && c.Shard(on).Ledger.CheckUnprepared(leg) == domain.OK {
				pay.Certain |= 1 << i
			}
		}
	}
	if pay, ok := k.Request.(*call.Pay); ok && pay.Terms.Remittance.Refund() { // as a door does
		pay.Sale = new(domain.Sale)
		if sale, found := c.Call(call.Call{Caller: Operator, Request: &call.Status{ID: *pay.Terms.Remittance.Purpose().Refunds, Detail: true}}).(*domain.Payment); found {
			pay.Sale = commit.SaleOf(sale, pay.Terms.Legs)
		}
	}
	await, awaits := k.Request.(*call.Await)
	accepts := awaits && c.Shard(id).Leases.Unaccepted(lease.Key{Resource: await.Resource, Terminal: k.Caller, Ticket: await.Ticket})
	if accepts || !call.Reads(k.Request) {
		return c.fromHistory(id, k, c.Apply(id, shard.Entry{Calls: []call.Call{k}})[0])
	}
	r := c.shards[id]
	if problem := r.steady.Barred(k); problem != nil {
		return problem
	}
	return c.fromHistory(id, k, c.agreed(r, r.steady.Read(k), r.restless.Read(k)))
}

// fromHistory has both replicas answer a call that their shard has left to history. Nothing is ever sealed here.
func (c *Cluster) fromHistory(id domain.ShardID, k call.Call, answer call.Answer) call.Answer {
	c.t.Helper()
	h, ok := answer.(*call.InHistory)
	if !ok {
		return answer
	}
	r := c.shards[id]
	ask := func(s *shard.Shard) shard.Result {
		reader := past.Reader{Shard: id, Topology: c.Topology, Lineage: s.Lineage(), Recent: s.Ledger.Recent(), Rows: r.restlessDisk}
		answer, err := reader.Answer(k, h)
		if err != nil {
			c.t.Fatalf("shard %d's history: %v", id, err)
		}
		return shard.Result{Answer: answer}
	}
	return c.agreed(r, ask(r.steady), ask(r.restless))
}

// Apply stamps an entry and applies it to both replicas of a shard.
func (c *Cluster) Apply(id domain.ShardID, e shard.Entry) (answers []call.Answer) {
	c.t.Helper()
	r := c.shards[id]
	e.Version = c.Version
	e.Stamp = c.Now
	e.Doubt = cmp.Or(e.Doubt, c.Doubt)
	e.IDClock = domain.IDTimeAt(c.Generation, c.Now.Wall)
	e.Leader = r.steady.Progress
	r.log = append(r.log, codec.Append(nil, &e))
	reused, err := r.entries.Read(r.log[len(r.log)-1])
	if err != nil {
		c.t.Fatalf("entry %+v: %v", e, err)
	}
	steady, restless := r.steady.Apply(reused), r.restless.Apply(c.logged(&e))
	for i := range steady {
		answers = append(answers, c.agreed(r, steady[i], restless[i]))
	}
	if err := r.steady.CheckInvariants(); err != nil {
		c.t.Fatalf("shard %d: %v", id, err)
	}
	if r.restless.Diverged != 0 {
		c.t.Fatalf("shard %d has another checksum for having restarted", id)
	}
	r.restless.Checkpoint(r.restlessDisk)
	r.restless = shard.Load(id, c.Topology, r.restlessDisk)

	// Not every time, so that some rows come and go between two checkpoints.
	if len(r.log)%3 == 0 {
		r.steady.Checkpoint(r.steadyDisk)
		if !maps.EqualFunc(r.steadyDisk, r.restlessDisk, bytes.Equal) {
			c.t.Fatalf("shard %d has other rows for having restarted:\n%s", id, differences(r.steadyDisk, r.restlessDisk))
		}
	}
	if c.Applied != nil {
		c.Applied(r.steady)
	}
	return answers
}

// logged returns an entry as a replica would read it from the log.
func (c *Cluster) logged(e *shard.Entry) *shard.Entry {
	read := new(shard.Entry)
	if err := codec.Decode(codec.Append(nil, e), read); err != nil {
		c.t.Fatalf("entry %+v: %v", e, err)
	}
	return read
}

func (c *Cluster) agreed(r *replicas, steady, restless shard.Result) call.Answer {
	c.t.Helper()
	a, b := answerOf(r.steady, steady), answerOf(r.restless, restless)
	if !bytes.Equal(codec.Append(nil, a), codec.Append(nil, b)) {
		c.t.Fatalf("shard %d answers %+v, but after a restart %+v", r.steady.Self, a, b)
	}
	return a
}

func answerOf(s *shard.Shard, result shard.Result) call.Answer {
	if p := result.Payment; p != nil {
		view := p.View()
		view.Detail = s.DetailOf(p, s.Ends.Trimmed)
		return commit.Told(view)
	}
	return result.Answer
}

func differences(a, b rows.Memory) (text string) {
	all := maps.Clone(a)
	maps.Copy(all, b)
	for _, key := range slices.Sorted(maps.Keys(all)) {
		if !bytes.Equal(a[key], b[key]) {
			text += fmt.Sprintf("%q: %x, or %x\n", key, a[key], b[key])
		}
	}
	return text
}

// Deliver logs what a link has to carry, and reports whether anything was new.
// It sends every unacknowledged message each time, as a new leader would.
func (c *Cluster) Deliver(l Link) bool {
	c.t.Helper()
	from, to := c.Shard(l.From).Ends, c.Shard(l.To).Ends
	if int(l.To) >= c.Shard(l.From).Topology.Shards() {
		return false
	}
	if shards := c.Shard(l.From).Topology.Shards(); shards > c.Shard(l.To).Topology.Shards() {
		c.Apply(l.To, shard.Entry{Split: &shard.Split{Shards: shards}})
	}
	first, last := from.Trimmed(l.To)+1, from.Last(l.To)
	if last == to.Applied(l.From) && from.Applied(l.To) == to.Trimmed(l.From) {
		return false
	}
	c.Apply(l.To, shard.Entry{
		Acks:    []link.Ack{{From: l.From, Through: from.Applied(l.To)}},
		Batches: []link.Batch{{From: l.From, First: first, Messages: from.Unacknowledged(l.To, first, last)}},
	})
	return true
}

// Flow delivers on the links that are not delayed, until they are quiet.
func (c *Cluster) Flow() {
	c.t.Helper()
	for moved := true; moved; {
		moved = false
		for from := range domain.ShardID(len(c.shards)) {
			for to := range domain.ShardID(len(c.shards)) {
				if l := (Link{from, to}); from != to && !c.Delayed[l] && c.Deliver(l) {
					moved = true
				}
			}
		}
	}
}

// Split splits the next shard. Each of the others takes that in when a link first brings it a later message.
func (c *Cluster) Split() {
	c.t.Helper()
	sharding := c.Topology.Sharding()
	id := domain.ShardID(sharding.Count)
	parent := sharding.ParentOf(id)
	c.Apply(parent, shard.Entry{Split: &shard.Split{Shards: sharding.Count}})
	sharding.Count++
	c.Topology = c.Topology.At(sharding)
	c.add(c.shards[parent].restlessDisk)
	c.Apply(parent, *c.Shard(parent).NextSplit(0))
	c.Apply(id, *c.Shard(id).NextSplit(0))
}

func (c *Cluster) add(disk rows.Memory) *replicas {
	id := domain.ShardID(len(c.shards))
	r := &replicas{steadyDisk: maps.Clone(disk), restlessDisk: maps.Clone(disk)}
	r.steady = shard.Load(id, c.Topology, r.steadyDisk)
	r.restless = shard.Load(id, c.Topology, r.restlessDisk)
	c.shards = append(c.shards, r)
	return r
}

// Advance moves both clocks, and gives every shard an entry.
func (c *Cluster) Advance(d time.Duration) {
	c.t.Helper()
	c.Now.Lease = c.Now.Lease.Add(d)
	c.Now.Wall += domain.WallTime(d)
	for id := range c.shards {
		c.Apply(domain.ShardID(id), shard.Entry{})
	}
}

// Euros are the settings of an account with money in it.
func Euros(owner domain.MemberID, opening int64) domain.AccountSettings {
	return domain.AccountSettings{Owner: owner, Currency: domain.CurrencyOf("EUR"), Opening: opening}
}

// IDTime is a time for the ids of a test that ends before the floor first rises.
const IDTime domain.IDTime = 1

// Transfer returns a proposal to move euros, whose id has the number n for its key.
func Transfer(proposer domain.TerminalID, n uint64, from, to domain.AccountID, amount int64, voters ...domain.TerminalID) call.Call {
	eur := domain.CurrencyOf("EUR")
	pay := &call.Pay{ID: domain.PaymentID{Time: IDTime, Maker: proposer, Anchor: from}, Terms: domain.Terms{Proposer: proposer, Voters: voters, VoteTimeout: domain.DefaultVoteTimeout,
		Legs: []domain.Leg{{Account: from, Amount: -amount, Currency: eur, Signer: proposer}, {Account: to, Amount: amount, Currency: eur}}}}
	binary.BigEndian.PutUint64(pay.ID.Key[8:], n)
	return call.Call{Caller: proposer, Request: pay}
}
