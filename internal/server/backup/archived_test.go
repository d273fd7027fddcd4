package backup

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/shard"
)

func TestARestoreCallsAPlaceReplicatedAsTheClusterFileDoesNow(t *testing.T) {
	for _, logged := range []bool{false, true} {
		for now, want := range map[bool]uint64{false: 0, true: 1} {
			c := Contents{archivals: []shard.Archival{{Number: 1, Copies: []shard.Copy{{Place: "east", Name: "1", Size: 9, Replicated: logged}, {Place: "west", Name: "1", Size: 9}}}}}
			if got := c.ArchivedIn(Listing{{"east", "1"}: {9, now}}); got != want {
				t.Errorf("logged as replicated: %v, and called so now: %v, it leaves %d segments to the archive", logged, now, got)
			}
		}
	}
}
