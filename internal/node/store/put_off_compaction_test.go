package store

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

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
