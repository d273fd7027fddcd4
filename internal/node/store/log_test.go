package store

import (
	"bytes"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func logOn(fs vfs.FS) (l *Log, err error) {
	defer Recover(&err)
	s := &Store{Options: Options{FS: fs, Dir: "/", SegmentSize: 2048, Log: slog.Default()}}
	l = openLog(s)
	s.syncDir("/")
	return l, nil
}

// The log must be what a plain slice would be, across any appends, overwrites, compactions, resets and crashes.
func TestLogMatchesASliceAcrossCrashes(t *testing.T) {
	for seed := range uint64(100) {
		random, fs := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		l, _ := logOn(fs)
		var start domain.Position
		var want []*raftpb.Entry
		for term := uint64(1); term < 200; term++ {
			switch n := random.IntN(len(want) + 1); random.IntN(12) {
			case 0:
				if n > 0 {
					start = domain.Position{Term: want[n-1].GetTerm(), Index: want[n-1].GetIndex()}
					want = want[n:]
					l.Compact(start.Index)
				}
			case 1:
				start = domain.Position{Term: term, Index: start.Index + random.Uint64N(40)}
				want = nil
				l.Reset(start)
			case 2, 3:
				var err error
				fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
				l, err = logOn(fs)
				if err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			case 4:
				want = want[:n:n]
				fallthrough
			default:
				kept := len(want)
				for range 1 + random.IntN(3) {
					want = append(want, &raftpb.Entry{Term: new(term), Index: new(start.Index + uint64(len(want)) + 1),
						Data: bytes.Repeat([]byte{byte(term)}, random.IntN(300))})
				}
				l.Append(want[kept:])
			}
			got, err := l.Entries(start.Index+1, l.End().Index+1, math.MaxUint64)
			if err != nil || l.start != start || !slices.EqualFunc(got, want, func(a, b *raftpb.Entry) bool {
				return a.GetTerm() == b.GetTerm() && a.GetIndex() == b.GetIndex() && bytes.Equal(a.Data, b.Data)
			}) {
				t.Fatalf("seed %d, step %d: %d entries after %v (%v), want %d after %v", seed, term, len(got), l.start, err, len(want), start)
			}
			limit, tail := random.Int64N(2000), l.End().Index
			for size := int64(0); tail > start.Index; tail-- {
				size += int64(len(want[tail-start.Index-1].Data)) + entryOverhead
				if size > limit {
					break
				}
			}
			if got := l.Tail(l.End().Index, limit); got != tail {
				t.Fatalf("seed %d, step %d: the last %d bytes follow entry %d, want %d", seed, term, limit, got, tail)
			}
		}
	}
}

func TestLogTellsADecayedLastRecordFromATornOne(t *testing.T) {
	for name, test := range map[string]struct {
		spoil   func(data []byte)
		decayed bool
	}{
		"nothing":          {func([]byte) {}, false},
		"a flipped bit":    {func(data []byte) { data[700] ^= 1 }, true},
		"its end is lost":  {func(data []byte) { clear(data[len(data)-5:]) }, false},
		"a sector is lost": {func(data []byte) { clear(data[100:1200]) }, false},
	} {
		fs := vfs.NewMem()
		l, _ := logOn(fs)
		data := append(bytes.Repeat([]byte{7}, 2000), 0, 0)
		l.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1)), Data: data}})
		written := append(slices.Clone(data), endByte)
		test.spoil(written)
		l.places[0].segment.file.WriteAt(written, l.places[0].offset)

		if l, err := logOn(fs); err != nil || l.Decayed() != test.decayed {
			t.Errorf("%s: error %v, or the wrong verdict", name, err)
		}
	}
}

func TestLogTellsATornTailFromDamage(t *testing.T) {
	const entries = 30
	for spoilt := uint64(1); spoilt <= entries; spoilt++ {
		fs := vfs.NewMem()
		l, _ := logOn(fs)
		for index := uint64(1); index <= entries; index++ {
			l.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(index), Data: make([]byte, 200)}})
		}
		p := l.places[spoilt-1]
		p.segment.file.WriteAt([]byte{1}, p.offset)

		l, err := logOn(fs)
		if spoilt < entries && !isDamage(err) {
			t.Errorf("with entry %d spoilt: %v, want damage", spoilt, err)
		} else if spoilt == entries && (err != nil || l.End().Index != entries-1) {
			t.Errorf("with the last entry torn: %v, want the ones before it", err)
		}
	}
}
