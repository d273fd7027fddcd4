package server_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// One bit decays in one of the archive's two places. The other place is whole.
func TestABackupGetsPastOneDecayedPlace(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	east, north := clusterfile.Place{Name: "east", Address: t.TempDir()}, clusterfile.Place{Name: "north", Address: t.TempDir()}
	a := startArchived(t, 30, east, north)
	awaitDrop := func() {
		localtest.Eventually(t, func(context.Context) error {
			a.payUntil("segments are dropped", hasDropped(1))
			for _, id := range a.Servers() {
				if kept, _ := filepath.Glob(filepath.Join(a.DataDir(id), history.Folder, "00000001-*")); len(kept) > 0 {
					return errors.New("a replica still has the first segment")
				}
			}
			return nil
		})
	}
	awaitDrop()
	objects := decayFirstSegment(t, east)

	tollgate := func(args ...string) (string, error) {
		output, err := exec.Command(a.Binary, append(args, "--cluster", a.Dir)...).CombinedOutput()
		return string(output), err
	}
	if output, err := tollgate("backup", filepath.Join(t.TempDir(), "backup")); err != nil {
		t.Fatalf("the backup failed, although place north has a sound copy: %v\n%s", err, output)
	}
	localtest.Eventually(t, func(context.Context) error {
		output, err := tollgate("audit", "--full")
		if strings.Contains(output, "DIFFERS") {
			t.Fatalf("the audit blames the replicas:\n%s", output)
		}
		return err
	})
	if mended, _ := filepath.Glob(filepath.Join(east.Address, "*", "shard-0", "00000001-*")); len(mended) == len(objects) {
		t.Error("a full audit has passed, and east has only its bad copy")
	}

	// With no sound copy left, nothing can mend them before the audit comes.
	awaitDrop()
	decayFirstSegment(t, east)
	decayFirstSegment(t, north)
	output, err := tollgate("audit", "--full")
	if err == nil || strings.Contains(output, "DIFFERS") || !strings.Contains(output, "place east: segment 1:") && !strings.Contains(output, "place north: segment 1:") {
		t.Errorf("the audit should blame the archive: %v\n%s", err, output)
	}
}

// The new place has no room for a folder, so that nothing fills it before the audit comes.
func TestAFullAuditFailsUntilANewPlaceIsFilled(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	east, north := clusterfile.Place{Name: "east", Address: t.TempDir()}, clusterfile.Place{Name: "north", Address: t.TempDir()}
	a := startArchived(t, 30, east, north)
	a.payUntil("a segment is dropped", hasDropped(1))

	a.Kill(a.Servers()...)
	west := clusterfile.Place{Name: "west", Address: t.TempDir()}
	blocker := filepath.Join(west.Address, a.Config.ID)
	check(t, os.WriteFile(blocker, nil, 0o600))
	a.Config.Archive.Places = []clusterfile.Place{east, west}
	check(t, a.Publish())
	check(t, a.Restart(a.Servers()...))
	check(t, a.WaitReady(t.Context()))
	audit := func() (string, error) {
		output, err := exec.Command(a.Binary, "audit", "--full", "--cluster", a.Dir).CombinedOutput()
		return string(output), err
	}
	if output, err := audit(); err == nil || !strings.Contains(output, "place west: segment 1: it has yet to be given a copy") {
		t.Fatalf("the audit gave %v:\n%s", err, output)
	}

	check(t, os.Remove(blocker))
	localtest.Eventually(t, func(context.Context) error {
		_, err := audit()
		return err
	})
	if filled, _ := filepath.Glob(filepath.Join(west.Address, "*", "shard-0", "00000001-*")); len(filled) == 0 {
		t.Error("a full audit has passed, and west is empty")
	}
}

func decayFirstSegment(t *testing.T, place clusterfile.Place) (objects []string) {
	objects, err := filepath.Glob(filepath.Join(place.Address, "*", "shard-0", "00000001-*"))
	check(t, err)
	for _, object := range objects {
		content, err := os.ReadFile(object)
		check(t, err)
		content[10]++
		check(t, os.Chmod(object, 0o600))
		check(t, os.WriteFile(object, content, 0o600))
	}
	return objects
}

// docs/history.md: "A place that has lost everything ... Copy its objects back from another place".
func TestAPlaceThatIsRefilledFromAnotherIsUsedAgain(t *testing.T) {
	t.Parallel()
	east, north := clusterfile.Place{Name: "east", Address: filepath.Join(t.TempDir(), "east")}, clusterfile.Place{Name: "north", Address: t.TempDir()}
	check(t, os.Mkdir(east.Address, 0o700))
	a := startArchived(t, 30, east, north)
	a.payUntil("a segment is dropped", hasDropped(1))

	// First the wrong share is mounted. It has the same objects as a refilled place, and is no second place.
	a.Kill(a.Servers()...)
	check(t, os.RemoveAll(east.Address))
	check(t, os.Symlink(north.Address, east.Address))
	check(t, a.Restart(a.Servers()...))
	check(t, a.WaitReady(t.Context()))
	a.payUntil("a server says that the two places are one", func(*pb.ServerState) bool {
		return slices.ContainsFunc(a.States(t.Context(), a.Servers()...), func(s *pb.ServerState) bool { return says(s, "are one and the same") })
	})

	a.Kill(a.Servers()...)
	check(t, os.Remove(east.Address))
	check(t, os.CopyFS(east.Address, os.DirFS(north.Address)))
	check(t, a.Restart(a.Servers()...))
	check(t, a.WaitReady(t.Context()))
	sealed := a.States(t.Context(), 1)[0].GetMetrics()["segments_sealed"]
	a.payUntil("a new segment is archived", func(s *pb.ServerState) bool { return s.GetMetrics()["segments_archived"] > sealed })
	a.mustKnowTheOldest()
}
