package salvage_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

func TestTheServersOfAGrownClusterCanBeRestoredAgain(t *testing.T) {
	t.Parallel()
	s := start(t, sealing(shipping(t)))
	kept := s.payUntil("segments_sealed", 2)
	s.awaitShipped()
	s = s.replace(provision.Restore{Backup: s.Config.Backups.Address})
	check(t, s.operator.CloseGap(t.Context()))
	s.grow(5)
	lost := s.payAround()
	s.Kill(s.Servers()...)
	s.restoreAgain("", s.Servers()...)
	check(t, s.activateAgain())
	s.expect(true, kept...)
	s.expect(false, lost...)
	check(t, s.operator.CloseGap(t.Context()))
	s.payAround()
	s.expectSound()
}

func TestAServerRestoredWithABundleFromBeforeAGrowStopsTheActivation(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	s = s.replace(provision.Restore{Backup: s.backUp()})
	check(t, s.operator.CloseGap(t.Context()))
	path := filepath.Join(s.Bundle(3), clusterfile.FileName)
	before, err := os.ReadFile(path)
	check(t, err)
	s.grow(3)
	s.Kill(s.Servers()...)
	after, err := os.ReadFile(path)
	check(t, err)
	check(t, os.WriteFile(path, before, 0o600))
	s.restoreAgain("", s.Servers()...)
	check(t, os.WriteFile(path, after, 0o600))
	refuses(t, s.activateAgain(), "copy the bundles")

	s.Kill(s.Servers()...)
	s.restoreAgain("", s.Servers()...)
	check(t, s.activateAgain())
	s.expectSound()
}
