package client_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// byTheBank has member 1 sign a debit of its account 7.
func byTheBank(amount int64) client.Terms {
	terms := client.Transfer(7, 8, amount, "EUR")
	terms.Legs[0].Signer = client.Member(1)
	terms.VoteTimeout = time.Minute
	return terms
}

func TestABankVotesWhileAnyOfItsGatewaysLives(t *testing.T) {
	c := realCluster(t)
	shop, asked := localtest.Dial(t, c, "2.1", client.Config{}), make(chan struct{})
	doomed := localtest.DialGateway(t, c, "1.1", client.Config{ForMember: true, Vote: func(ctx context.Context, _ client.Invitation) (bool, error) {
		close(asked)
		<-ctx.Done()
		return false, ctx.Err()
	}})
	id := shop.NewID(byTheBank(10))
	paid := start(func() (client.Payment, error) { return shop.Pay(t.Context(), id, byTheBank(10)) })
	<-asked
	doomed.Close()

	outcomes := make(chan client.Payment, 2)
	sibling := localtest.DialGateway(t, c, "1.2", client.Config{ForMember: true,
		Vote:      func(_ context.Context, i client.Invitation) (bool, error) { return i.ForMember, nil },
		Consent:   func(context.Context, client.Invitation) (client.Consent, error) { return upTo(10), nil },
		Overruled: func(client.Invitation, error) {},
		Outcome:   func(_ client.Invitation, p client.Payment) { outcomes <- p },
	})
	if p := must(paid()); !p.Committed() || !(<-outcomes).Committed() {
		t.Fatalf("got %+v", p)
	}
	proof := must(must(shop.Receipt(t.Context(), id)).Verify(must(os.ReadFile(filepath.Join(c.OperatorDir(), "ca.pem")))))
	if !slices.Equal(proof.Detail.CastBy, []client.Terminal{sibling.Self()}) {
		t.Errorf("the receipt says that %v cast the vote", proof.Detail.CastBy)
	}
	if p := must(shop.Pay(t.Context(), shop.NewID(byTheBank(11)), byTheBank(11))); p.Reason != client.Declined || p.Culprit != sibling.Self() {
		t.Errorf("a debit of the member's that no consent covers got %+v", p)
	}
}

func TestOnlyAGatewayThatSaysSoAndConsentsCastsItsMembersYes(t *testing.T) {
	ctx, c := t.Context(), realCluster(t)
	shop, till := localtest.Dial(t, c, "2.1", client.Config{}), localtest.Dial(t, c, "1.9", client.Config{})
	gateway := localtest.DialGateway(t, c, "1.1", client.Config{})
	id := must(shop.Propose(ctx, shop.NewID(byTheBank(10)), byTheBank(10))).ID
	digest := must(till.Explain(ctx, id)).Detail.Digest
	yes := client.MemberVote{Digest: digest, Yes: true, Consent: upTo(10), Wait: true}

	_, byATill := till.VoteForMember(ctx, id, yes)
	_, asItsOwn := gateway.Vote(ctx, id, digest, true)
	_, withoutConsent := gateway.VoteForMember(ctx, id, client.MemberVote{Digest: digest, Yes: true, Consent: upTo(9)})
	for _, err := range []error{byATill, asItsOwn, withoutConsent} {
		if !errors.Is(err, client.NotPermitted) {
			t.Errorf("got %v", err)
		}
	}
	if p := must(gateway.VoteForMember(ctx, id, yes)); !p.Committed() {
		t.Errorf("got %+v", p)
	}
	if p := must(gateway.VoteForMember(ctx, id, client.MemberVote{Digest: digest})); !p.Committed() {
		t.Errorf("a no that came second got %+v", p)
	}
}
