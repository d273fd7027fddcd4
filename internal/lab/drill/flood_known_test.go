//go:build knownissue

// Known issue: floods-fail-honest-payments

package drill

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestAFloodOfCommitsFailsNoHonestPayment(t *testing.T) {
	options := Options{Full: true, Seed: 1, Untimed: true, Attacks: []string{"commits"}, Binary: localtest.Binary(t), Log: t.Output()}
	result, err := Run(t.Context(), "hostile", options)
	if err != nil {
		t.Fatal(err)
	}
	if failed := result.Figures["honest_failed"]; failed != 0.0 {
		t.Errorf("%v honest payments failed", failed)
	}
}
