package server_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// The payee's shard is down, so the door cannot find out that the stranger is not the payee.
func TestAStrangerIsToldTheSameOfACommittedPaymentAsOfAnAbsentOne(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 20, Owner: 1, Currency: "EUR", OpeningBalance: 1000})
	var on [2]uint64
	for account := range domain.AccountID(20) {
		on[c.Topology.ShardOfAccount(account+1)] = uint64(account + 1)
	}
	till, terms := localtest.Dial(t, c, "1.1", client.Config{}), client.Transfer(on[0], on[1], 1, "EUR")
	p, err := till.Pay(t.Context(), till.NewID(terms), terms)
	check(t, err)
	// The words are the door's. The error has the client's own if its time runs out during an attempt.
	var lastRefusal atomic.Value
	observer := client.Observer{Answered: func(a *client.Attempt) {
		if problem := a.Response.GetProblem(); problem != nil && a.Request.GetStatus() != nil {
			lastRefusal.Store(problem.Message)
		}
	}}
	stranger, absent := localtest.Dial(t, c, "2.1", client.Config{Observer: observer}), till.NewID(terms)
	expect := func(want client.Code) {
		t.Helper()
		var told []string
		for _, id := range []client.PaymentID{p.ID, absent} {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			_, err := stranger.Status(ctx, id)
			said, ok := errors.AsType[*client.Error](err)
			if !ok || said.Code != want {
				t.Fatalf("payment %v gave error %v, want %v", id, err, want)
			}
			words, _ := lastRefusal.Swap("").(string)
			told = append(told, strings.ReplaceAll(words, id.String(), "ID"))
		}
		if told[0] != told[1] || told[0] == "" {
			t.Errorf("the committed payment gave %q, and the absent one %q", told[0], told[1])
		}
	}
	expect(client.NotFound)
	_, err = till.SetDelegates(t.Context(), on[0], 3)
	check(t, err)
	delegate := localtest.Dial(t, c, "3.1", client.Config{})

	c.Kill(2)
	expect(client.Unavailable)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if read, err := delegate.Status(ctx, p.ID); !read.Committed() {
		t.Errorf("a reader of the account whose shard is up got %+v, %v", read, err)
	}
}
