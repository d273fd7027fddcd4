//go:build knownissue

// Known issue: mirror-removes-a-takeovers-point

package salvage_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server"
)

// Both marks are removed, as if the takeover could write to neither place.
func TestAMirrorThatNoMarkReachedKeepsATakeoversPoint(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	m := s.mirror()
	m.awaitApplied()
	m.stop()
	next := s.replace(provision.Restore{Backup: m.To})
	next.Kill(next.Servers()...)
	check(t, errors.Join(os.RemoveAll(filepath.Join(m.From, "replaced")), os.RemoveAll(filepath.Join(m.To, "mirrors", s.Config.ID, "ended"))))
	check(t, s.Restart(s.Servers()...))
	m.start()
	for range 3 {
		m.awaitApplied()
	}
	check(t, next.WipeDisk(1))
	check(t, server.Restore(t.Context(), server.Options{Bundle: next.Bundle(1), Log: slog.New(slog.DiscardHandler)}, m.To, ""))
}
