package client_test

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestAnAuthorisationIsCapturedLongAfterItsTimeIsSealed(t *testing.T) {
	const month = 30 * 24 * time.Hour
	ctx, f := t.Context(), startForgetful(t)
	payee, till := f.voter, f.dial("2.2")
	terms := client.Terms{CaptureWithin: month, VoteTimeout: 5 * time.Minute, Legs: []client.Leg{
		{Account: 1, Amount: -50, Currency: "EUR", Signer: f.payer.Self()}, {Account: 2, Amount: 48, Currency: "EUR"}, {Account: 4, Amount: 2, Currency: "EUR"},
	}}
	id := f.propose(payee, terms)
	digest := must(f.payer.Explain(ctx, id)).Detail.Digest
	consent := client.Consent{Debits: []client.Debit{{Account: 1, Currency: "EUR", AtMost: 50}}}
	f.answers("a yes that knows nothing of the month", "refused not_permitted")(f.payer.Sign(ctx, id, digest, consent))
	f.answers("an early capture", "refused busy")(till.Capture(ctx, id))
	consent.CaptureWithin = month
	f.answers("a yes", "authorised")(f.payer.Sign(ctx, id, digest, consent))

	f.awaitDeletion()
	f.answers("a repeat", "authorised")(till.Pay(ctx, id, terms))
	f.answers("a no", "refused not_permitted")(f.payer.Vote(ctx, id, digest, false))
	f.answers("a capture", "committed")(till.CapturePart(ctx, id, 30))
	// It has settled below the floor, so history answers these.
	if p := must(payee.CapturePart(ctx, id, 30)); !p.Committed() || p.Captured != 30 {
		t.Errorf("the same capture again got %+v", p)
	}
	f.answers("a capture of all", "refused id_reused")(payee.Capture(ctx, id))
	f.answers("a capture of too much", "refused bad_amount")(payee.CapturePart(ctx, id, 51))
	f.answers("a void", "committed")(payee.Cancel(ctx, id))
	f.payeeHas(28)
}

func TestASuspendedTillCannotVoidAnAuthorisation(t *testing.T) {
	ctx, f := t.Context(), startForgetful(t)
	shop, till := f.voter, f.dial("2.2")
	terms := client.Transfer(1, 2, 50, "EUR")
	terms.Legs[0].Signer = f.payer.Self()
	terms.CaptureWithin = time.Hour
	terms.VoteTimeout = 5 * time.Minute
	id := f.propose(till, terms)
	consent := client.Consent{Debits: []client.Debit{{Account: 1, Currency: "EUR", AtMost: 50}}, CaptureWithin: time.Hour}
	must(f.payer.Sign(ctx, id, must(f.payer.Explain(ctx, id)).Detail.Digest, consent))
	f.answers("a wait", "authorised")(shop.Wait(ctx, id))

	must(shop.Confine(ctx, till.Self(), client.Restrictions{Suspended: true}))
	f.answers("a void", "refused suspended")(till.Cancel(ctx, id))
	f.answers("a no", "refused suspended")(till.Vote(ctx, id, nil, false))
	f.answers("a capture of a cent", "refused suspended")(till.CapturePart(ctx, id, 1))
	f.answers("the shop's capture", "committed")(shop.Capture(ctx, id))
	f.payeeHas(50)
}

func TestANegativeTimeToCaptureDoesNotPayAtOnce(t *testing.T) {
	terms := client.Transfer(1, 2, 10, "EUR")
	terms.CaptureWithin = -time.Hour
	if terms.Proto().CaptureWithinMs == 0 {
		t.Error("the terms are those of an ordinary payment")
	}
}

// One gateway's void overtakes another's proposal. Every later capture should learn that the authorisation has aborted.
func TestACaptureOfAnAuthorisationThatWasVoidedBeforeItArrivedIsAborted(t *testing.T) {
	ctx, c := t.Context(), localtest.Start(t, localcluster.Options{Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: 1_000}, client.AccountRun{First: 2, Count: 1, Owner: 2, Currency: "EUR"})
	proposer, voider := localtest.Dial(t, c, "2.1", client.Config{}), localtest.Dial(t, c, "2.2", client.Config{})
	terms := client.Transfer(1, 2, 100, "EUR")
	terms.Legs[0].Signer = client.Terminal{Member: 1, Number: 1}
	terms.CaptureWithin = time.Hour
	id := proposer.NewID(terms)
	must(voider.Cancel(ctx, id))
	if p := must(proposer.Pay(ctx, id, terms)); p.Reason != client.Cancelled {
		t.Fatalf("the proposal is %+v", p)
	}
	if p, err := proposer.Capture(ctx, id); p.Reason != client.Cancelled {
		t.Errorf("the proposer's capture gets %v", err)
	}
	if p, err := voider.CapturePart(ctx, id, 50); p.Reason != client.Cancelled {
		t.Errorf("a partial capture gets %v", err)
	}
}

func TestAFirstCaptureWhileARaiseIsPendingPaysTheFee(t *testing.T) {
	ctx, f := t.Context(), startForgetful(t)
	shop := f.voter
	terms := client.Terms{CaptureWithin: time.Hour, VoteTimeout: 5 * time.Minute, Legs: []client.Leg{
		{Account: 1, Amount: -50, Currency: "EUR", Signer: f.payer.Self()}, {Account: 2, Amount: 48, Currency: "EUR"}, {Account: 4, Amount: 2, Currency: "EUR"},
	}}
	hold := f.propose(shop, terms)
	consent := client.Consent{Debits: []client.Debit{{Account: 1, Currency: "EUR", AtMost: 50}}, CaptureWithin: time.Hour}
	must(f.payer.Sign(ctx, hold, must(f.payer.Explain(ctx, hold)).Detail.Digest, consent))
	f.answers("a wait", "authorised")(shop.Wait(ctx, hold))
	terms.DrawsOn = hold
	terms.Legs[0].Amount = -20
	terms.Legs[1].Amount = 18
	f.propose(shop, terms)

	for range 2 {
		f.answers("a capture", "committed")(shop.CaptureMore(ctx, must(shop.FreshID(ctx, terms)), hold, 10))
	}
	f.payeeHas(18)
}
