package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
)

// sharers are some logs on one disk, with one ring, and the entries that each has been given.
type sharers struct {
	t    *testing.T
	disk *vfs.MemFS
	fs   vfs.FS // in front of the disk
	// before, if set, comes before each change to a file, and may fail it.
	before func(errorfs.Op) error
	ring   *Ring
	logs   []*Log
	want   [][]*raftpb.Entry
}

func newSharers(t *testing.T, n int) *sharers {
	s := &sharers{t: t, disk: vfs.NewCrashableMem(), ring: new(Ring), logs: make([]*Log, n), want: make([][]*raftpb.Entry, n)}
	s.fs = errorfs.Wrap(s.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if s.before == nil || op.Kind.ReadOrWrite() != errorfs.OpIsWrite {
			return nil
		}
		return s.before(op)
	}))
	for i := range n {
		s.start(i)
	}
	return s
}

func sharerOn(fs vfs.FS, i int) (l *Log, err error) {
	defer Recover(&err)
	s := &Store{Options: Options{Scheduler: inTurn{}, FS: fs, Dir: fmt.Sprint("/", i), SegmentSize: 32 << 10, Log: slog.New(slog.DiscardHandler)}}
	l = openLog(s)
	s.syncDir(s.Dir)
	s.syncDir("/")
	return l, nil
}

func (s *sharers) start(i int) {
	l, err := sharerOn(s.fs, i)
	if err != nil {
		s.t.Fatal(err)
	}
	l.Writer = byHand{}
	l.Ring = s.ring
	s.logs[i] = l
	s.want[i] = s.want[i][:l.end.Index]
}

func (s *sharers) stage(i, size int) {
	index := uint64(len(s.want[i])) + 1
	s.want[i] = append(s.want[i], &raftpb.Entry{Term: new(uint64(1)), Index: &index, Data: bytes.Repeat([]byte{byte(index) | 1}, size)})
	s.logs[i].Stage(s.want[i][index-1:])
}

// round does what a machine does for the given logs. It returns the first failure.
func (s *sharers) round(which ...int) (err error) {
	defer Recover(&err)
	for _, i := range which {
		s.logs[i].BeginWrite()
	}
	failure := s.ring.Write(s.logs)
	for _, i := range which {
		s.logs[i].Write()
		s.logs[i].Synced()
	}
	return failure
}

// pay adds a small entry to each of some logs, so many times.
func (s *sharers) pay(rounds int, which ...int) (err error) {
	for range rounds {
		for _, i := range which {
			s.stage(i, 10)
		}
		err = errors.Join(err, s.round(which...))
	}
	return err
}

// check cuts the power, and opens each folder by itself.
func (s *sharers) check(cut vfs.CrashCloneCfg) {
	left := s.disk.CrashClone(cut)
	for i, l := range s.logs {
		found, err := sharerOn(left, i)
		if err != nil || found.end.Index < l.SyncedThrough() || !hasEntries(found, s.want[i], l.SyncedThrough()) || found.Decayed() {
			s.t.Fatalf("log %d lacks entries through %d after a power cut that leaves %d%% of what was not synced: %v", i, l.SyncedThrough(), cut.UnsyncedDataPercent, err)
		}
	}
}

func (s *sharers) syncs() (n int64) {
	for _, l := range s.logs {
		n += l.files.store.LogSyncs.Load()
	}
	return n
}

