package export

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment/segmenttest"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// sealedAfterSplit returns the first segment of one half of shard 0, with postings that both halves have.
func sealedAfterSplit(half domain.ShardID, postings []segment.Posting, split uint64) []byte {
	lineage := shard.Lineage{Sharding: domain.Sharding{Founded: 1, Count: 2}, Self: half, Forks: []shard.Fork{{Child: 1, Postings: split}}}
	return segmenttest.Rows{Postings: postings, Payments: []segment.Payment{{Key: shard.LineageKey, Row: rows.Encode(version.Second, &lineage)}}}.Bytes()
}

func TestPostingsThatBothHalvesSealAreExportedOnceAndAsSoonAsEitherHas(t *testing.T) {
	shared := segmenttest.Peak(100).Postings
	for first := range domain.ShardID(4) {
		part := [][]segment.Posting{shared[:len(shared)/2], shared[len(shared)/2:]}[first/2]
		to := t.TempDir()
		for i, sealed := range [][]segment.Posting{part, shared} {
			half, from := (first+domain.ShardID(i))%2, t.TempDir()
			file := sealedAfterSplit(half, sealed, shared[len(shared)-1].Number)
			must(0, os.WriteFile(filepath.Join(from, history.Name(1, open(t, file).Hash)), file, 0o600))
			place := must(archive.Open(from))
			must(exportOne(t, must(InFolder(must(place.List(t.Context())), half))[0], place, to))

			times := map[posting]int{}
			for _, path := range must(filepath.Glob(to + "/postings/*")) {
				for _, p := range must(parquet.ReadFile[posting](path)) {
					times[posting{Shard: p.Shard, Number: p.Number}]++
				}
			}
			for _, p := range sealed {
				if n := times[posting{Number: p.Number}]; n != 1 || len(times) != len(sealed) {
					t.Fatalf("after shard %d's segment, the export has %d of %d postings, and number %d %d times", half, len(times), len(sealed), p.Number, n)
				}
			}
		}
	}
}
