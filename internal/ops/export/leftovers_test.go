package export

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment/segmenttest"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

func TestADraftThatACrashHasLeftHindersNoUploadOrExport(t *testing.T) {
	folder := t.TempDir()
	place, file := must(archive.Open(folder)), segmenttest.Peak(10).Bytes()
	a := &archive.Segments{Cluster: "only", ByName: map[string]*archive.Place{"only": place}}
	g := shard.Segment{Number: 1, Hash: open(t, file).Hash}
	g.Chain = g.Link(shard.Segment{}.Chain)
	put := func() string {
		return filepath.Join(folder, must(a.Put(t.Context(), "only", g, shard.Segment{}, bytes.NewReader(file), int64(len(file)))).Name)
	}
	crashed := put()
	must(0, errors.Join(os.Remove(crashed), os.WriteFile(crashed+".draft", file[:len(file)/2], 0o440)))
	put()
	parts := must(InArchive(must(place.List(t.Context())), ""))
	if len(parts) != 1 || len(parts[0].Objects) != 1 || !must(exportOne(t, parts[0], place, t.TempDir())) {
		t.Errorf("the archive has %+v", parts)
	}
}

// A copy of shard 1's folder, with no label, is exported as shard 0's. Neither shard's true history can then be mixed with it.
func TestAWrongNumberForAnUnlabelledCopyStopsTheNextExport(t *testing.T) {
	to := t.TempDir()
	export := func(payments int, as domain.ShardID) error {
		from, file := t.TempDir(), segmenttest.Peak(payments).Bytes()
		must(0, os.WriteFile(filepath.Join(from, history.Name(1, open(t, file).Hash)), file, 0o600))
		place := must(archive.Open(from))
		_, err := exportOne(t, must(InFolder(must(place.List(t.Context())), as))[0], place, to)
		return err
	}
	const ofShard0, ofShard1 = 10, 11
	must(0, export(ofShard1, 0))
	if export(ofShard0, 0) == nil || export(ofShard1, 1) == nil {
		t.Error("a shard's true segment was put beside the misnamed one")
	}
}
