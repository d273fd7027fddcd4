package salvage_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// prepare makes a successor's folder, and starts no server.
func (s *scene) prepare(r provision.Restore) error {
	config, err := s.Config.Successor(clusterfile.Layout{})
	check(s.t, err)
	_, err = provision.InitFromBackup(s.t.Context(), s.t.TempDir(), config, r)
	return err
}

func (s *scene) ships() (bool, error) {
	watch := s.place().Watch(s.Config.Origin())
	_, err := watch.Look(s.t.Context())
	check(s.t, err)
	return watch.Ships(s.t.Context(), 0)
}

func TestThePlaceShowsAnOldClusterRunningAndThenStopsIt(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	check(t, s.place().MarkReplaced(t.Context(), s.Config.ID, []byte("\x00This cluster has been replaced.")))
	s.awaitShipped()
	localtest.Eventually(t, func(ctx context.Context) error {
		if ships, err := s.ships(); !ships {
			return errors.Join(err, errors.New("it is taken for stopped"))
		}
		return nil
	})
	refuses(t, s.prepare(provision.Restore{Backup: s.backUp(), Replaces: s.Dir}), "still run")
	s.pay(0, 1) // since that mark is not signed
	s.Kill(s.Servers()...)
	check(t, s.prepare(provision.Restore{Backup: s.Config.Backups.Address, Replaces: s.Dir}))

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if log, err := s.RunUntilExit(ctx, 1); !strings.Contains(log, "has been replaced") {
		t.Errorf("an old server ends with error %v, and says:\n%s", err, log)
	}
}

func TestThePlaceRefusesAGenerationThatWasGiven(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	from, copied := s.backUp(), t.TempDir()
	s.Kill(s.Servers()...)
	check(t, os.CopyFS(copied, os.DirFS(s.Dir)))
	next := s.replace(provision.Restore{Backup: from})
	check(t, os.RemoveAll(filepath.Join(next.Dir, "generations")))
	_, err := next.Activate(t.Context(), domain.Terminal(0, 1))
	refuses(t, err, "older copy")

	next.Kill(next.Servers()...)
	check(t, os.RemoveAll(filepath.Join(s.Config.Backups.Address, "bases", next.Config.ID)))
	refuses(t, s.prepare(provision.Restore{Backup: from, Replaces: copied}), "used already")
	refuses(t, s.prepare(provision.Restore{Backup: from, Generation: 1, Stopped: true}), "used already")
	check(t, s.prepare(provision.Restore{Backup: from, Generation: 2, Stopped: true}))
}

func TestARunningMirrorEndsWithATakeoverByHand(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	m := s.mirror()
	m.awaitApplied()
	s.Kill(s.Servers()...)
	m.stop()
	rounds := 0
	m.Tell = func(salvage.Lag) error {
		rounds++
		switch rounds {
		case 5:
			return s.prepare(provision.Restore{Backup: m.To, Generation: 11, Stopped: true})
		case 6:
			return errors.New("it runs on")
		}
		return nil
	}
	refuses(t, m.Run(t.Context()), "has ended")
}

func TestALifeThatASecondRestoreGaveUpIsNotTakenUnasked(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	place := s.Config.Backups.Address
	s.awaitShipped()
	s = s.replace(provision.Restore{Backup: place})
	s.pay(0, 1)
	s.awaitShipped()
	asItWas := s.snapshots()[place]
	for _, id := range s.Servers() {
		check(t, s.WipeDisk(id))
		check(t, server.Restore(t.Context(), server.Options{Bundle: s.Bundle(id), Log: slog.New(slog.DiscardHandler)}, place, ""))
	}
	localtest.AllowSecondLife(t, s.Cluster)
	check(t, errors.Join(s.Restart(s.Servers()...), s.AddRevoked(os.DevNull)))
	_, err := s.Activate(t.Context(), domain.Terminal(0, 1))
	check(t, err)
	s.Kill(s.Servers()...)
	refuses(t, s.prepare(provision.Restore{Backup: asItWas, Replaces: s.Dir}), "--cluster-id "+s.Config.ID)
	for _, survivors := range [][]domain.MachineID{nil, s.Servers()} {
		_, _, err = s.salvage(salvage.Options{From: asItWas, Until: time.Now()}, survivors...)
		refuses(t, err, "--cluster-id "+s.Config.ID)
	}
}

func TestAMarkOnABareMountPointIsMadeAgain(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	s.awaitShipped()
	from, place, share := s.backUp(), s.Config.Backups.Address, filepath.Join(t.TempDir(), "share")
	s.Kill(s.Servers()...)
	check(t, errors.Join(os.Rename(place, share), os.Mkdir(place, 0o700)))
	next := s.replace(provision.Restore{Backup: from})
	if said := next.DescribeRestore(); !strings.Contains(said, "could not be marked") || !strings.Contains(said, "No place confirms") {
		t.Errorf("it says:\n%s", said)
	}
	next.Kill(next.Servers()...)
	check(t, errors.Join(os.RemoveAll(place), os.Rename(share, place), next.Restart(next.Servers()...)))
	_, err := next.Activate(t.Context(), domain.Terminal(0, 1))
	check(t, err)
	if marks, err := s.place().ReplacedMarks(t.Context(), s.Config.ID); len(marks) == 0 {
		t.Errorf("the share has no mark, with error %v", err)
	}
}
