package provision

import (
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

func TestTheWayBackToTheSamePointChoosesOnlyInAPlace(t *testing.T) {
	place := t.TempDir()
	c := startShipping(t, place)
	oneBackup := (&tiny{&Folder{Config: c.config}, c.Cluster}).backUp(t)
	point := &clusterfile.Replay{Cluster: "a"}
	const choice = " --cluster-id a --until 2027-01-01T00:00:00Z"
	for _, way := range []struct {
		restore clusterfile.Restore
		want    string
	}{
		{clusterfile.Restore{From: place, Replay: point}, place + choice},
		{clusterfile.Restore{From: place + "/unmounted", Replay: point}, place + "/unmounted" + choice},
		{clusterfile.Restore{From: oneBackup, Replay: point}, oneBackup}, // a copy of a mirror's point
		{clusterfile.Restore{From: oneBackup}, oneBackup},                // a salvage
	} {
		f := &Folder{Config: &clusterfile.Config{Restore: &way.restore}}
		advice := f.servedAlready(record{Until: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)}, nil).Error()
		if !strings.HasSuffix(advice, "add --from "+way.want) {
			t.Errorf("it does not end with --from %s: %s", way.want, advice)
		}
	}
}
