package client_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestEachOfManyPaymentsHasItsOwnResult(t *testing.T) {
	withFake(t, func(f *fake) {
		c := f.dial()
		proposals := slices.Repeat([]client.Proposal{{ID: id, Terms: terms}}, 5)
		proposals[1].Terms.Memo = "\xff"
		ctx := f.within(200 * time.Millisecond)
		wait := start(func() ([]client.Result, error) { return c.PayAll(ctx, proposals), nil })
		first, third, fourth := f.next("pay"), f.next("pay"), f.next("pay")
		f.next("pay") // the fifth is never answered
		fourth.refuse(client.Unbalanced)
		third.refuse(client.Overloaded)
		first.state(client.Committed)
		f.next("pay").state(client.Aborted)
		results := must(wait())
		f.equal([]any{results[0].State, results[0].Err, results[2].State, results[2].Err}, []any{client.Committed, nil, client.Aborted, nil})
		f.is(results[1].Err, client.Malformed, client.ErrRefused)
		f.is(results[3].Err, client.Unbalanced, client.ErrRefused)
		f.is(results[4].Err, client.ErrUnknown, context.DeadlineExceeded)
	})
}

func TestOnlyThoseOfManyPaymentsThatWereSentAreInDoubt(t *testing.T) {
	for _, closes := range []bool{false, true} {
		withFake(t, func(f *fake) {
			c := f.dial()
			f.newest().send(&pb.ServerBatch{Window: 10})
			f.quietFor(time.Millisecond)
			if closes {
				time.AfterFunc(50*time.Millisecond, c.Close)
			}
			fates := map[bool]int{}
			for _, r := range c.PayAll(f.within(100*time.Millisecond), slices.Repeat([]client.Proposal{{ID: id, Terms: terms}}, 20_000)) {
				f.equal(r.ID, id)
				fates[errors.Is(r.Err, client.ErrRefused)]++
			}
			f.equal(fates, map[bool]int{false: 10, true: 19_990})
			f.equal(len(f.requests), 10)
		})
	}
}

// The program changes and sorts its ballots. Votes still go by the invitations as they came.
func TestVoteAllKeepsTheRulesOfVote(t *testing.T) {
	withFake(t, func(f *fake) {
		asked := make(chan string, 10)
		f.config.Overruled = func(client.Invitation, error) {}
		f.config.VoteAll = func(_ context.Context, ballots []client.Ballot) {
			for i := range ballots {
				b := &ballots[i]
				asked <- string(b.Digest)
				b.Choice = map[string]client.Choice{"no": client.No, "agreed": client.Yes, "theft": client.Yes}[string(b.Digest)]
				b.Consent.Debits = []client.Debit{{Account: 7, Currency: "EUR", AtMost: 250}}
				b.Terms.Legs[0].Amount = -1
			}
			slices.Reverse(ballots)
		}
		f.dial()
		batch := new(pb.ServerBatch)
		for i, digest := range []string{"no", "silent", "agreed", "theft"} {
			batch.Invitations = append(batch.Invitations, &pb.Invitation{Id: id.Proto(), Digest: []byte(digest), RemainingMs: 10_000,
				Terms: client.Transfer(7, 8, 248+int64(i), "EUR").Proto()})
		}
		for range 2 {
			f.newest().send(batch)
			votes := map[string]bool{}
			for range 3 {
				r := f.next("vote")
				votes[string(r.GetVote().Digest)] = r.GetVote().Yes
				r.state(client.Pending)
			}
			f.equal(votes, map[string]bool{"no": false, "agreed": true, "theft": false})
			f.quietFor(time.Second)
		}
		f.equal([]any{<-asked, <-asked, <-asked, <-asked, <-asked, len(asked)}, []any{"no", "silent", "agreed", "theft", "silent", 0})
	})
}

func TestManyPaymentsAndTheirVotesAreEachMadeOnceWhileAServerIsKilled(t *testing.T) {
	c := realCluster(t)
	var asked, told atomic.Int64
	voter := localtest.Dial(t, c, "2.1", client.Config{
		VoteAll: func(_ context.Context, ballots []client.Ballot) {
			asked.Add(int64(len(ballots)))
			for i := range ballots {
				ballots[i].Choice = client.Yes
			}
		},
		Outcome: func(_ client.Invitation, p client.Payment) {
			if p.Committed() {
				told.Add(1)
			}
		},
	})
	payer, sale := localtest.Dial(t, c, "1.1", client.Config{}), terms
	sale.Voters = []client.Terminal{voter.Self()}
	sale.VoteTimeout = time.Minute
	const n = 300
	proposals, ended := slices.Repeat([]client.Proposal{{Terms: sale}}, n), 0
	payer.NewIDs(proposals)
	payer.PayEach(t.Context(), proposals, func(i int, r client.Result) {
		if !r.Committed() || r.ID != proposals[i].ID {
			t.Errorf("payment %d, %s: %+v", i, proposals[i].ID, r)
		}
		ended++
		if ended == n/10 {
			c.Kill(domain.MachineID(payer.Server()))
		}
	})
	localtest.Eventually(t, func(context.Context) error {
		if told.Load() < n {
			return errors.New("the voter has yet to hear of every outcome")
		}
		return nil
	})
	if moved := must(payer.Account(t.Context(), 8)).Balance.Int64() - opening; ended != n || asked.Load() != n || moved != n*250 {
		t.Errorf("of %d payments, %d ended and %d were put to the voter, and %d was moved", n, ended, asked.Load(), moved)
	}
}

func TestAVoteOfABatchIsToldItsOutcomeHoweverLongThatTakes(t *testing.T) {
	withFake(t, func(f *fake) {
		outcomes := make(chan string, 3)
		f.config.Outcome = func(i client.Invitation, p client.Payment) { outcomes <- string(i.Digest) + " " + p.State.String() }
		f.config.VoteAll = func(_ context.Context, ballots []client.Ballot) {
			ballots[0].Choice, ballots[1].Choice = client.Yes, client.Yes
		}
		f.dial()
		f.newest().send(&pb.ServerBatch{Invitations: []*pb.Invitation{
			{Id: id.Proto(), Digest: []byte("slow"), RemainingMs: 10_000}, {Id: id.Proto(), Digest: []byte("quick"), RemainingMs: 10_000}}})
		slow, quick := f.next("vote"), f.next("vote")
		slow.state(client.Pending)
		quick.state(client.Aborted)
		f.equal(<-outcomes, "quick aborted")
		again := f.next("vote")
		f.equal([]any{string(again.GetVote().Digest), again.GetVote().Yes}, []any{"slow", true})
		again.reply(&pb.Response{More: true, Body: &pb.Response_Payment{Payment: &pb.Payment{Id: id.Proto(), State: pb.State_STATE_PENDING}}})
		f.quietFor(time.Minute)
		again.state(client.Committed)
		f.equal(<-outcomes, "slow committed")
	})
}
