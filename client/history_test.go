package client_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A forgetful cluster is one shard with a window of two seconds. Member n owns account n.
// Member 1 pays 2, whose terminal may vote, and member 3 has no part in that.
type forgetful struct {
	*testing.T
	cluster                *localcluster.Cluster
	payer, voter, stranger *client.Client
	// doubts counts the attempts that were lost, or answered as unavailable with an unknown fate, as in an election.
	doubts atomic.Int64
}

func startForgetful(t *testing.T) *forgetful {
	t.Parallel()
	limits := domain.DefaultLimits()
	limits.Shard.Window = 2 * time.Second
	limits.Shard.SegmentRows = 8
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3, Limits: &limits})
	localtest.Open(t, c,
		client.AccountRun{First: 1, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: opening},
		client.AccountRun{First: 2, Count: 1, Owner: 2, Currency: "EUR"},
		client.AccountRun{First: 3, Count: 2, Owner: 3, Currency: "EUR", OpeningBalance: opening})
	f := &forgetful{T: t, cluster: c}
	f.payer = f.dial("1.1")
	f.voter = f.dial("2.1")
	f.stranger = f.dial("3.1")
	return f
}

// terms returns the term of each replica.
func (f *forgetful) terms() (terms []uint64) {
	for _, state := range f.cluster.States(f.Context(), f.cluster.Servers()...) {
		terms = append(terms, state.GetTerm())
	}
	return terms
}

func (f *forgetful) dial(name string) *client.Client {
	return localtest.Dial(f, f.cluster, name, client.Config{Observer: client.Observer{Answered: func(a *client.Attempt) {
		problem := a.Response.GetProblem()
		if a.Response == nil || problem.GetCode() == pb.Code_CODE_UNAVAILABLE && problem.Fate != pb.Fate_FATE_REFUSED {
			f.doubts.Add(1)
		}
	}}})
}

// propose takes another id if one expires on its way, as it may on a busy machine.
func (f *forgetful) propose(by *client.Client, terms client.Terms) client.PaymentID {
	for {
		if p := must(by.Propose(f.Context(), by.NewID(terms), terms)); p.Reason != client.Expired {
			return p.ID
		}
	}
}

// busyUntil has the stranger pay itself, so that there is always something to seal.
func (f *forgetful) busyUntil(done func() error) {
	f.Helper()
	localtest.Eventually(f, func(context.Context) error {
		for range 4 {
			f.propose(f.stranger, client.Transfer(3, 4, 1, "EUR"))
		}
		return done()
	})
}

// awaitFloor returns once every id that has been made is too old to start a payment.
func (f *forgetful) awaitFloor() {
	f.Helper()
	newest := client.PaymentID{Anchor: 1, Time: f.payer.Time(), Key: client.NewKey()}
	f.busyUntil(func() error {
		_, err := f.payer.Status(f.Context(), newest)
		return err
	})
}

// segments returns how many files of history each replica has.
func (f *forgetful) segments() (counts []int) {
	for _, id := range f.cluster.Servers() {
		counts = append(counts, len(must(filepath.Glob(filepath.Join(f.cluster.DataDir(id), history.Folder, "*.seg")))))
	}
	return counts
}

// awaitDeletion returns once no replica has a row of any payment that has settled. One segment may have been
// begun and not written, so the next has them all. A replica deletes that one's rows before it writes a third.
func (f *forgetful) awaitDeletion() {
	f.Helper()
	f.awaitFloor()
	want := slices.Max(f.segments()) + 3
	f.busyUntil(func() error {
		if have := f.segments(); slices.Min(have) < want {
			return fmt.Errorf("the replicas have %v segments, want %d", have, want)
		}
		return nil
	})
}

