package history

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

func TestOnlySegmentsOfThePresentHistoryAreInherited(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		r := newCopyRig(t)
		h := r.wanter
		add := func(number uint64, hash byte) shard.Seal {
			g := shard.Seal{Number: number, Hash: segment.Hash{hash}}
			r.check(h.Files.FS.MkdirAll(h.Files.Dir, 0o700))
			file, err := h.Files.FS.Create(h.Files.path(g), vfs.WriteCategoryUnspecified)
			r.check(err)
			r.check(file.Close())
			return g
		}
		expect := func(dir string, seals ...shard.Seal) {
			t.Helper()
			var want []string
			for _, g := range seals {
				want = append(want, Name(g.Number, g.Hash))
			}
			names, _ := h.Files.FS.List(dir)
			slices.Sort(names)
			if !slices.Equal(names, want) {
				t.Errorf("%s has %v, and not %v (it restarts: %t)", dir, names, want, restarts)
			}
		}
		same, other, beyond := add(1, 1), add(2, 9), add(3, 9)
		h.Load() // on empty rows
		kept := []shard.Seal{same}
		if !restarts { // an earlier snapshot was further on
			kept = append(kept, add(4, 4))
			r.check(h.Gather(codec.Append(nil, &Manifest{kept[1]})))
		}

		h.Store.State.Save(domain.Position{Term: 1, Index: 9}, func(w rows.Writer) {
			last := shard.Segment{Number: 2, Hash: segment.Hash{2}}
			w.Set(rows.Segments.Key(1), rows.Encode(version.First, &shard.Segment{Number: 1, Hash: same.Hash}))
			w.Set(rows.Segments.Key(2), rows.Encode(version.First, &last))
		})
		if restarts {
			h = New(h.Config)
		}
		h.Load()
		expect(h.Files.Dir, kept...)
		expect("/data/damaged/history", other, beyond)

		kept = append(kept, add(5, 5)) // as a copy for a later snapshot would be
		h = New(h.Config)
		h.Load()
		expect(h.Files.Dir, kept...)
	}
}
