package store_test

import (
	"fmt"
	"io"
	"math"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

// layout7 returns a folder that the first release wrote and never closed. It has one row, and entries 2 to 6 of term 2.
func layout7(t *testing.T) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	_, err := vfs.Clone(vfs.Default, fs, "testdata/layout7", "/data", vfs.CloneSync)
	check(t, err)
	root, err := fs.OpenDir("/")
	check(t, err)
	check(t, root.Sync())
	return fs
}

func labelOn(t *testing.T, fs vfs.FS) string {
	f, err := fs.Open("/data/label.json")
	check(t, err)
	defer f.Close()
	text, err := io.ReadAll(f)
	check(t, err)
	return string(text)
}

func TestAFolderOfLayout7OpensWholeWheneverThePowerFails(t *testing.T) {
	cuts := newPowerCuts(layout7(t))
	crashes := cuts.during(func() {
		s, err := store.Open(on(cuts), func(s *store.Store) {
			s.Log.Append([]*raftpb.Entry{{Term: new(uint64(3)), Index: new(uint64(7)), Data: []byte("entry 7")}})
		})
		check(t, err)
		check(t, s.Close())
	})
	for i, crashed := range crashes {
		raised := strings.Contains(labelOn(t, crashed), fmt.Sprint(`"version":`, store.Layout))
		s := open(t, crashed)
		end := s.Log.End().Index
		if end < 6 || end == 6 && i == len(crashes)-1 || s.Log.Decayed() || string(s.State.Get([]byte("xrow"))) != "value" {
			t.Fatalf("crash %d of %d: the log ends at %d, or is decayed, or the row is gone", i, len(crashes), end)
		}
		if end == 7 && !raised {
			t.Fatalf("crash %d: the first release would take the new record for damage", i)
		}
		entries, err := s.Log.Entries(2, end+1, math.MaxUint64)
		check(t, err)
		for _, e := range entries {
			at, _ := s.Log.At(e.GetIndex())
			if string(e.Data) != fmt.Sprint("entry ", at.Index) || (at.Sum == 0) != (at.Index <= 6) {
				t.Fatalf("crash %d: %v is %q", i, at, e.Data)
			}
		}
	}
}

func TestEveryFlipInALayoutsDigitIsDamage(t *testing.T) {
	for bit := range 8 {
		for _, fs := range []*vfs.MemFS{layout7(t), formatted(t, nil)} {
			rewrite(t, fs, "/data/label.json", func(b []byte) []byte { b[len(`{"version":`)] ^= 1 << bit; return b })
			if _, _, end, err := reopen(on(fs)); err != nil || end.Index != 0 {
				t.Errorf("bit %d: the log ends at %v, error %v", bit, end, err)
			}
		}
	}
}
