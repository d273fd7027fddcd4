package released

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
)

// This file is also built with each release, by testdata/write*_test.go.txt.

const (
	accounts = 32 // the first half are member 1's, and the rest member 2's
	shards   = 2
)

var door = client.Resource{Owner: 1, Name: "door"}

// A story is what a release told its clients, as it wrote some data.
type story struct {
	Books          []string
	Ended          []client.PaymentID
	Authorisations []client.PaymentID // each of 100 cents
	Acts           [shards]int
	Token          uint64 // of the lease that 1.1 holds on the door. 1.2 waits for it, and then 1.3
}

// readBooks asks for all that time does not change. Holds and leases are left out, since they run out.
func (s *story) readBooks(ctx context.Context, t *testing.T, operator, member *client.Client) (books []string) {
	note := func(values ...any) { books = append(books, strings.TrimSpace(fmt.Sprintln(values...))) }
	for id := uint64(1); id <= accounts; id++ {
		a, err := operator.Account(ctx, id)
		check(t, err)
		note("account", id, a.Owner, a.Delegates, a.Currency, a.Floor, a.Balance, a.Frozen)
		for page := (client.Page{More: true}); page.More; {
			page, err = operator.Statement(ctx, id, page.Cursor, 0)
			check(t, err)
			for _, p := range page.Postings {
				note("posting", p.Shard, p.Number, p.Payment, p.Amount, p.Balance, p.Posted.UnixMilli(), p.Reference, p.Period)
			}
		}
	}
	for _, id := range s.Ended {
		p, err := member.Status(ctx, id)
		check(t, err)
		note("payment", id, p.State, p.Reason, p.Captured)
	}
	settlement, err := operator.Settlement(ctx, 1)
	check(t, err)
	for _, p := range settlement.Positions {
		note("position", p.Member, p.Currency, p.Net)
	}
	for shard, count := range s.Acts {
		page, err := operator.Acts(ctx, uint32(shard), client.ByOperators, 0)
		check(t, err)
		for _, act := range page.Acts[:min(count, len(page.Acts))] {
			note("act", shard, act.Number, act.Caller, act.Kind)
		}
	}
	value, err := member.Get(ctx, door)
	check(t, err)
	note("value", value.Version, value.Token, string(value.Data))
	return books
}

func transfer(from, to uint64, cents int64) client.Terms {
	return client.Terms{Legs: []client.Leg{{Account: from, Amount: -cents, Currency: "EUR"}, {Account: to, Amount: cents, Currency: "EUR"}}}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
