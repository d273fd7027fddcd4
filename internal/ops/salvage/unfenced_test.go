//go:build knownissue

// Known issue: old-cluster-still-serves

package salvage_test

import (
	"context"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
)

func TestAReplacedClusterWithNoPlaceConfirmsNothing(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	check(t, s.prepare(provision.Restore{Backup: s.backUp(), Replaces: s.Dir}))
	time.Sleep(5 * time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	terms := client.Transfer(1, 2, 1, "EUR")
	if p, _ := s.payer.Pay(ctx, s.payer.NewID(terms), terms); p.Committed() {
		t.Error("the old cluster confirmed a payment")
	}
}
