package history

import (
	"slices"
	"testing"
	"time"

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
		kept, aside := []shard.Seal{same}, []shard.Seal{other, beyond}
		if !restarts { // an earlier snapshot was further on
			aside = append(aside, add(4, 4))
			r.check(h.Gather(codec.Append(nil, &Manifest{aside[2]})))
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
		h.checkInherited(&shard.Catalogue{})
		expect(h.Files.Dir, kept...)
		expect("/data/damaged/history", aside...)

		kept = append(kept, add(5, 5)) // as a copy for a later snapshot would be
		h = New(h.Config)
		h.Load()
		h.checkInherited(&shard.Catalogue{})
		expect(h.Files.Dir, kept...)
	}
}

func TestNoSegmentIsSetAsideWhileSomethingCountsOnIt(t *testing.T) {
	r := newCopyRig(t)
	h := r.wanter
	r.check(r.donor.Files.createVerified(r.seal, r.write))
	if !r.gathersWithin(5 * time.Second) {
		t.Fatal("the segment was not gathered")
	}
	here := func() bool { return h.Files.check(Name(1, r.seal.Hash), r.seal, false) == nil }
	stays := func(while string, caughtUp bool) {
		t.Helper()
		h.inherited.due = true
		h.Work(new(shard.Shard), caughtUp)
		if !here() {
			t.Fatal("it was moved while", while)
		}
	}
	stays("a snapshot waited for it", false)
	h.mender.job = make(chan func(), 1)
	stays("the mender's job ran", true)
	h.mender.job <- func() { h.mender.note(r.seal, sound) }
	h.state.busy.Store(true)
	stays("the sealer ran", true)
	h.state.busy.Store(false)
	h.state.written.Store(&shard.Sealing{Seal: r.seal})
	stays("the sealer was to delete its rows", true)
	h.state.written.Store(nil)

	h.inherited.due = true
	h.checkInherited(&shard.Catalogue{})
	r.check(h.Gather(codec.Append(nil, &Manifest{r.seal})))
	if here() || h.Gathered() {
		t.Fatalf("it is here: %t, and counts as gathered: %t", here(), h.Gathered())
	}
	if !r.gathersWithin(5*time.Second) || !here() {
		t.Fatal("it was not copied again")
	}
}
