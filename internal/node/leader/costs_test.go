package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestOnlyPaymentsWithManyLargeInvitationsAreHeldToTheRateOfOtherWork(t *testing.T) {
	const proposed, rate = 500, 1000
	for _, c := range []struct {
		voters, fences int
		held           bool
	}{{8, 0, false}, {3, 2, false}, {8, 2, true}} {
		var voters []domain.TerminalID
		for n := range uint32(c.voters) {
			voters = append(voters, domain.Terminal(1, 2+n))
		}
		r := newRig()
		r.Limits.Budget.OtherWork = rate
		r.hear(1, &peer.Presence{Arrived: voters})
		for n := range uint64(proposed) {
			proposal := shardtest.Transfer(hostile, n, 1, 2, 1, voters...)
			terms := &proposal.Request.(*call.Pay).Terms
			for i := range c.fences {
				terms.Fences = append(terms.Fences, domain.Fence{Resource: domain.Resource{Account: domain.AccountID(1 + i)}, Token: domain.Token(1 + n), Holder: hostile})
			}
			r.ask(proposal, time.Second)
		}
		r.passInSteps(time.Second)
		if c.held && r.logged*c.voters > rate || !c.held && r.logged != proposed {
			t.Errorf("in a second, %d of %d payments with %d voters and %d fences were logged", r.logged, proposed, c.voters, c.fences)
		}
	}
}

// Each change writes a page of accounts, which is kept in memory until the next checkpoint.
func TestAMemberChangesDelegatesOnlyHundredsOfTimesASecond(t *testing.T) {
	r := newRig()
	for n := range domain.Revision(5000) {
		change := &call.SetDelegates{OnAccount: call.OnAccount{Account: 1}, Delegates: []domain.MemberID{2}, Replaces: n}
		r.ask(call.Call{Caller: hostile, Request: change}, time.Second)
	}
	r.passInSteps(time.Second)
	if r.logged == 0 || r.logged > 1000 {
		t.Errorf("%d changes were logged in a second", r.logged)
	}
}

func TestPaymentsEnterTheLogMoreSlowlyWhileTheirLinkIsFull(t *testing.T) {
	topology := domain.NewTopology([]domain.ShardID{0, 1})
	accountOn := func(shard domain.ShardID, after domain.AccountID) domain.AccountID {
		id := after + 1
		for topology.ShardOfAccount(id) != shard {
			id++
		}
		return id
	}
	payer := accountOn(0, 0)
	inFirstEntry := func(unacknowledged int, payee domain.ShardID) int {
		r, s := newRig(), shard.Load(0, topology, rows.Memory{})
		for range unacknowledged {
			s.Ends.Send(1, []byte{0}, 0)
		}
		r.Leader = New(r.Config, s, 1)
		for n := range uint64(1000) {
			r.ask(shardtest.Transfer(hostile, n, payer, accountOn(payee, payer), 1), time.Second)
		}
		return len(r.Propose().Calls)
	}
	free := inFirstEntry(0, 1)
	if full, local := inFirstEntry(window, 1), inFirstEntry(2*window, 0); full != free || local != free {
		t.Errorf("an entry holds %d payments, but %d if their link's window is just full, and %d if they need no link", free, full, local)
	}
	if behind := inFirstEntry(2*window, 1); behind > free/4 {
		t.Errorf("an entry holds %d payments, and still %d while a window's worth waits for their link", free, behind)
	}
}

type valueCountingDisk struct {
	rows.Memory
	valuesRead int
}

func (d *valueCountingDisk) Get(key []byte) []byte {
	if rows.Table(key[0]) == rows.Values {
		d.valuesRead++
	}
	return d.Memory.Get(key)
}

func TestADeletionReadsOnlySlotsThatWereFilledAndIsChargedForThem(t *testing.T) {
	const slots = 1000
	for _, every := range []uint32{1, 7, slots} {
		r, disk := newRig(), &valueCountingDisk{Memory: rows.Memory{}}
		s := shard.Load(0, r.shard.Topology, disk)
		r.Leader = New(r.Config, s, 1)
		r.pass(0)
		pool, filled := domain.Resource{Owner: 1, Name: "pool"}, 0
		s.Leases.Declare(pool, 0, lease.Settings{Slots: slots})
		for n := range uint32(slots) {
			granted, _ := s.Leases.Acquire(lease.Key{Resource: pool, Terminal: hostile, Ticket: domain.Ticket(1 + n)}, domain.Serial(1+n), time.Second, 0, true)
			if (n+1)%every == 0 {
				s.Leases.Put(pool, domain.CellOf(n), hostile, domain.Value{Version: 1, Token: granted.Lease.Token})
				filled++
			}
		}
		r.passInSteps(2 * time.Second)
		s.Checkpoint(disk)
		s.Checkpoint(disk)

		disk.valuesRead = 0
		deletion := call.Call{Caller: hostile, Request: &call.DeletePool{OnResource: call.OnResource{Resource: pool}, Replaces: 1}}
		cost := r.cost(deletion)
		tag := r.ask(deletion, time.Second)
		r.pass(time.Millisecond)
		if !r.served(tag) || disk.valuesRead > filled+2 || cost < disk.valuesRead {
			t.Errorf("deleting %d values read %d, cost %d, and was answered %v", filled, disk.valuesRead, cost, r.answers[tag])
		}
		s.Checkpoint(disk)
		disk.Scan(rows.Values.Key(), func(key, _ []byte) { t.Errorf("the value %q is left", key) })
	}
}

// Otherwise a terminal that retries through an outage runs out of deposits, which makes it retry more.
func TestRepeatsCostNoDepositUnlessTheirPaymentHasAborted(t *testing.T) {
	for amount, limited := range map[int64]bool{1: false, 1e9: true} {
		r := newRig()
		r.Limits = domain.DefaultLimits()
		for n := range uint64(500) {
			pay := shardtest.Transfer(honest, n, 2, 1, amount)
			for range 3 { // before it is logged, and after it is settled
				r.ask(pay, time.Second)
				r.ask(pay, time.Second)
				r.pass(time.Millisecond)
			}
		}
		if refused := r.count(refusedAs(domain.Quota)); refused > 0 != limited {
			t.Errorf("of payments of %d, %d attempts were refused", amount, refused)
		}
	}
}
