package export

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment/segmenttest"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func exportOne(t *testing.T, p Part, from *archive.Place, dir string) (wrote bool, err error) {
	err = All(t.Context(), []Part{p}, from, dir, func(Part) { wrote = true })
	return wrote, err
}

func TestAnExportStopsAtADamagedSegmentAndLeavesNoGap(t *testing.T) {
	const segments, damaged = 40, 5
	from, to := t.TempDir(), t.TempDir()
	for number := uint64(1); number <= segments; number++ {
		file := segmenttest.Peak(10).Bytes()
		name := history.Name(number, open(t, file).Hash)
		if number == damaged {
			file[len(file)/2]++
		}
		must(0, os.WriteFile(filepath.Join(from, name), file, 0o600))
	}
	place := must(archive.Open(from))
	var wrote []uint64
	err := All(t.Context(), must(InFolder(must(place.List(t.Context())), 3)), place, to, func(p Part) { wrote = append(wrote, p.Number) })
	if left := must(filepath.Glob(to + "/*/*")); err == nil || !slices.Equal(wrote, []uint64{1, 2, 3, 4}) || len(left) != 2*len(wrote) {
		t.Errorf("it wrote %v, left %q, and returned %v", wrote, left, err)
	}
}

// The old cluster goes on after the backup, and seals other rows under the numbers that the new one uses.
func TestARestoredClusterSharesAnArchiveWithTheOneThatItReplaced(t *testing.T) {
	place := must(archive.Open(t.TempDir()))
	put := func(cluster string, previous shard.Segment, payments int, spoil bool) shard.Segment {
		file := segmenttest.Peak(payments).Bytes()
		g := shard.Segment{Number: previous.Number + 1, Hash: open(t, file).Hash}
		g.Chain = g.Link(previous.Chain)
		if spoil {
			file[10] ^= 1
		}
		a := &archive.Segments{Cluster: cluster, ByName: map[string]*archive.Place{"only": place}}
		must(a.Put(t.Context(), "only", g, previous, bytes.NewReader(file), int64(len(file))))
		return g
	}
	first := put("old", shard.Segment{}, 10, false)
	lost := put("old", first, 20, false)
	second := put("new", first, 21, false)
	for range 8 { // a deposed leader's uploads, damaged on their way
		put("new", first, 21, true)
	}
	put("old", lost, 30, false)

	objects, dir := must(place.List(t.Context())), t.TempDir()
	if _, err := InArchive(objects, ""); err == nil {
		t.Error("it chose a cluster by itself")
	}
	parts := must(InArchive(objects, "new"))
	if len(parts) != 2 || parts[0].Hash != hex.EncodeToString(first.Hash[:]) || parts[1].Hash != hex.EncodeToString(second.Hash[:]) {
		t.Fatalf("the new cluster has %+v", parts)
	}
	for _, want := range []bool{true, false} {
		for _, part := range parts {
			if wrote := must(exportOne(t, part, place, dir)); wrote != want {
				t.Errorf("segment %d was written: %v", part.Number, wrote)
			}
		}
	}
	if _, err := exportOne(t, must(InArchive(objects, "old"))[1], place, dir); err == nil {
		t.Error("two histories were mixed in one folder")
	}
	if _, err := InArchive(slices.DeleteFunc(objects, func(o archive.Object) bool { return o == parts[0].Objects[0] }), "new"); err == nil {
		t.Error("a history with a hole was taken for whole")
	}
}

