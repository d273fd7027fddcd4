package client_test

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestPendingPaymentIsNeverRefused(t *testing.T) {
	withFake(t, func(f *fake) {
		result := pay(f.Context(), f.dial())
		f.next("pay").state(client.Pending)
		f.next("status").refuse(client.NotPermitted)
		p, err := result()
		f.is(err, client.ErrUnknown)
		f.equal(p.ID, id)
	})
}

func TestLongWaitAsksOnceForEachStream(t *testing.T) {
	withFake(t, func(f *fake) {
		notified := make(chan *pb.Payment, 1)
		f.config.Observer.Notified = func(p *pb.Payment, _ time.Time) { notified <- p }
		more := func(r request) {
			r.reply(&pb.Response{More: true, Body: &pb.Response_Payment{Payment: &pb.Payment{Id: id.Proto(), State: pb.State_STATE_PENDING}}})
		}
		result := pay(f.Context(), f.dial())
		first := f.next("pay")
		more(first)
		f.quietFor(5 * time.Minute)
		first.crash()
		second := f.next("status")
		f.equal(second.GetStatus(), &pb.StatusRequest{Id: id.Proto(), Wait: true})
		more(second)
		f.quietFor(5 * time.Minute)
		second.state(client.Committed)
		f.equal(must(result()).State, client.Committed)
		f.equal(len(notified), 1)
	})
}

// invite asks for a vote on terms that take nothing from the voter.
func (f *fake) invite() {
	signed := client.Transfer(7, 8, 250, "EUR")
	signed.Legs[0].Signer = chargeID.Proposer
	f.inviteTo(id, signed)
}

func (f *fake) inviteTo(id client.PaymentID, terms client.Terms) {
	f.newest().send(&pb.ServerBatch{Invitations: []*pb.Invitation{
		{Id: id.Proto(), Terms: terms.Proto(), Digest: []byte("digest"), RemainingMs: 10_000}}})
}

func TestRepeatedInvitationGetsTheSameVote(t *testing.T) {
	shorttest.Skip(t)
	withFake(t, func(f *fake) {
		var asked atomic.Int32
		outcomes := make(chan client.Payment, 10)
		f.config.Vote = func(context.Context, client.Invitation) (bool, error) {
			time.Sleep(time.Second)
			return asked.Add(1) == 1, nil // it would say no the second time
		}
		f.config.Outcome = func(_ client.Invitation, p client.Payment) { outcomes <- p }
		f.dial()

		f.invite()
		f.invite() // while it thinks
		vote := f.next("vote")
		f.equal([]any{vote.GetVote().Yes, string(vote.GetVote().Digest)}, "[true digest]")
		vote.state(client.Committed)
		f.equal((<-outcomes).State, client.Committed)

		f.invite() // after the outcome
		again := f.next("vote")
		f.equal(again.GetVote().Yes, true)
		again.state(client.Committed)
		f.quietFor(time.Minute)
		f.equal([]int{int(asked.Load()), len(outcomes)}, "[1 0]")
	})
}

func TestVoterThatFailsCastsNoVoteAndIsAskedAgain(t *testing.T) {
	withFake(t, func(f *fake) {
		var asked atomic.Int32
		f.config.Vote = func(context.Context, client.Invitation) (bool, error) {
			if asked.Add(1) == 1 {
				return true, errors.New("the database is down")
			}
			return false, nil
		}
		f.dial()
		f.invite()
		f.quietFor(time.Second)
		f.invite()
		f.equal(f.next("vote").GetVote().Yes, false)
	})
}

func TestIdleListenerComesBack(t *testing.T) {
	shorttest.Skip(t)
	withFake(t, func(f *fake) {
		f.config.Vote = func(context.Context, client.Invitation) (bool, error) { return true, nil }
		f.dial()
		f.newest().crash()
		time.Sleep(200 * time.Millisecond)
		f.invite()
		f.equal(f.next("vote").server == 1, false)
	})
}

