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

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
)

func TestARestoreByHandWatchesItsPlaceAndMarksIt(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	s.awaitShipped()
	r := provision.Restore{Backup: s.Config.Backups.Address, Generation: 11}
	localtest.Eventually(t, func(context.Context) error { // on a crowded machine, the logs may pause for long enough to pass for stopped
		if err := s.prepare(r); err == nil || !strings.Contains(err.Error(), "keep arriving") {
			return errors.Join(err, errors.New("it was not refused"))
		}
		return nil
	})
	s.Kill(s.Servers()...)
	r.Authority = s.AuthorityDir()
	refuses(t, s.prepare(r), "give --stopped")
	r.Stopped = true
	check(t, s.prepare(r))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if log, err := s.RunUntilExit(ctx, 1); !strings.Contains(log, "has been replaced") {
		t.Errorf("an old server ends with error %v, and says:\n%s", err, log)
	}
}

func TestTheFirstPlaceHearsOfATakeoversGeneration(t *testing.T) {
	t.Parallel()
	s, copied := start(t, shipping(t)), t.TempDir()
	m := s.dieWithAMirror()
	check(t, os.CopyFS(copied, os.DirFS(s.Dir)))
	s.replace(provision.Restore{Backup: m.To})
	refuses(t, s.prepare(provision.Restore{Backup: m.From, Replaces: copied}), "used already")
}

func TestServersThatHaveYetToUseThePlaceTakeNoBareMountPoint(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	place := s.Config.Backups.Address
	whileUnmounted := func(restart func() error) {
		check(t, errors.Join(os.Rename(place, place+".share"), os.Mkdir(place, 0o700), restart()))
		localtest.Eventually(t, func(ctx context.Context) error {
			if !strings.Contains(fmt.Sprint(s.States(ctx, s.Servers()...)), "is not the folder that server") {
				return errors.New("no server reports it")
			}
			return nil
		})
		s.Kill(s.Servers()...)
		if astray, _ := filepath.Glob(filepath.Join(place, "*", "*", "shard-*")); len(astray) > 0 {
			t.Fatalf("backups went into %v", astray)
		}
		check(t, errors.Join(os.RemoveAll(place), os.Rename(place+".share", place)))
	}
	localtest.Eventually(t, func(ctx context.Context) error {
		for _, state := range s.States(ctx, s.Servers()...) {
			if age, has := state.GetMetrics()["restorable_age_ms"]; !has || age < 0 {
				return errors.New("some replica knows of no backup")
			}
		}
		return nil
	})
	s.awaitShipped()
	s.Kill(s.Servers()...)
	notes, _ := filepath.Glob(filepath.Join(s.Dir, "servers", "*", "data", "place-*"))
	for _, note := range notes { // as an earlier release left none
		check(t, os.Remove(note))
	}
	whileUnmounted(func() error { return s.Restart(s.Servers()...) })

	s = s.replace(provision.Restore{Backup: place})
	s.restoreAgain("", s.Servers()...)
	whileUnmounted(s.activateAgain)
}

func TestARestoreByHandToAnEarlierClustersPointMarksTheLast(t *testing.T) {
	t.Parallel()
	first := start(t, shipping(t))
	first.awaitShipped()
	first.Kill(first.Servers()...)
	s := first.replace(provision.Restore{Backup: first.Config.Backups.Address})
	s.awaitShipped()
	s.Kill(s.Servers()...)
	check(t, s.prepare(provision.Restore{Backup: s.Config.Backups.Address, Cluster: first.Config.ID, Generation: 11, Authority: s.AuthorityDir(), Stopped: true}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if log, err := s.RunUntilExit(ctx, 1); !strings.Contains(log, "has been replaced") {
		t.Errorf("a server of the last cluster ends with error %v", err)
	}
}
