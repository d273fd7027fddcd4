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