func TestNewIDIsAnchoredAtThePayerWhoSignsLaterAndOrderedByTime(t *testing.T) {
	shorttest.Skip(t)
	withFake(t, func(f *fake) {
		c := f.dial()
		legs := client.Terms{Legs: []client.Leg{{Account: 1, Amount: 5}, {Account: 2, Amount: -3}, {Account: 3, Amount: -2}}}
		first := c.NewID(legs)
		time.Sleep(time.Millisecond)
		f.equal(first.Anchor, 2)
		legs.Legs[1].Signer = c.Self()
		legs.Legs[2].Signer = client.Terminal{Member: 77, Number: 1}
		f.equal(c.NewID(legs).Anchor, 3)
		f.equal(first.Key.String()[:13] < c.NewID(legs).Key.String()[:13], true)
		f.equal(first.Key[6]>>4, 7)
		f.equal(must(client.ParsePaymentID(first.String())), first)
	})
}

func TestTheWindowHoldsBackProposalsButNotWhatFinishesThem(t *testing.T) {
	withFake(t, func(f *fake) {
		c := f.dial()
		f.newest().send(&pb.ServerBatch{Window: 1})
		f.quietFor(time.Millisecond)
		pay(f.Context(), c)
		open := f.next("pay")

		_, err := pay(f.within(100*time.Millisecond), c)()
		f.is(err, client.ErrRefused, client.Overloaded, context.DeadlineExceeded)
		pay(f.Context(), c)
		f.quietFor(100 * time.Millisecond)
		start(func() (client.Payment, error) { return c.Capture(f.Context(), id) })
		f.next("vote")

		open.state(client.Committed)
		served := time.Now()
		f.next("pay")
		f.equal(time.Since(served), "0s")

		// A raw request is not held back.
		f.is(must(c.Conn(f.Context())).Send(&pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{}}}))
		f.next("get")
	})
}

// Its door has stopped answering calls. However often its callers give up and try again, it adds none.
func TestABusyTerminalIsRefusedThroughAnOutageAndRecovers(t *testing.T) {
	withFake(t, func(f *fake) {
		c := f.dial()
		f.newest().send(&pb.ServerBatch{Window: 2})
		f.quietFor(time.Millisecond)
		for i := range 100 {
			_, err := pay(f.within(20*time.Millisecond), c)()
			if i >= 2 {
				f.is(err, client.ErrRefused, client.Overloaded)
			}
		}
		f.equal(len(f.requests), 2)
		f.next("pay").refuse(client.Unavailable)
		f.next("pay").refuse(client.Unavailable)
		result := pay(f.Context(), c)
		f.next("pay").state(client.Committed)
		must(result())
	})
}

// A client tells by the digests alone whether an id has been given other terms, so it would miss that if they were all empty.
func TestAnswersAboutAPaymentCarryItsDigest(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 7, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: opening})
	till, terms := localtest.Dial(t, c, "1.1", client.Config{}), client.Transfer(7, 8, 1, "EUR")
	terms.VoteLater, terms.VoteTimeout = true, 5*time.Minute
	id := till.NewID(terms)
	for _, request := range []*pb.Request{
		{Body: &pb.Request_Pay{Pay: &pb.PayRequest{Id: id.Proto(), Terms: terms.Proto()}}},
		{Body: &pb.Request_Vote{Vote: &pb.VoteRequest{Id: id.Proto(), Yes: true}}},
		{Body: &pb.Request_Status{Status: &pb.StatusRequest{Id: id.Proto()}}},
	} {
		got := must(till.Do(t.Context(), request)).GetPayment().Digest
		if want := must(till.Explain(t.Context(), id)).Detail.Digest; len(got) == 0 || !bytes.Equal(got, want) {
			t.Errorf("{%v} was answered with the digest %x, and the terms have %x", request, got, want)
		}
	}
}
