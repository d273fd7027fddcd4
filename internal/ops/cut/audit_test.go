package cut_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut/cuttest"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

var payer, voter = domain.Terminal(1, 1), domain.Terminal(2, 1)

// payments is more than RangeChecksums lists, so finding one takes a prefix.
const payments = 600

// A scene is two shards, after many payments from an account on the first to one on the second.
type scene struct {
	*shardtest.Cluster
	from, to domain.AccountID
}

func newScene(t *testing.T) scene {
	c := shardtest.New(t, 2)
	s := scene{c, c.Account(0, 1), c.Account(1, 1)}
	c.Open(s.from, shardtest.Euros(1, 1_000_000))
	c.Open(s.to, shardtest.Euros(2, 0))
	var calls []call.Call
	for n := range uint64(payments) {
		calls = append(calls, s.pay(n))
	}
	c.Apply(0, shard.Entry{Calls: calls})
	c.Flow()
	return s
}

func (s scene) pay(n uint64, voters ...domain.TerminalID) call.Call {
	return shardtest.Transfer(payer, n, s.from, s.to, 7, voters...)
}

func (s scene) id(n uint64) domain.PaymentID { return s.pay(n).Request.(*call.Pay).ID }

func (s scene) vote(n uint64, yes bool) {
	s.Call(call.Call{Caller: voter, Request: &call.Vote{ID: s.id(n), Yes: yes, Digest: s.pay(n, voter).Request.(*call.Pay).Terms.Digest(s.id(n))}})
}

func edit[T any, P interface {
	*T
	codec.Value
}](disk rows.Memory, key []byte, change func(P)) {
	row := P(new(T))
	rows.Decode(key, disk.Get(key), row)
	change(row)
	disk.Set(key, rows.Encode(version.This.Newest, row))
}

// enrich adds 1 to a shard's first account.
func enrich(disk rows.Memory) {
	edit(disk, rows.Accounts.Key(0), func(s *ledger.AccountPage) { (*s)[0].Balance = (*s)[0].Balance.Plus(domain.SumOf(1)) })
}

// expect wants one difference for each phrase, and no other.
func expect(t *testing.T, r *cut.AuditReport, phrases ...string) {
	t.Helper()
	for _, phrase := range phrases {
		if !slices.ContainsFunc(r.Differences, func(d string) bool { return strings.Contains(d, phrase) }) {
			t.Errorf("no difference says %q", phrase)
		}
	}
	if t.Failed() || len(r.Differences) != len(phrases) || len(r.Unchecked) > 0 {
		t.Fatal(r)
	}
}

func TestMoneyOnItsWayIsCounted(t *testing.T) {
	s := newScene(t)
	s.Call(s.pay(1000, voter))
	s.Call(s.pay(1001, voter))
	s.Call(s.pay(1002, voter))
	s.Flow()
	s.vote(1000, true)
	s.vote(1001, false)

	for _, want := range []string{"7", "0", "0"} { // decided; applied; acknowledged
		r := cuttest.Audit(s.Rows())
		expect(t, r)
		if r.Money["EUR"].OnItsWay.String() != want || r.Payments != payments+3 || r.Committed != payments+1 || r.Accounts != 2 {
			t.Fatalf("want %s on its way:\n%s", want, r)
		}
		_ = s.Deliver(shardtest.Link{From: 0, To: 1}) || s.Deliver(shardtest.Link{From: 1, To: 0})
	}
}

func TestAuditSaysWhoCreatedMoney(t *testing.T) {
	s := newScene(t)
	open := func(operator uint32, id domain.AccountID, settings domain.AccountSettings) {
		s.Call(call.Call{Caller: domain.Terminal(0, operator), Request: &call.OpenAccounts{Runs: []domain.AccountRun{{First: id, Count: 1, AccountSettings: settings}}}})
	}
	settlement := shardtest.Euros(3, 0)
	settlement.Floor = -500
	open(2, s.Account(0, 2), shardtest.Euros(3, 1e15))
	open(2, s.Account(0, 3), settlement)
	open(3, s.from, shardtest.Euros(1, 1_000_000)) // it is open already

	r := cuttest.Audit(s.Rows())
	expect(t, r)
	if !strings.Contains(r.String(), `EUR: opened with 10000000010000.00; 10000000010000.00 in accounts and 0.00 on its way.
  operator 0.1 created 10000.00 in 2 accounts, and allowed overdrafts of 0.00.
  operator 0.2 created 10000000000000.00 in 2 accounts, and allowed overdrafts of 5.00.
Money is`) {
		t.Fatal(r)
	}
}

func TestAuditSaysWhoLoweredAFloor(t *testing.T) {
	s := newScene(t)
	for i, floor := range []int64{-500, -100, -300} {
		s.Call(call.Call{Caller: domain.Terminal(0, uint32(i+2)), Request: &call.SetControls{
			OnAccount: call.OnAccount{Account: s.from}, Controls: domain.Controls{Floor: floor}, Replaces: domain.Revision(i)}})
	}
	r := cuttest.Audit(s.Rows())
	expect(t, r)
	if !strings.Contains(r.String(), `  operator 0.2 created 0.00 in 0 accounts, and allowed overdrafts of 5.00.
  operator 0.4 created 0.00 in 0 accounts, and allowed overdrafts of 2.00.
`) {
		t.Error(r)
	}

	disks := s.Rows()
	edit(disks[0], rows.Accounts.Key(0), func(page *ledger.AccountPage) { (*page)[0].Floor = -900 })
	expect(t, cuttest.Audit(disks), "has a floor of -9.00, but the acts on record make it -3.00")
}

