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
	s := &Store{Options: Options{Scheduler: goScheduler{}, FS: fs, Dir: "/", SegmentSize: 2048, Log: slog.Default()}}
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
		sums := map[uint64]uint64{}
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
				l.Reset(domain.SummedPosition{Position: start, Sum: term})
				sums[start.Index] = term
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
				for _, e := range want[kept:] {
					sums[e.GetIndex()] = NextSum(sums[e.GetIndex()-1], term, e.Data)
					if random.IntN(4) == 0 { // it comes from another replica
						sums[e.GetIndex()] = random.Uint64N(2)
						l.Expect(domain.SummedPosition{Position: PositionOf(e), Sum: sums[e.GetIndex()]})
					}
				}
				l.Append(want[kept:])
			}
			for index := start.Index; index <= l.End().Index; index++ {
				at, _ := l.At(index)
				if other := (domain.SummedPosition{Position: at.Position, Sum: at.Sum + 1}); at.Sum != sums[index] || !l.Has(at) || l.Has(other) {
					t.Fatalf("seed %d, step %d: entry %d is %v, want the sum %d and no other", seed, term, index, at, sums[index])
				}
			}
			got, err := l.Entries(start.Index+1, l.End().Index+1, math.MaxUint64)
			if err != nil || l.Start() != start || !slices.EqualFunc(got, want, func(a, b *raftpb.Entry) bool {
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

// lastRecordSpoilt returns a disk whose log has one record, in which one bit is flipped.
func lastRecordSpoilt(bit int) vfs.FS {
	fs := vfs.NewMem()
	l, _ := logOn(fs)
	l.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1)), Data: []byte("a\x00payment\x00")}})
	file, b := l.places[0].segment.file, []byte{0}
	file.ReadAt(b, int64(bit/8))
	b[0] ^= 1 << (bit % 8)
	file.WriteAt(b, int64(bit/8))
	return fs
}

func TestNoFlippedBitInALastRecordsLengthPassesForATear(t *testing.T) {
	for bit := 32; bit < 64; bit++ {
		if l, err := logOn(lastRecordSpoilt(bit)); err != nil || !l.Decayed() {
			t.Errorf("bit %d: error %v, or it was taken for a tear", bit, err)
		}
	}
}

// One in 128 markers used to begin with a byte that a single flip made zero, as a tear does.
func TestNoFlippedBitInALastRecordsMarkerPassesForATear(t *testing.T) {
	for range 2000 {
		if l, err := logOn(lastRecordSpoilt(7)); err != nil || !l.Decayed() {
			t.Fatalf("error %v, or it was taken for a tear", err)
		}
	}
}

// logOfOneRecord returns its disk, its file and its bytes. The record spans sectors, and many of its bytes look like an end.
func logOfOneRecord() (vfs.FS, vfs.File, []byte) {
	fs := vfs.NewMem()
	l, _ := logOn(fs)
	data := bytes.Repeat([]byte{endByte, 0, endByte, 7}, 150)
	l.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1)), Data: data}, {Term: new(uint64(1)), Index: new(uint64(2)), Data: data}})
	file, record := l.places[0].segment.file, make([]byte, l.files.offset)
	file.ReadAt(record, 0)
	return fs, file, record
}

func TestNoGarbageInALastRecordsFramePassesForATear(t *testing.T) {
	for name, garbage := range map[string]struct {
		at    int64
		bytes string
	}{
		"a length beyond the file, and the checksum":   {4, "garbage!"},
		"a length among the zeros, and the checksum":   {4, "\x00\x00\x04\xd0junk"},
		"a length that is short, and some of the body": {4, "\x00\x00\x00\x0dlots of junk"},
		"the marker, and some of the body":             {0, "not a frame\x00\x80\x80\x80\x80\x80\x80\x80\x80\x80\x80\x80"},
	} {
		fs, file, _ := logOfOneRecord()
		file.WriteAt([]byte(garbage.bytes), garbage.at)
		if l, err := logOn(fs); err != nil || !l.Decayed() {
			t.Errorf("%s: error %v, or it was taken for a tear", name, err)
		}
	}
}

func TestNoTearPassesForDecay(t *testing.T) {
	_, _, whole := logOfOneRecord()
	tears := [][2]int{{sectorSize, 2 * sectorSize}}
	for at := 1; at < len(whole); at++ {
		tears = append(tears, [2]int{0, at}, [2]int{at, len(whole)})
	}
	for _, lost := range tears {
		fs, file, record := logOfOneRecord()
		clear(record[lost[0]:lost[1]])
		file.WriteAt(record, 0)
		if l, err := logOn(fs); err != nil || l.Decayed() {
			t.Errorf("with bytes %d to %d lost: error %v, or it was taken for decay", lost[0], lost[1], err)
		}
	}
}

func TestADecayedRecordIsKeptUntilTheLogHasALaterOne(t *testing.T) {
	fs := lastRecordSpoilt(8 * frameSize)
	logOn(fs) // a start that ends before it has written anything
	l, err := logOn(fs)
	if err != nil || !l.Decayed() {
		t.Fatalf("error %v, or the second start saw no damage", err)
	}
	l.Append(nil)
	if l, err := logOn(fs); err != nil || l.Decayed() {
		t.Errorf("error %v, or the damage still counts", err)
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

// Each piece of garbage spares the marker and raises the length, as if the record had been cut short.
func TestNoGarbageAfterALastRecordsMarkerPassesForATear(t *testing.T) {
	_, _, whole := logOfOneRecord()
	for end := 5; end <= len(whole); end++ {
		fs, file, _ := logOfOneRecord()
		file.WriteAt(bytes.Repeat([]byte{0x7e}, end-4), 4)
		if l, err := logOn(fs); err != nil || !l.Decayed() {
			t.Fatalf("with bytes 4 to %d spoilt: error %v, or it was taken for a tear", end, err)
		}
	}
}

// The power fails before the next entry, or just after it. That entry may replace any that are not to be compacted.
func TestAPowerCutLosesNoEntryWhileACompactionIsPutOff(t *testing.T) {
	for seed := range uint64(50) {
		random, fs := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		l, _ := logOn(fs)
		var all []*raftpb.Entry // from index 1
		add := func(term uint64) {
			all = append(all, &raftpb.Entry{Term: new(term), Index: new(uint64(len(all) + 1)), Data: bytes.Repeat([]byte{byte(term)}, random.IntN(600))})
			l.Append(all[len(all)-1:])
		}
		for term := uint64(1); term < 40; term += 2 {
			for range 1 + random.IntN(10) {
				add(term)
			}
			start := l.start.Index
			through := start + 1 + random.Uint64N(uint64(len(all))-start)
			l.CompactWithNext(through)
			if random.IntN(2) == 0 {
				all = all[:through+random.Uint64N(uint64(len(all))-through+1)]
				add(term + 1)
				start = through
			}
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
			var err error
			l, err = logOn(fs)
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			got, err := l.Entries(start+1, l.End().Index+1, math.MaxUint64)
			if err != nil || l.start.Index != start || !slices.EqualFunc(got, all[start:], func(a, b *raftpb.Entry) bool {
				return a.GetTerm() == b.GetTerm() && a.GetIndex() == b.GetIndex() && bytes.Equal(a.Data, b.Data)
			}) {
				t.Fatalf("seed %d, term %d: %d entries after %v (%v), want %d after %d", seed, term, len(got), l.start, err, len(all[start:]), start)
			}
		}
	}
}
