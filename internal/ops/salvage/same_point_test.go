//go:build knownissue

// Known issue: same-point-cannot-be-restored-after-a-grow

package salvage_test

import (
	"log/slog"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server"
)

func TestTheServersOfAGrownClusterCanBeRestoredAgain(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	from := s.backUp()
	s = s.replace(provision.Restore{Backup: from})
	check(t, s.operator.CloseGap(t.Context()))
	s.grow(3)
	s.Kill(s.Servers()...)
	check(t, s.WipeDisk(1))
	check(t, server.Restore(t.Context(), server.Options{Bundle: s.Bundle(1), Log: slog.New(slog.DiscardHandler)}, from, ""))
}
