package client_test

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestAConsentCoversOnlyWhatItNames(t *testing.T) {
	self, other := client.Terminal{Member: 12, Number: 3}, client.Terminal{Member: 12, Number: 4}
	consent := client.Consent{
		Debits: []client.Debit{{Account: 7, Currency: "EUR", AtMost: 50}, {Account: 9, Currency: "EUR", AtMost: math.MinInt64}},
		Fences: []client.Fence{{Resource: client.Resource{Name: "job"}, Token: 5}},
	}
	leg := func(account uint64, amount int64, currency string, signer client.Terminal) client.Terms {
		named := client.Leg{Account: 7, Amount: -1, Currency: "EUR", Signer: self}
		return client.Terms{Legs: []client.Leg{named, {Account: account, Amount: amount, Currency: currency, Signer: signer}}}
	}
	fence := func(owner uint32, name string, token uint64, holder client.Terminal) client.Terms {
		return client.Terms{Fences: []client.Fence{{Resource: client.Resource{Owner: owner, Name: name}, Token: token, Holder: holder}}}
	}
	for name, test := range map[string]struct {
		terms   client.Terms
		covered bool
	}{
		"the whole amount":       {leg(7, -50, "EUR", self), true},
		"a credit":               {leg(8, 1000, "EUR", client.Terminal{}), true},
		"another signer's debit": {leg(8, -1000, "EUR", other), true},
		"one more":               {leg(7, -51, "EUR", self), false},
		"the least integer":      {leg(7, math.MinInt64, "EUR", self), false},
		"another currency":       {leg(7, -50, "USD", self), false},
		"another account":        {leg(8, -1, "EUR", self), false},
		"a debit with no signer": {leg(8, -1, "EUR", client.Terminal{}), false},
		"a negative limit":       {leg(9, -1, "EUR", self), false},
		"the lease":              {fence(12, "job", 5, self), true},
		"another holder's lease": {fence(12, "other", 9, other), true},
		"a later token":          {fence(12, "job", 6, self), false},
		"another name":           {fence(12, "other", 5, self), false},
		"another member's name":  {fence(13, "job", 5, self), false},
		"a fence with no holder": {fence(0, "other", 5, client.Terminal{}), false},
	} {
		err := consent.Check(self, test.terms)
		if test.covered && err != nil || !test.covered && !errors.Is(err, client.NotPermitted) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// charge is another's payment, whose debit of 250 EUR from account 7 the fake's client must sign.
var (
	chargeID = client.PaymentID{Proposer: client.Terminal{Member: 66, Number: 1}, Anchor: 7, Key: client.Key{2}}
	charge   = client.Terms{Legs: []client.Leg{
		{Account: 7, Amount: -250, Currency: "EUR", Signer: id.Proposer},
		{Account: 8, Amount: 250, Currency: "EUR"},
	}}
)

func upTo(amount int64) client.Consent {
	return client.Consent{Debits: []client.Debit{{Account: 7, Currency: "EUR", AtMost: amount}}}
}

func TestAVotersYesBecomesANoUnlessItsConsentCoversTheDebit(t *testing.T) {
	for limit, want := range map[int64]bool{0: false, 249: false, 250: true} {
		withFake(t, func(f *fake) {
			overruled := make(chan error, 10)
			f.config.Vote = func(_ context.Context, i client.Invitation) (bool, error) {
				clear(i.Terms.Legs) // what the application does to its copy must not matter
				return true, nil
			}
			f.config.Overruled = func(_ client.Invitation, why error) { overruled <- why }
			if limit > 0 {
				f.config.Consent = func(context.Context, client.Invitation) (client.Consent, error) { return upTo(limit), nil }
			}
			f.dial()
			for range 2 { // a repeat gets the vote that was sent, and not the one that Vote gave
				f.inviteTo(chargeID, charge)
				vote := f.next("vote")
				f.equal(vote.GetVote().Yes, want)
				vote.state(client.Aborted)
			}
			f.equal(len(overruled) == 0, want)
		})
	}
}

func TestAConsentThatFailsCastsNoVote(t *testing.T) {
	withFake(t, func(f *fake) {
		f.config.Vote = func(context.Context, client.Invitation) (bool, error) { return true, nil }
		f.config.Consent = func(context.Context, client.Invitation) (client.Consent, error) {
			return upTo(250), errors.New("the database is down")
		}
		f.dial()
		f.inviteTo(chargeID, charge)
		f.quietFor(time.Minute)
	})
}

func TestAYesByHandIsNotSentUnlessItsConsentCoversTheDebit(t *testing.T) {
	withFake(t, func(f *fake) {
		c, ctx, digest := f.dial(), f.Context(), []byte("digest")
		explain := func(awaited ...*pb.Terminal) {
			f.next("status").reply(&pb.Response{Body: &pb.Response_Payment{Payment: &pb.Payment{
				Id: chargeID.Proto(), State: pb.State_STATE_PENDING, Detail: &pb.PaymentDetail{Terms: charge.Proto(), Digest: digest, AwaitedVoters: awaited}}}})
		}
		for _, vote := range []func() (client.Payment, error){
			func() (client.Payment, error) { return c.Vote(ctx, chargeID, digest, true) },
			func() (client.Payment, error) { return c.Cast(ctx, chargeID, digest, true) },
			func() (client.Payment, error) { return c.Sign(ctx, chargeID, digest, upTo(249)) },
		} {
			result := start(vote)
			explain(c.Self().Proto())
			f.quietFor(time.Second)
			_, err := result()
			f.is(err, client.ErrRefused, client.NotPermitted)
		}

		start(func() (client.Payment, error) { return c.Sign(ctx, chargeID, digest, upTo(250)) })
		explain(c.Self().Proto())
		f.next("vote").state(client.Pending)

		// The yes has been given, so to refuse a repeat would suggest that it had not.
		start(func() (client.Payment, error) { return c.Cast(ctx, chargeID, digest, true) })
		explain()
		f.next("vote").state(client.Pending)
	})
}

func TestAFurtherVoterMustConsentToTheTimeOfAnAuthorisation(t *testing.T) {
	voter, payee := client.Terminal{Member: 5, Number: 1}, chargeID.Proposer
	held := charge
	held.Voters = []client.Terminal{voter}
	held.CaptureWithin = time.Hour
	if err := (client.Consent{}).Check(voter, held); !errors.Is(err, client.NotPermitted) {
		t.Errorf("with no consent: %v", err)
	}
	if err := errors.Join(client.Consent{CaptureWithin: time.Hour}.Check(voter, held), client.Consent{}.Check(payee, held)); err != nil {
		t.Error(err)
	}
}

// A restore lets a proposer give an id other terms.
func TestAVoteAndItsOutcomeAreForOneDigest(t *testing.T) {
	withFake(t, func(f *fake) {
		told := make(chan string, 10)
		f.config.Vote = func(context.Context, client.Invitation) (bool, error) { return true, nil }
		f.config.Overruled = func(client.Invitation, error) {}
		f.config.Outcome = func(i client.Invitation, p client.Payment) { told <- string(i.Digest) + " " + p.State.String() }
		f.dial()
		f.invite()
		f.next("vote").payment(withDigest(client.Pending, "digest"))
		following := f.next("status")

		f.newest().send(&pb.ServerBatch{Invitations: []*pb.Invitation{{Id: id.Proto(), Terms: charge.Proto(), Digest: []byte("other"), RemainingMs: 10_000}}})
		vote := f.next("vote")
		f.equal([]any{vote.GetVote().Yes, string(vote.GetVote().Digest)}, "[false other]")
		vote.state(client.Aborted)
		f.equal(<-told, "other aborted")

		// Had other terms committed, the first invitation must not be told that it has.
		following.payment(withDigest(client.Committed, "other"))
		f.quietFor(time.Second)
		f.equal(len(told), 0)
	})
}