// The power fails before changes to the disk, while logs write together and alone, rest, close, and are killed.
func TestLogsThatShareSyncsHaveWhatIsCalledSynced(t *testing.T) {
	laps := int64(0)
	for seed := range uint64(8) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newSharers(t, 4)
		cutPower := func(errorfs.Op) error {
			if random.IntN(25) == 0 {
				s.check(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
			}
			return nil
		}
		s.before = cutPower
		for step := range 700 {
			var which []int
			for i := range s.logs {
				if resting := i == step/250; !resting && random.IntN(5) > 0 {
					s.stage(i, random.IntN(60))
					which = append(which, i)
				} else if seed%2 == 0 { // in the others, a replica that rests is stuck
					which = append(which, i)
				}
			}
			if err := s.round(which...); err != nil {
				t.Fatal(err)
			}
			laps = max(laps, s.ring.head.Load()/s.logs[0].files.ringSize())
			switch i := random.IntN(len(s.logs)); random.IntN(400) {
			case 0, 1:
				if err := s.logs[i].close(); err != nil {
					t.Fatal(err)
				}
				s.start(i)
			case 2:
				s.ring = new(Ring)
				for i := range s.logs {
					s.start(i)
				}
			}
		}
	}
	if laps < 2 {
		t.Errorf("no ring went round more than %d times", laps)
	}
}

func TestLogsThatWriteTogetherShareMostSyncs(t *testing.T) {
	s := newSharers(t, 8)
	if err := s.pay(1000, 0, 1, 2, 3, 4, 5, 6, 7); err != nil {
		t.Fatal(err)
	}
	if syncs := s.syncs(); syncs > 2000 {
		t.Errorf("8,000 records took %d syncs", syncs)
	}
}

func TestALogThatRestsDoesNotKeepTheOthersFromSharing(t *testing.T) {
	s := newSharers(t, 4)
	err := s.pay(3, 0, 1, 2, 3)
	for range 1000 {
		err = errors.Join(err, s.pay(1, 1, 2, 3), s.round(0))
	}
	if syncs := s.syncs(); err != nil || syncs > 1500 {
		t.Errorf("3,000 records took %d syncs: %v", syncs, err)
	}
	s.check(vfs.CrashCloneCfg{})
}

func TestLogsSyncForThemselvesWhenTheRingCannot(t *testing.T) {
	for what, c := range map[string]struct {
		fails    func(errorfs.Op) bool
		reported bool
	}{
		"be linked": {func(op errorfs.Op) bool { return op.Kind == errorfs.OpLink }, false},
		"be made":   {func(op errorfs.Op) bool { return op.Kind == errorfs.OpCreate }, false},
		"be synced": {func(op errorfs.Op) bool {
			return op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, "ring-")
		}, true},
	} {
		s := newSharers(t, 3)
		s.before = func(op errorfs.Op) error {
			if c.fails(op) {
				return syscall.EIO
			}
			return nil
		}
		if err := s.pay(20, 0, 1, 2); (err != nil) != c.reported || s.logs[2].SyncedThrough() != 20 {
			t.Errorf("with a ring that cannot %s, a log is synced through %d: %v", what, s.logs[2].SyncedThrough(), err)
		}
		s.before = nil
		s.check(vfs.CrashCloneCfg{})
	}
}

// Its copies are all that the disk has of its last records, however long the others go on.
func TestTheCopiesOfALogThatHasFailedAreKept(t *testing.T) {
	s := newSharers(t, 3)
	if err := s.pay(4, 0, 1, 2); err != nil {
		t.Fatal(err)
	}
	s.before = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasPrefix(op.Path, "/0/") && !strings.Contains(op.Path, "ring-") {
			return syscall.EIO
		}
		return nil
	}
	if err := s.pay(1, 0); err == nil {
		t.Fatal("a log went on after its sync had failed")
	}
	_ = s.logs[0].close() // as its replica does
	if err := s.pay(1000, 1, 2); err != nil {
		t.Fatal(err)
	}
	s.before = nil
	s.check(vfs.CrashCloneCfg{})
}

func TestAFolderThatWasClosedNeedsNoRing(t *testing.T) {
	s := newSharers(t, 2)
	if err := errors.Join(s.pay(5, 0, 1), s.logs[0].close()); err != nil {
		t.Fatal(err)
	}
	s.logs[0].files.store.syncDir("/0/" + logDir)
	if _, err := s.disk.Stat(s.logs[0].files.ringPath(s.ring.name)); err == nil {
		t.Error("it still has a link")
	}
	s.check(vfs.CrashCloneCfg{})
}
