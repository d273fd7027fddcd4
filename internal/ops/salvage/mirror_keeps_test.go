package salvage_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
)

// A restore refuses a live cluster's place, so the practice's objects are copied there, as if an earlier release had run it.
func TestAMirrorKeepsToAClusterThatIsNotMarked(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	m := s.mirror()
	m.awaitApplied()
	options := shipping(t)
	options.Restore = provision.Restore{Backup: s.backUp(), Generation: 2, NewAuthority: true}
	practice := start(t, options)
	practice.awaitShipped()
	practice.Kill(practice.Servers()...)
	for _, kind := range []string{"rows", "logs", "bases"} {
		folder := filepath.Join(kind, practice.Config.ID)
		check(t, os.Rename(filepath.Join(options.Backups.Address, folder), filepath.Join(m.From, folder)))
	}
	for range 2 { // and after a restart
		m.await(func(lag *salvage.Lag) bool { return strings.Contains(lag.Problem, practice.Config.ID) })
		m.awaitApplied()
		if lag := m.told.Load(); lag.Cluster != s.Config.ID {
			t.Fatalf("the mirror says %+v", lag)
		}
		m.stop()
		m.start()
	}
	paid := s.pay(0, 1)
	m.awaitApplied()
	m.stop()
	s.Kill(s.Servers()...)
	check(t, os.RemoveAll(m.From))
	_, dir := s.mustSalvage(m.To)
	s.replace(provision.Restore{Backup: dir, Stopped: true}).expect(true, paid)
}

// What precedes a gap may be a history that the shard gave up.
func TestAMirrorKeepsWhatComesBeforeAGap(t *testing.T) {
	t.Parallel()
	s := start(t, backingUpOften(t))
	m := s.mirror()
	m.awaitApplied()
	m.stop()
	before, err := filepath.Glob(filepath.Join(m.To, "bases", "*", "*", "*"))
	check(t, err)
	s.pay(0, 1)
	s.awaitShipped()
	s.awaitShipped()
	logs, _ := filepath.Glob(filepath.Join(m.From, "logs", "*", "*", "*", "*"))
	for _, path := range logs {
		check(t, os.RemoveAll(path))
	}
	s.awaitBases(2)
	s.awaitShipped()
	m.start()
	for range 3 {
		m.awaitApplied()
	}
	m.stop()
	kept := 0
	for _, path := range before {
		if _, err := os.Stat(path); err == nil {
			kept++
		}
	}
	if kept < 2 {
		t.Errorf("%d are left of the bases from before the gap: %v", kept, before)
	}
}
