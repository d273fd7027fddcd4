package export

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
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
func sealedAfterSplit(half domain.ShardID, postings []segment.Posting) ([]byte, shard.Lineage) {
	lineage := shard.Lineage{Sharding: domain.Sharding{Founded: 1, Count: 2}, Self: half, Forks: []shard.Fork{{Child: 1, Postings: postings[len(postings)-1].Number}}}
	return segmenttest.Rows{Postings: postings, Payments: []segment.Payment{{Key: shard.LineageKey, Row: rows.Encode(version.Second, &lineage)}}}.Bytes(), lineage
}

func TestAnAccountsPostingsAreExportedWithTheHalfThatHasIt(t *testing.T) {
	shared := segmenttest.Peak(100).Postings
	for half := range domain.ShardID(2) {
		file, lineage := sealedAfterSplit(half, shared)
		var out bytes.Buffer
		must(0, Postings(&out, half, open(t, file)))
		exported := map[uint64]bool{}
		for _, p := range must(parquet.Read[posting](bytes.NewReader(out.Bytes()), int64(out.Len()))) {
			exported[p.Number] = p.Shard == 0
		}
		for _, p := range shared {
			if exported[p.Number] != lineage.Counts(p.Account) {
				t.Fatalf("shard %d has account %d: %v. It exports its posting %d as shard 0's: %v", half, p.Account, lineage.Counts(p.Account), p.Number, exported[p.Number])
			}
		}
	}
}

func TestAnExportThatDividedASplitByTheOldRuleIsNotAddedTo(t *testing.T) {
	from, to := t.TempDir(), t.TempDir()
	file, _ := sealedAfterSplit(1, segmenttest.Peak(10).Postings)
	must(0, os.WriteFile(filepath.Join(from, history.Name(1, open(t, file).Hash)), file, 0o600))
	must(0, os.Mkdir(filepath.Join(to, "postings"), 0o700))
	must(0, parquet.WriteFile(filepath.Join(to, "postings", "shard-0-00000001-0123456789abcdef.parquet"), []posting{{Number: 1}}))
	place := must(archive.Open(from))
	if _, err := exportOne(t, must(InFolder(must(place.List(t.Context())), 1))[0], place, to); err == nil || !strings.Contains(err.Error(), "a new folder") {
		t.Errorf("the export gave %v", err)
	}
}
