package backup

import (
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/node/shipper"
	"github.com/tollgate-clearing/tollgate/internal/server/archive/archivetest"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

func TestAMirrorWaitsForTheLogThatLeadsToABase(t *testing.T) {
	c := Copier{Source: Source{Cluster: "c"}}
	succeeds := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	c.From, _ = OpenPlace(t.TempDir())
	c.To, _ = OpenPlace(t.TempDir())
	at := func(n uint64) shard.Point { return shard.Point{Entries: n, Clock: domain.IDTime(1000 * n)} }
	var bases []*Base
	for n := uint64(1); n <= 4; n++ {
		bases = append(bases, &Base{Source: c.Source, Shards: 1, At: at(n)})
		succeeds(nil, c.CatchUp(t.Context(), bases))
		succeeds(c.From.put(t.Context(), c.logStem(Log{Span: shipper.Span{From: at(n - 1), To: at(n)}}), []byte("entries")))
		succeeds(nil, c.CatchUp(t.Context(), bases))
	}
	if plan, err := c.To.Plan(t.Context(), c.Cluster, time.Time{}); plan.Below != at(4).Clock {
		t.Errorf("the mirror's point is %d, with error %v", plan.Below, err)
	}
}

func TestATakeoverGivesUpOnASilentArchive(t *testing.T) {
	shorttest.Skip(t)
	store, err := archivetest.Start(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	store.Set(archivetest.Faults{Delay: time.Hour})
	_, err = ListArchive(t.Context(), clusterfile.Archive{Places: []clusterfile.Place{{Name: "east", Address: store.Address + "&timeout=100ms"}}})
	if err == nil || !strings.Contains(err.Error(), "no answer") {
		t.Errorf("the listing ends with %v", err)
	}
}
