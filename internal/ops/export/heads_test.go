package export

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment/segmenttest"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

func TestAnExportRefusesAShardThatEndsBelowItsHead(t *testing.T) {
	place := must(archive.Open(t.TempDir()))
	var last shard.Segment
	for home := range domain.ShardID(2) {
		last = shard.Segment{}
		for n := range 3 {
			file := segmenttest.Peak(10*int(home) + n + 1).Bytes()
			g := shard.Segment{Number: last.Number + 1, Hash: open(t, file).Hash}
			g.Chain = g.Link(last.Chain)
			a := &archive.Segments{Cluster: "old", Shard: home, ByName: map[string]*archive.Place{"only": place}}
			must(a.Put(t.Context(), "only", g, last, bytes.NewReader(file), int64(len(file))))
			last = g
		}
	}
	restored := &archive.Segments{Cluster: "new", Shard: 1, ByName: map[string]*archive.Place{"only": place}}
	must(0, restored.MarkLife(t.Context(), 1, last))

	for _, test := range []struct {
		cluster, gone, refusal string
		parts                  int
	}{
		{"old", "nothing", "", 6},
		{"old", "/heads/", "", 6}, // as an earlier version left it
		{"old", "/shard-0/", "lacks segment 3 of shard 0", 0},
		{"old", "/shard-1/00000003", "lacks segment 3 of shard 1", 0},
		{"new", "nothing", "", 3},
		{"new", "/shard-1/", "lacks segment 3 of shard 1", 0},
	} {
		objects := slices.DeleteFunc(must(place.List(t.Context())), func(o archive.Object) bool { return strings.Contains(o.Name, test.gone) })
		parts, err := InArchive(objects, test.cluster)
		if len(parts) != test.parts || err != nil && !strings.Contains(err.Error(), test.refusal) {
			t.Errorf("%+v: it has %d parts, and says %v", test, len(parts), err)
		}
	}
}
