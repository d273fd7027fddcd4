package shard_test

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// A bank is a delegate of many accounts. What it keeps in their values must be within stored_per_member.
func TestValuesOnAccountsCountAsStored(t *testing.T) {
	const most, accounts = 10, 50
	c, bank := shardtest.New(t, 1), domain.Terminal(7, 1)
	limits := domain.DefaultLimits().Shard
	limits.StoredPerMember = most
	c.SetLimits(limits)
	kept := 0
	for id := domain.AccountID(1); id <= accounts; id++ {
		c.Open(id, shardtest.Euros(1, 0), bank.Member())
		on := call.OnResource{Resource: domain.Resource{Account: id}}
		granted := c.Call(call.Call{Caller: bank, Request: &call.Acquire{OnResource: on, Ticket: domain.Ticket(id), Serial: domain.Serial(id), TTL: time.Second}})
		token := granted.(*domain.Standing).Lease.Token
		for _, cell := range []domain.Cell{0, domain.CellOf(0)} {
			put := &call.Put{OnResource: on, Cell: cell, Value: domain.Value{Version: 1, Token: token, Data: make([]byte, domain.MaxValue)}}
			if _, stored := c.Call(call.Call{Caller: bank, Request: put}).(*domain.Value); stored {
				kept++
			}
		}
		c.Advance(2 * time.Second)
	}
	if kept > most {
		t.Errorf("stored_per_member is %d, and one member keeps %d values of 4 KiB", most, kept)
	}
}

func TestAValueOnAnAccountCountsAgainstItsLastWriter(t *testing.T) {
	c, owner, bank := shardtest.New(t, 1), domain.Terminal(1, 1), domain.Terminal(7, 1)
	limits := domain.DefaultLimits().Shard
	limits.StoredPerMember = 1
	c.SetLimits(limits)
	for id := range domain.AccountID(3) {
		c.Open(1+id, shardtest.Euros(1, 0), bank.Member())
	}
	serial := domain.Serial(0)
	write := func(who domain.TerminalID, account domain.AccountID, version uint64, wanted bool) {
		t.Helper()
		serial++
		on := call.OnResource{Resource: domain.Resource{Account: account}}
		granted := c.Call(call.Call{Caller: who, Request: &call.Acquire{OnResource: on, Ticket: 1, Serial: serial, TTL: time.Second}})
		answer := c.Call(call.Call{Caller: who, Request: &call.Put{OnResource: on, Value: domain.Value{Version: version, Token: granted.(*domain.Standing).Lease.Token}}})
		if _, stored := answer.(*domain.Value); stored != wanted {
			t.Fatalf("%s's write on account %d is answered %v", who, account, answer)
		}
		c.Advance(2 * time.Second)
	}
	write(bank, 1, 1, true)
	write(bank, 2, 1, false)
	write(bank, 1, 2, true)
	write(owner, 1, 3, true) // which gives the bank its room back
	write(bank, 2, 1, true)
	write(bank, 1, 4, false)
	c.Call(call.Call{Caller: owner, Request: &call.DeletePool{OnResource: call.OnResource{Resource: domain.Resource{Account: 2}}}})
	write(owner, 3, 1, false)
	write(bank, 3, 1, true)
}