// answers checks a call's outcome, or else the code of its refusal. The call's fate may be unknown only if it may have
// been sent twice since answers itself was called: by the client, or by its door, to a new leader.
func (f *forgetful) answers(what, want string) func(client.Payment, error) {
	var term uint64
	wantsRefusal := strings.HasPrefix(want, "refused ")
	if wantsRefusal {
		term = slices.Min(f.terms()) // the lowest, since the door may not yet have heard of an election
	}
	doubts := f.doubts.Load()
	return func(p client.Payment, err error) {
		f.Helper()
		got := p.State.String()
		if p.State == client.Aborted {
			got += " " + p.Reason.String()
		}
		if err != nil {
			got = err.Error()
		}
		if e, ok := errors.AsType[*client.Error](err); ok && wantsRefusal && (!e.Unknown || f.doubts.Load() > doubts || slices.Max(f.terms()) > term) {
			got = "refused " + e.Code.String()
		}
		if got != want {
			f.Errorf("%s: got %s, want %s", what, got, want)
		}
	}
}

func (f *forgetful) payeeHas(want int64) {
	f.Helper()
	if got := must(f.voter.Account(f.Context(), 2)).Balance.Int64(); got != want {
		f.Errorf("the payee has %d, want %d", got, want)
	}
}

func TestASealedPaymentKeepsItsPromises(t *testing.T) {
	ctx, f := t.Context(), startForgetful(t)
	terms, other := client.Transfer(1, 2, 10, "EUR"), client.Transfer(1, 2, 11, "EUR")
	terms.Voters = []client.Terminal{f.voter.Self()}
	terms.VoteTimeout = 5 * time.Minute
	paid, declined, late := f.propose(f.payer, terms), f.propose(f.payer, terms), f.propose(f.payer, terms)
	digest := func(id client.PaymentID) []byte { return must(f.voter.Explain(ctx, id)).Detail.Digest }
	paidDigest := digest(paid)
	f.answers("a yes", "committed")(f.voter.Vote(ctx, paid, paidDigest, true))
	f.answers("a no", "aborted declined")(f.voter.Vote(ctx, declined, digest(declined), false))
	f.awaitDeletion()
	f.answers("one that is open, though its time is sealed", "pending")(f.payer.Propose(ctx, late, terms))
	f.answers("its yes", "committed")(f.voter.Vote(ctx, late, digest(late), true))
	f.awaitDeletion()

	sibling, operator := f.dial("1.2"), localtest.Operator(t, f.cluster)
	for id, outcome := range map[client.PaymentID]string{paid: "committed", late: "committed", declined: "aborted declined"} {
		for _, reader := range []*client.Client{f.payer, sibling, f.voter, operator} {
			f.answers("status for "+reader.Self().String(), outcome)(reader.Status(ctx, id))
		}
		f.answers("a replay", outcome)(f.payer.Pay(ctx, id, terms))
		f.answers("a cancel", outcome)(f.payer.Cancel(ctx, id))
		f.answers("other terms", "refused id_reused")(f.payer.Pay(ctx, id, other))
		f.answers("the opposite vote", outcome)(f.voter.Vote(ctx, id, digest(id), id == declined))
		f.answers("status after all that", outcome)(f.payer.Wait(ctx, id))
		f.answers("a stranger's status", "refused not_found")(f.stranger.Explain(ctx, id))
		f.answers("a stranger's vote", "refused not_found")(f.stranger.Vote(ctx, id, digest(id), false))
		f.answers("a stranger's replay", "refused not_permitted")(f.stranger.Pay(ctx, id, terms))
	}
	if !slices.Equal(digest(paid), paidDigest) {
		t.Error("the digest has changed")
	}
	f.payeeHas(20)
}

func TestAnIDThatIsKeptTooLongExpires(t *testing.T) {
	ctx, f := t.Context(), startForgetful(t)
	terms := client.Transfer(1, 2, 10, "EUR")
	kept := f.payer.NewID(terms)
	sibling := f.dial("1.2")
	for _, wait := range []func(){f.awaitFloor, f.awaitDeletion} {
		wait()
		f.answers("pay", "aborted expired")(f.payer.Pay(ctx, kept, terms))
		f.answers("cancel", "aborted expired")(f.payer.Cancel(ctx, kept))
		f.answers("status", "aborted expired")(f.payer.Explain(ctx, kept))
		f.answers("another terminal of its member", "aborted expired")(sibling.Status(ctx, kept))
		f.answers("a stranger, as for a payment that was made", "refused not_found")(f.stranger.Status(ctx, kept))
	}
	f.payeeHas(0)
}

