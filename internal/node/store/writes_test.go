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
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// byHand is a Writer that leaves each write to the test.
type byHand struct{}

func (byHand) WriteDue()      {}
func (byHand) MayShare() bool { return true }
func (byHand) WriteBegan()    {}
func (byHand) WriteEnded()    {}

// hasEntries reports whether a log has just these, from its start through an index. The first of them has index 1.
func hasEntries(l *Log, want []*raftpb.Entry, through uint64) bool {
	got, err := l.Entries(l.start.Index+1, through+1, math.MaxUint64)
	return err == nil && slices.EqualFunc(got, want[l.start.Index:through], func(a, b *raftpb.Entry) bool {
		return PositionOf(a) == PositionOf(b) && bytes.Equal(a.Data, b.Data)
	})
}

// The power fails after every step, while entries are staged, replaced and compacted at each stage of a write.
func TestTheDiskHasWhatIsCalledSynced(t *testing.T) {
	for seed := range uint64(30) {
		random, fs := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		l, _ := logOn(fs)
		l.Writer = byHand{}
		l.files.store.Scheduler = inTurn{}
		var want []*raftpb.Entry
		for term := uint64(1); term < 200; term++ {
			switch random.IntN(8) {
			case 0:
				l.CompactWithNext(l.nextStart + random.Uint64N(l.SyncedThrough()-l.nextStart+1))
			case 1, 2:
				l.BeginWrite()
			case 3:
				l.Write()
			case 4:
				l.Synced()
			case 5:
				want = slices.Clone(want[:l.nextStart+random.Uint64N(l.end.Index-l.nextStart+1)])
				fallthrough
			default:
				want = append(want, &raftpb.Entry{Term: new(term), Index: new(uint64(len(want)) + 1), Data: bytes.Repeat([]byte{byte(term)}, random.IntN(900))})
				l.Stage(want[len(want)-1:])
			}
			l.files.store.syncDir("/" + logDir) // as a file system may at any time
			left, err := logOn(fs.CrashClone(vfs.CrashCloneCfg{}))
			if err != nil || !hasEntries(left, want, l.SyncedThrough()) || !hasEntries(l, want, uint64(len(want))) {
				t.Fatalf("seed %d, step %d: the log or its disk lacks entries through %d: %v", seed, term, l.SyncedThrough(), err)
			}
			if _, err := logOn(fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})); err != nil {
				t.Fatalf("seed %d, step %d, after a kill: %v", seed, term, err)
			}
		}
	}
}

// inTurn is a Scheduler with no background.
type inTurn struct{ goScheduler }

func (inTurn) Go(work func()) { work() }

func TestRowsWaitForTheirEntriesWrite(t *testing.T) {
	o := Options{FS: vfs.NewMem(), Dir: "/data", Log: slog.New(slog.DiscardHandler), Scheduler: inTurn{}, Simulated: true}
	s, err := Open(o, func(s *Store) { s.Log.Writer = byHand{} })
	if err != nil {
		t.Fatal(err)
	}
	key := []byte("x")
	apply := func(index uint64) {
		s.Log.Stage([]*raftpb.Entry{{Term: new(uint64(1)), Index: &index}})
		s.Log.BeginWrite()
		s.State.Save(domain.Position{Term: 1, Index: index}, func(w rows.Writer) { w.Set(key, []byte{byte(index)}) })
	}
	apply(1)
	if s.State.Get(key) != nil || !s.State.Saving() {
		t.Error("Pebble has the rows of an entry that is not synced")
	}
	s.Log.Write()
	s.Log.Synced()
	if s.State.Get(key) == nil {
		t.Error("the entry is synced, and its rows are not saved")
	}

	apply(2)
	s.State.View().Close()
	if s.Log.SyncedThrough() != 2 {
		t.Error("a view has the rows of an entry that is not synced")
	}
	apply(3)
	if err := s.Close(); err != nil {
		t.Error(err)
	}
}
