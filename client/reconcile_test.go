package client_test

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestOnlyThoseWithAPaymentOnAStatementReadItHoweverOldItIs(t *testing.T) {
	ctx, f := t.Context(), startForgetful(t)
	payee, delegate := f.voter, f.dial("4.1")
	must(payee.SetDelegates(ctx, 2, 4))
	terms := client.Transfer(1, 2, 10, "EUR")
	terms.Reference = "order 7"
	paid, short := f.propose(f.payer, terms), f.propose(f.payer, client.Transfer(1, 2, 2*opening, "EUR"))
	relabelled := paid
	relabelled.Proposer.Number++
	sibling := f.dial(relabelled.Proposer.String())
	want := must(f.payer.Explain(ctx, paid))

	check := func() {
		for _, reader := range []*client.Client{payee, delegate} {
			if got := must(reader.Explain(ctx, relabelled)); !reflect.DeepEqual(got, want) {
				t.Errorf("%v read %+v, and the payer %+v", reader.Self(), got, want)
			}
		}
		f.answers("one that the payee never received", "refused not_found")(payee.Status(ctx, short))
		f.answers("the payee's vote", "refused not_found")(payee.Vote(ctx, paid, want.Detail.Digest, false))
		f.answers("a replay by another terminal", "committed")(sibling.Pay(ctx, relabelled, terms))
		_, err := f.stranger.Status(ctx, relabelled)
		if !errors.Is(err, client.NotFound) || strings.Contains(err.Error(), paid.String()) {
			t.Errorf("a stranger got %v", err)
		}
		if found := find(payee, 2, terms.Reference); !slices.Equal(found, []client.PaymentID{paid}) {
			t.Errorf("found %v, want %v", found, paid)
		}
	}
	check()
	f.awaitDeletion()
	check()
	f.payeeHas(10)
}

func find(c *client.Client, account uint64, reference string) (found []client.PaymentID) {
	for posting, err := range c.Find(context.Background(), account, reference, time.Time{}, time.Time{}) {
		found = append(found, must(posting, err).Payment)
	}
	return found
}

func TestListsAndSearchesGoOnPastEmptyPages(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 500, Owner: 1, Currency: "EUR", OpeningBalance: 1000},
		client.AccountRun{First: 1000, Count: 80_000, Owner: 2, Currency: "EUR"},
		client.AccountRun{First: 501, Count: 10, Owner: 2, Delegates: []uint32{1}, Currency: "EUR"})
	member := localtest.Dial(t, c, "1.1", client.Config{})
	var listed []uint64
	for account, err := range member.Accounts(ctx, 0) {
		listed = append(listed, must(account, err).ID)
	}
	slices.Sort(listed)
	if len(listed) != 510 || len(slices.Compact(listed)) != 510 || listed[509] != 510 {
		t.Errorf("listed %v", listed)
	}

	terms := client.Transfer(1, 2, 1, "EUR")
	terms.Reference = "wanted"
	wanted := must(member.Pay(ctx, member.NewID(terms), terms)).ID
	terms.Reference = "wanted not"
	for range domain.MaxPage {
		must(member.Pay(ctx, member.NewID(terms), terms))
	}
	if found := find(member, 2, "wanted"); !slices.Equal(found, []client.PaymentID{wanted}) {
		t.Errorf("found %v, want %v", found, wanted)
	}
}
