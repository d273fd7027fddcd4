package server_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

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
