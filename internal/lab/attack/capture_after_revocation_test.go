//go:build knownissue

// Known issue: capture-after-revocation

package attack

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// A thief signs an accomplice's authorisation with a stolen terminal, which is then revoked.
func TestWhatARevokedTerminalAuthorisedCannotBeCaptured(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Replicas: 1})
	localtest.Open(t, c,
		client.AccountRun{First: 1, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: 1_000_00},
		client.AccountRun{First: 2, Count: 1, Owner: 2, Currency: "EUR"})
	stolen, accomplice := localtest.Dial(t, c, "1.1", client.Config{}), localtest.Dial(t, c, "2.1", client.Config{})
	terms := client.Transfer(1, 2, 1_000_00, "EUR")
	terms.Legs[0].Signer = stolen.Self()
	terms.CaptureWithin = 30 * 24 * time.Hour
	id := accomplice.NewID(terms)
	if _, err := accomplice.Propose(t.Context(), id, terms); err != nil {
		t.Fatal(err)
	}
	p, err := stolen.Explain(t.Context(), id)
	if err == nil {
		consent := client.Consent{Debits: []client.Debit{{Account: 1, Currency: "EUR", AtMost: 1_000_00}}, CaptureWithin: terms.CaptureWithin}
		_, err = stolen.Sign(t.Context(), id, p.Detail.Digest, consent)
	}
	if err != nil {
		t.Fatal(err)
	}
	localtest.Revoke(t, c, "1.1")

	if p, _ := accomplice.Capture(t.Context(), id); p.Committed() {
		t.Errorf("payment %s committed after its signer was revoked", id)
	}
}