func TestPlantedDifferences(t *testing.T) {
	s := newScene(t)
	settled := s.id(123).AppendKey(rows.Settled.Key())
	credit := fmt.Sprintf("+0.07 EUR on account %d for payment %s", s.to, s.id(123))

	t.Run("a balance", func(t *testing.T) {
		disks := s.Rows()
		enrich(disks[1])
		expect(t, cuttest.Audit(disks),
			fmt.Sprintf("shard 1: account %d has a balance of 42.01, but its opening balance and postings make 42.00", s.to),
			"EUR is not conserved: accounts were opened with 10000.00, and there is now 10000.01")
	})
	t.Run("an abort that was posted", func(t *testing.T) {
		disks := s.Rows()
		edit(disks[0], settled, func(r *commit.Record) { r.State = domain.Aborted })
		expect(t, cuttest.Audit(disks), "shard 1's postings are not what shard 0 committed: only the ledger has "+credit, "only the ledger has -0.07 EUR")
	})
	t.Run("a commit that was not posted", func(t *testing.T) {
		disks := s.Rows()
		disks[0].Set(s.id(9999).AppendKey(rows.Settled.Key()), disks[0].Get(settled))
		expect(t, cuttest.Audit(disks), "only the coordinator has "+credit, "only the coordinator has -0.07 EUR")
	})
	t.Run("a posting", func(t *testing.T) {
		disks := s.Rows()
		edit(disks[1], rows.Postings.Key(3), func(page *ledger.Page) { (*page)[5].Balance = domain.SumOf(1) })
		expect(t, cuttest.Audit(disks), fmt.Sprintf("posting 102 shows account %d at 0.01, and should at 7.14", s.to))
	})
	t.Run("money that no act created", func(t *testing.T) {
		disks := s.Rows()
		disks[0].Delete(rows.Acts.Key(0, 1))
		expect(t, cuttest.Audit(disks), "the record has 0 of the operators' 1 acts",
			fmt.Sprintf("posting 1 opens account %d with 10000.00 in the name of act 1, which did not", s.from),
			fmt.Sprintf("account %d was opened by no act on record", s.from),
			"EUR is not conserved: accounts were opened with 0.00, and there is now 10000.00")
	})
	t.Run("an opening balance that was not posted", func(t *testing.T) {
		disks := s.Rows()
		edit(disks[1], rows.Acts.Key(0, 1), func(act *call.Act) { act.Request.(*call.OpenAccounts).Runs[0].Opening = 5 })
		expect(t, cuttest.Audit(disks), "has other settings than act 1 opened it with", "has no posting of the 0.05 that act 1 opened it with",
			"EUR is not conserved: accounts were opened with 10000.05")
	})
	t.Run("an account that is gone", func(t *testing.T) {
		disks := s.Rows()
		edit(disks[1], rows.Acts.Key(0, 1), func(act *call.Act) {
			request := act.Request.(*call.OpenAccounts)
			request.Runs = append(request.Runs, domain.AccountRun{First: s.Account(1, 2), Count: 1})
		})
		expect(t, cuttest.Audit(disks), fmt.Sprintf("act 1 opened account %d, which does not exist", s.Account(1, 2)))
	})
	t.Run("one replica", func(t *testing.T) {
		c, servers := cuttest.New(s.Rows(), 3)
		edit(servers[0].Rows, settled, func(r *commit.Record) { r.State = domain.Aborted })
		enrich(servers[3].Rows)
		expect(t, c.Audit(t.Context()), // and the odd ones out do not speak for their shards
			fmt.Sprintf("has row %x of table 's'", settled[1:]),
			fmt.Sprintf("shard 1: replicas differ: only server 4 has account %d (member 2's, balance 4033 at posting 576", s.to))
	})
}

func TestShardRolledBack(t *testing.T) {
	s := newScene(t)
	s.Call(s.pay(1000, voter))
	s.Flow()
	old := s.Rows()
	s.vote(1000, false)
	s.Flow()
	expect(t, cuttest.Audit([]rows.Memory{s.Rows()[0], old[1]}),
		"shard 1 still holds money for payment "+s.id(1000).String(), "messages from shard 0, which has sent")
}

func TestUnreadServersNeverPass(t *testing.T) {
	disks := newScene(t).Rows()
	for calls := range 3 { // the speaker dies before each of its steps
		c, servers := cuttest.New(disks, 3)
		servers[0].CallsLeft = calls
		if r := c.Audit(t.Context()); r.Passed() || len(r.Differences) > 0 || !strings.Contains(r.String(), "server 1 of shard 0: it is down") {
			t.Errorf("after %d calls:\n%s", calls, r)
		}
	}
	disks[1].Set(rows.Postings.Key(0), []byte{0xff})
	if r := cuttest.Audit(disks); r.Passed() || !strings.Contains(r.String(), "malformed") {
		t.Errorf("with a row that does not decode:\n%s", r)
	}
}
