package salvage_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
)

func TestAClusterWithNoPlaceIsNotReplacedWhileItsDoorsAreOpen(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	r := provision.Restore{Backup: s.backUp(), Replaces: s.Dir}
	refuses(t, s.prepare(r), "for good")
	s.Freeze(s.Servers()...)
	refuses(t, s.prepare(r), "may only be paused")
	s.Kill(s.Servers()...)
	check(t, s.prepare(r))
}

func TestTheMarkGoesToAnotherAddressOfThePlaceAndIsRemembered(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	s.awaitShipped()
	s.Kill(s.Servers()...)
	place, other := s.Config.Backups.Address, filepath.Join(t.TempDir(), "mount")
	check(t, os.Rename(place, other))
	check(t, s.prepare(provision.Restore{Backup: other, Replaces: s.Dir}))
	for _, move := range [][2]string{{other, place}, {place, other}} {
		check(t, os.Rename(move[0], move[1]))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if log, err := s.RunUntilExit(ctx, 1); ctx.Err() != nil || !strings.Contains(log, "has been replaced") {
			t.Fatalf("with the place at %s, an old server ends with error %v, and says:\n%s", move[1], err, log)
		}
	}
}

// copyWithoutItsPlace returns a copy of the folder, as an operator has it who cannot reach the first place, and finds every door closed.
func (s *scene) copyWithoutItsPlace() string {
	dir := s.t.TempDir()
	for _, name := range []string{"authority", "operator", "terminals"} {
		check(s.t, os.CopyFS(filepath.Join(dir, name), os.DirFS(filepath.Join(s.Dir, name))))
	}
	file, err := os.ReadFile(filepath.Join(s.Dir, "cluster.yaml"))
	check(s.t, err)
	text := strings.ReplaceAll(string(file), s.Config.Backups.Address, s.t.TempDir())
	for i, door := range s.Config.Doors() {
		text = strings.ReplaceAll(text, door, fmt.Sprint("127.0.0.1:", i+1))
	}
	check(s.t, os.WriteFile(filepath.Join(dir, "cluster.yaml"), []byte(text), 0o600))
	return dir
}

func TestAPracticeDoesNotEndTheMirrorOfARunningCluster(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	m := s.mirror()
	m.awaitApplied()
	m.stop()
	m.Every = time.Hour // so it only copies
	ended := filepath.Join(m.To, "mirrors", s.Config.ID, "ended")
	m.start()
	m.await(func(lag *salvage.Lag) bool { return lag.Cluster != "" })
	localtest.Eventually(t, func(context.Context) error { // on a crowded machine, the logs may pause for long enough to pass for stopped
		check(t, os.RemoveAll(ended))
		for _, r := range []provision.Restore{{Generation: 11}, {Replaces: s.copyWithoutItsPlace()}} {
			r.Backup = m.To
			if err := s.prepare(r); err == nil || !strings.Contains(err.Error(), "To practise") {
				return errors.Join(err, errors.New("it was not refused"))
			}
		}
		return nil
	})
	if _, err := os.Stat(ended); err == nil {
		t.Error("the mirror has been ended")
	}
}