func TestAnExportFollowsTheLifeThatAnAcceptedLossBegan(t *testing.T) {
	place, life := must(archive.Open(t.TempDir())), domain.Generation(0)
	a := &archive.Segments{Cluster: "only", Life: func() domain.Generation { return life }, ByName: map[string]*archive.Place{"only": place}}
	put := func(previous shard.Segment, payments int) shard.Segment {
		file := segmenttest.Peak(payments).Bytes()
		g := shard.Segment{Number: previous.Number + 1, Hash: open(t, file).Hash}
		g.Chain = g.Link(previous.Chain)
		must(a.Put(t.Context(), "only", g, previous, bytes.NewReader(file), int64(len(file))))
		return g
	}
	expect := func(want ...shard.Segment) {
		t.Helper()
		parts := must(InArchive(must(place.List(t.Context())), ""))
		if !slices.EqualFunc(parts, want, func(p Part, g shard.Segment) bool {
			return p.Hash == hex.EncodeToString(g.Hash[:]) && len(p.Objects) == 1
		}) {
			t.Errorf("in life %d it has %+v", life, parts)
		}
	}
	first := put(shard.Segment{}, 10)
	put(put(first, 20), 30)
	life, _ = life.AfterLoss()
	for _, place := range a.ByName { // as the first release marked an accepted loss
		name := fmt.Sprintf("%s/shard-%d/life-g%d-%08d-%x", a.Cluster, a.Shard, life, first.Number, first.Chain[:8])
		if _, err := place.Put(t.Context(), archive.FreshName(name), strings.NewReader("lost"), 4); err != nil {
			t.Fatal(err)
		}
	}
	expect(first)
	expect(first, put(first, 21))

	life = 1 // a restore comes later, though its name is lower
	expect(put(shard.Segment{}, 11))
}

func TestAReplicasFolderIsExported(t *testing.T) {
	from, to, file := t.TempDir(), t.TempDir(), segmenttest.Peak(10).Bytes()
	name := history.Name(7, open(t, file).Hash)
	for _, name := range []string{name, name + ".partial", "draft-1"} {
		must(0, os.WriteFile(filepath.Join(from, name), file, 0o600))
	}
	place := must(archive.Open(from))
	for _, part := range must(InFolder(must(place.List(t.Context())), 3)) {
		must(exportOne(t, part, place, to))
	}
	if all, named := must(filepath.Glob(to+"/*/*")), must(filepath.Glob(to+"/*/shard-3-00000007-*.parquet")); len(all) != 2 || len(named) != 2 {
		t.Errorf("the export has %q", all)
	}
}

func TestAFolderThatMayHaveLostSegmentsIsRefused(t *testing.T) {
	objects := []archive.Object{{Name: history.Name(1, segment.Hash{1})}}
	must(InFolder(objects, 0))
	if _, err := InFolder(append(objects, archive.Object{Name: history.UncheckedFile}), 0); err == nil {
		t.Error("it was taken")
	}
}

// A watchedFile calls a function before each read.
type watchedFile struct {
	io.ReaderAt
	before func()
}

func (f watchedFile) ReadAt(b []byte, offset int64) (int, error) {
	f.before()
	return f.ReaderAt.ReadAt(b, offset)
}

func TestAnExportDuringAnUploadEndsBeforeItAndTheNextGoesOn(t *testing.T) {
	place, dir := must(archive.Open(t.TempDir())), t.TempDir()
	a := &archive.Segments{Cluster: "only", ByName: map[string]*archive.Place{"only": place}}
	put := func(previous shard.Segment, payments int, during func()) shard.Segment {
		file := segmenttest.Peak(payments).Bytes()
		g := shard.Segment{Number: previous.Number + 1, Hash: open(t, file).Hash}
		g.Chain = g.Link(previous.Chain)
		must(a.Put(t.Context(), "only", g, previous, watchedFile{bytes.NewReader(file), during}, int64(len(file))))
		return g
	}
	exportThrough := func(last shard.Segment) {
		parts := must(InArchive(must(place.List(t.Context())), ""))
		for _, part := range parts {
			if _, err := exportOne(t, part, place, dir); err != nil {
				t.Error(err)
			}
		}
		if parts[len(parts)-1].Hash != hex.EncodeToString(last.Hash[:]) {
			t.Errorf("it ends with %+v, and not with segment %d", parts[len(parts)-1], last.Number)
		}
	}
	first := put(shard.Segment{}, 10, func() {})
	exportThrough(put(first, 20, func() { exportThrough(first) }))
}
