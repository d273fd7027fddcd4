package export

import (
	"bytes"
	"encoding/hex"
	"io"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/node/history/segment/segmenttest"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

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
			if _, err := part.Export(t.Context(), place, dir); err != nil {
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
