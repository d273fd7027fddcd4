package salvage_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server"
)

func (s *scene) restoreAgain(from string, ids ...domain.MachineID) {
	s.t.Helper()
	for _, id := range ids {
		check(s.t, s.WipeDisk(id))
		check(s.t, server.Restore(s.t.Context(), server.Options{Bundle: s.Bundle(id), Log: slog.New(slog.DiscardHandler)}, from, ""))
	}
}

// activateAgain starts servers that have all been restored again, as earlier releases allowed.
func (s *scene) activateAgain() error {
	localtest.AllowSecondLife(s.t, s.Cluster)
	folder, err := provision.Open(s.Dir)
	check(s.t, err)
	check(s.t, errors.Join(s.Restart(s.Servers()...), folder.AddRevoked(os.DevNull)))
	_, err = folder.Activate(s.t.Context(), domain.Terminal(0, 1))
	return err
}

func (s *scene) expectSound() {
	s.t.Helper()
	c := s.cut()
	defer c.Close()
	if report := c.AuditFully(s.t.Context()); !report.Passed() {
		s.t.Fatal(report)
	}
}

// A file is in the way of the mirror's mark, and the first place loses its own.
func TestATakeoverThatCannotEndItsMirrorKeepsItsPoint(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	kept := s.pay(0, 1)
	m := s.mirror()
	m.awaitApplied()
	m.stop()
	obstacle := filepath.Join(m.To, "mirrors", s.Config.ID, "ended")
	check(t, os.WriteFile(obstacle, nil, 0o600))
	next := s.replace(provision.Restore{Backup: m.To})
	next.Kill(next.Servers()...)
	next.restoreAgain(m.To, 1, 4)

	check(t, errors.Join(os.RemoveAll(filepath.Join(m.From, "replaced")), os.Remove(obstacle), s.Restart(s.Servers()...)))
	m.start()
	for range 3 {
		m.awaitApplied()
	}
	m.stop()
	next.restoreAgain("", 2, 3, 5, 6)
	check(t, next.activateAgain())
	next.expect(true, kept)
	next.expectSound()
}
