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

// Its servers are out of reach during the restore, and then come back.
func TestAReplacedClusterWithNoPlaceConfirmsNothing(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	from := s.backUp()
	s.Kill(s.Servers()...)
	check(t, s.prepare(provision.Restore{Backup: from, Replaces: s.Dir}))
	check(t, s.Restart(s.Servers()...))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	terms := client.Transfer(1, 2, 1, "EUR")
	if p, _ := s.payer.Pay(ctx, s.payer.NewID(terms), terms); p.Committed() {
		t.Error("the old cluster confirmed a payment")
	}
}