func TestAnIDNeedsTheClustersTime(t *testing.T) {
	ctx, f := t.Context(), startForgetful(t)
	terms := client.Transfer(1, 2, 10, "EUR")
	id := f.payer.NewID(terms)
	id.Time += uint64(time.Hour.Milliseconds())
	f.answers("pay, an hour ahead", "refused id_ahead")(f.payer.Pay(ctx, id, terms))
	f.answers("cancel, an hour ahead", "refused id_ahead")(f.payer.Cancel(ctx, id))
	f.answers("status, an hour ahead", "refused not_found")(f.payer.Status(ctx, id))
	id.Time = 0
	f.answers("pay, with no time", "refused malformed")(f.payer.Pay(ctx, id, terms))
	f.answers("status, with no time", "refused malformed")(f.payer.Status(ctx, id))
	f.payeeHas(0)
}

func TestStatementsAndFeedsPageAcrossSegmentsRowsAndMemory(t *testing.T) {
	ctx, f := t.Context(), startForgetful(t)
	// Each burst fills several blocks of postings, and every payment has an amount of its own.
	const payers, each = 8, 50
	var amounts sync.Map
	made := 0
	burst := func() {
		var group sync.WaitGroup
		for range payers {
			first := made + 1
			made += each
			group.Go(func() {
				for amount := int64(first); amount < int64(first+each); amount++ {
					id := f.propose(f.payer, client.Transfer(1, 2, amount, "EUR"))
					f.answers("a payment", "committed")(f.payer.Wait(ctx, id))
					amounts.Store(id, amount)
				}
			})
		}
		group.Wait()
	}
	readAll := func(cursor string, read func(cursor string) (client.Page, error)) (postings []client.Posting) {
		for more := true; more; {
			page := must(read(cursor))
			postings = append(postings, page.Postings...)
			cursor, more = page.Cursor, page.More
		}
		return postings
	}
	// The balances show a posting that is missing, doubled or out of order.
	check := func(what string, oldestFirst []client.Posting) {
		t.Helper()
		var balance int64
		for i, p := range oldestFirst {
			balance += p.Amount
			if amount, _ := amounts.Load(p.Payment); amount != p.Amount || p.Account != 2 || p.Balance.Int64() != balance {
				t.Fatalf("%s: posting %d is %+v, want the amount %v and the balance %d", what, i, p, amount, balance)
			}
		}
		if len(oldestFirst) != made {
			t.Fatalf("%s has %d postings, want %d", what, len(oldestFirst), made)
		}
	}

	burst()
	early := must(f.voter.Feed(ctx, "", 33))
	burst()
	f.awaitDeletion()
	burst()
	for _, limit := range []uint32{37, 200} {
		feed := func(cursor string) (client.Page, error) { return f.voter.Feed(ctx, cursor, limit) }
		statement := readAll("", func(cursor string) (client.Page, error) { return f.voter.Statement(ctx, 2, cursor, limit) })
		slices.Reverse(statement)
		check("the statement", statement)
		all := readAll("", feed)
		check("the feed", all)
		rest := readAll(early.Cursor, feed)
		check("the feed, from a cursor that is older than the segments", slices.Concat(early.Postings, rest))
	}

	// Ranges that meet have each posting once, wherever they meet.
	all := readAll("", func(cursor string) (client.Page, error) { return f.voter.Feed(ctx, cursor, 0) })
	var joined []client.Posting
	dates := []time.Time{{}, all[0].Posted, all[100].Posted, all[made/2].Posted, all[made-100].Posted, {}}
	for i, until := range dates[1:] {
		part := readAll("", func(cursor string) (client.Page, error) {
			return f.voter.StatementBetween(ctx, 2, dates[i], until, cursor, 37)
		})
		slices.Reverse(part)
		if i > 0 && (len(part) == 0 || !part[0].Posted.Equal(dates[i])) {
			t.Fatalf("the range from %v until %v does not begin with the posting of that time: it has %d", dates[i], until, len(part))
		}
		joined = append(joined, part...)
	}
	check("the ranges", joined)
}
