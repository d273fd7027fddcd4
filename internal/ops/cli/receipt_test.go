package cli

import (
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
)

func TestAnAbortWithNoTermsProvesNothingOfOtherIDs(t *testing.T) {
	if said := provenOfAbort(&client.Detail{}); !strings.HasSuffix(said, "under this id") {
		t.Errorf("with no terms, it says %q", said)
	}
	if said := provenOfAbort(&client.Detail{Terms: client.Transfer(7, 8, 1, "EUR")}); !strings.HasSuffix(said, "nothing was paid") {
		t.Errorf("of a plain payment, it says %q", said)
	}
}

func TestAProofNamesNoSignerOrVoterThatWasNotAsked(t *testing.T) {
	guest, bank := client.Terminal{Member: 1, Number: 1}, client.Terminal{Member: 3, Number: 1}
	terms := client.Transfer(7, 8, 400, "EUR")
	terms.Legs[0].Signer = guest
	terms.Voters = []client.Terminal{bank}
	proof := client.Proof{Posted: terms.Legs, NotAsked: []client.Terminal{guest, bank}}
	proof.State = client.Committed
	proof.Detail = &client.Detail{Terms: terms}
	var said strings.Builder
	writeProof(&said, proof)
	if text := said.String(); strings.Contains(text, "signer") || strings.Contains(text, "voters") || !strings.Contains(text, "not asked\t1.1") {
		t.Errorf("it says:\n%s", text)
	}
}
