package store_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A ledger makes rows as a shard does: pages of postings in order, and outcomes nearly so, of which a few are written again.
type ledger struct {
	*rand.Rand
	rows         rows.Memory
	saves, pages uint64
	now, floor   uint64 // of ids
	sealedPages  uint64
	segments     uint64
	outcomes     [][]byte
}

func newLedger(seed uint64) *ledger {
	return &ledger{Rand: rand.New(rand.NewPCG(seed, 0)), rows: rows.Memory{}, now: 1 << 40}
}

func (l *ledger) save(s *store.Store, outcomes int) {
	l.saves++
	s.State.Save(domain.Position{Term: 1, Index: store.Origin.Index + l.saves}, func(w rows.Writer) {
		set := func(key []byte) {
			value := fmt.Appendf(nil, "%d %s", l.Uint64(), strings.Repeat("x", l.IntN(100)))
			w.Set(key, value)
			l.rows.Set(key, value)
		}
		l.now += l.Uint64N(1 << l.IntN(9))
		for range outcomes {
			key := rows.Settled.Key(max(l.floor, l.now-l.Uint64N(1<<l.IntN(11))), l.Uint64())
			if len(l.outcomes) > 0 && l.IntN(10) == 0 {
				key = l.outcomes[len(l.outcomes)-1-l.IntN(min(200, len(l.outcomes)))]
			}
			l.outcomes = append(l.outcomes, key)
			set(key)
		}
		for range outcomes / 2 {
			set(rows.Postings.Key(l.pages))
			l.pages++
		}
		set(rows.Open.Key(l.Uint64N(20)))
		set(rows.Values.Key(l.Uint64N(20)))
	})
}

// seal deletes about the older half of the postings, and the outcomes that are below a new floor.
func (l *ledger) seal(s *store.Store) []rows.Range {
	floor, pages := max(l.floor, l.now-l.Uint64N(600)), (l.sealedPages+l.pages)/2
	ranges := []rows.Range{{From: rows.Postings.Key(l.sealedPages), To: rows.Postings.Key(pages)}, {From: rows.Settled.Key(l.floor), To: rows.Settled.Key(floor)}}
	l.floor, l.sealedPages = floor, pages
	l.segments++
	view := s.State.View()
	defer view.Close()
	view.Collect(l.segments, ranges)
	maps.DeleteFunc(l.rows, func(key string, _ []byte) bool { return ranges[0].Has([]byte(key)) || ranges[1].Has([]byte(key)) })
	l.outcomes = slices.DeleteFunc(l.outcomes, ranges[1].Has)
	return ranges
}

func reclaim(s *store.Store, ranges []rows.Range) {
	view := s.State.View()
	defer view.Close()
	view.Reclaim(ranges)
}

// shardRows returns what a disk has of a shard's tables, and fails unless they come in order.
func shardRows(t *testing.T, disk rows.Disk) rows.Memory {
	t.Helper()
	found, last := rows.Memory{}, ""
	disk.Scan(nil, func(key, value []byte) {
		if string(key) <= last {
			t.Errorf("row %q follows %q", key, last)
		}
		last = string(key)
		if key[0] != '!' && rows.Table(key[0]) != rows.Local {
			found.Set(key, value)
		}
	})
	return found
}

func mustHave(t *testing.T, random *rand.Rand, view *store.View, want rows.Memory) {
	t.Helper()
	if found := shardRows(t, view); !same(found, want) {
		t.Fatalf("a scan finds %d rows, which are not the %d that were written", len(found), len(want))
	}
	keys := slices.Sorted(maps.Keys(want))
	for range 30 {
		key, other := []byte(keys[random.IntN(len(keys))]), []byte(keys[random.IntN(len(keys))])
		if value := view.Get(key); !bytes.Equal(value, want.Get(key)) {
			t.Fatalf("row %q is %q, and should be %q", key, value, want.Get(key))
		}
		if value := view.Get(append(key, 0)); value != nil {
			t.Fatalf("a row that was never written is %q", value)
		}
		if random.IntN(10) > 0 {
			continue
		}
		r := rows.Range{From: key[:1+random.IntN(len(key))], To: other[:1+random.IntN(len(other))]}
		found, wanted := rows.Memory{}, rows.Memory{}
		for key, value := range view.Range(r) {
			found.Set(key, value)
		}
		for key, value := range want.Range(r) {
			wanted.Set(key, value)
		}
		if !same(found, wanted) {
			t.Fatalf("from %q to %q there are %d rows, which are not the %d that were written", r.From, r.To, len(found), len(wanted))
		}
	}
}

func rowFiles(t *testing.T, fs vfs.FS) []string {
	names, err := fs.List("/data/state")
	check(t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".rows") })
}

func flush(s *store.Store) {
	for s.State.Durable() < s.State.Applied().Index {
		s.State.Flush()
		runtime.Gosched()
	}
	for s.State.Flushing() { // the last call may have found its flush just ended, and begun another
		runtime.Gosched()
	}
}

// Wherever rows are kept, they must be what a plain map would be, in old views too, and in a replica that copies them.
func TestRowsAreWhatAMapWouldBe(t *testing.T) {
	for seed := range uint64(6) {
		l, fs := newLedger(seed), formatted(t, nil)
		s, err := store.Open(on(fs), func(*store.Store) {})
		check(t, err)
		l.save(s, 10)
		old, oldRows := s.State.View(), maps.Clone(l.rows)
		for range 150 {
			switch l.IntN(40) {
			case 0, 1:
				l.seal(s)
			case 2, 3:
				reclaim(s, l.seal(s))
			case 4, 5, 6:
				mustHave(t, l.Rand, old, oldRows)
				old.Close()
				old, oldRows = s.State.View(), maps.Clone(l.rows)
			case 7:
				s.State.View().Close()
				check(t, s.State.FlushNow()) // a deletion of sealed rows has no position of its own
				check(t, s.Close())
				s, err = store.Open(on(fs), func(s *store.Store) {})
				check(t, err)
				old, oldRows = s.State.View(), maps.Clone(l.rows)
			default:
				l.save(s, l.IntN(1<<l.IntN(8)))
			}
		}
		mustHave(t, l.Rand, old, oldRows)
		mustHave(t, l.Rand, s.State.View(), l.rows)
		if len(rowFiles(t, fs)) == 0 {
			t.Fatal("no rows are in files")
		}
		other := open(t, vfs.NewMem())
		install(other, s.State.View())
		mustHave(t, l.Rand, other.State.View(), l.rows)
		check(t, s.Close())
	}
}

// The power fails before each change to the disk in turn, while rows are saved, flushed, sealed and reclaimed.
func TestAPowerCutLeavesTheRowsOfOneSave(t *testing.T) {
	l, cuts := newLedger(1), newPowerCuts(formatted(t, nil))
	s := open(t, cuts)
	possible := map[[2]uint64]rows.Memory{{store.Origin.Index, 0}: {}}
	note := func() { possible[[2]uint64{s.State.Applied().Index, l.segments}] = maps.Clone(l.rows) }
	crashes := cuts.during(func() {
		for range 3 {
			for range 2 {
				l.now += 500
				l.save(s, 300)
				note()
			}
			flush(s)
			ranges := l.seal(s)
			note()
			reclaim(s, ranges)
		}
	})
	if files := rowFiles(t, cuts); slices.Contains(files, "s-00000002.rows") || len(files) == 0 {
		t.Fatalf("the first file of outcomes should have gone, and others stayed: %v", files)
	}
	for i, crashed := range crashes {
		after, err := store.Open(on(crashed), func(*store.Store) {})
		check(t, err)
		at := [2]uint64{after.State.Applied().Index, store.Collected(after.State)}
		if want, known := possible[at]; !known || !same(shardRows(t, after.State), want) {
			t.Fatalf("crash %d of %d leaves other rows than those of entry %d and segment %d", i, len(crashes), at[0], at[1])
		}
		if i == len(crashes)-1 && at[0] != s.State.Applied().Index {
			t.Fatalf("entry %d was durable, and a crash leaves the rows at %d", s.State.Applied().Index, at[0])
		}
		check(t, after.Close())
	}
}

// The outcomes are few beside the postings, so their file is not worth a flush of its own.
func TestASmallFileWaitsForAFlushThatBeginsAfterItIsGivenUp(t *testing.T) {
	const outcomes = "s-00000002.rows"
	fs := formatted(t, nil)
	s := open(t, fs)
	save := func(index uint64, postings, settled uint64) {
		s.State.Save(domain.Position{Term: 1, Index: index}, func(w rows.Writer) {
			for n := range postings {
				w.Set(rows.Postings.Key(n), make([]byte, 100))
			}
			for n := range settled {
				w.Set(rows.Settled.Key(0, n), make([]byte, 100))
			}
		})
	}
	save(2, 200, 10)
	s.State.Flush() // it is too early to count, though its end is noticed only later
	check(t, s.State.FlushNow())
	ranges := []rows.Range{{From: rows.Settled.Key(0), To: rows.Settled.Key(1000)}}
	view := s.State.View()
	view.Collect(1, ranges)
	view.Close()
	reclaim(s, nil)
	flush(s)
	reclaim(s, nil)
	if !slices.Contains(rowFiles(t, fs), outcomes) {
		t.Fatal("the file went before any flush was due")
	}
	save(3, 0, 0)
	flush(s)
	reclaim(s, nil)
	if slices.Contains(rowFiles(t, fs), outcomes) {
		t.Fatal("the file has outlasted a flush")
	}
	check(t, store.SyncDir(fs, "/data/state"))
	if after := open(t, fs.CrashClone(vfs.CrashCloneCfg{})); after.State.Applied().Index != 3 {
		t.Fatalf("a power cut leaves the rows at %v", after.State.Applied())
	}
}

func TestAPowerCutLeavesAllOfASnapshotsHistoryOrNone(t *testing.T) {
	l, leader := newLedger(1), open(t, formatted(t, nil))
	l.save(leader, 300)
	cuts := newPowerCuts(formatted(t, nil))
	s := open(t, cuts)
	crashes := cuts.during(func() { install(s, leader.State.View()) })
	for i, crashed := range crashes {
		after := open(t, crashed)
		found, applied := shardRows(t, after.State), after.State.Applied()
		before := len(found) == 0 && applied == store.Origin && i < len(crashes)-1
		if !before && !(same(found, l.rows) && applied == leader.State.Applied()) {
			t.Fatalf("crash %d of %d leaves %d of %d rows at %v", i, len(crashes), len(found), len(l.rows), applied)
		}
	}
}

func TestAViewKeepsTheFilesThatItShows(t *testing.T) {
	l, fs := newLedger(1), formatted(t, nil)
	s := open(t, fs)
	l.save(s, 300)
	old, oldRows, oldFiles := s.State.View(), maps.Clone(l.rows), rowFiles(t, fs)
	l.now += 5000
	ranges := l.seal(s)
	reclaim(s, ranges)
	mustHave(t, l.Rand, old, oldRows)
	old.Close()
	reclaim(s, ranges)
	if files := rowFiles(t, fs); len(files) >= len(oldFiles) {
		t.Fatalf("with no view of the sealed outcomes, %v are left of %v", files, oldFiles)
	}
}

func TestAFileThatGrowsWhileItIsReclaimedStays(t *testing.T) {
	l, s := newLedger(1), open(t, formatted(t, nil))
	l.save(s, 100)
	l.now += 5000
	ranges := l.seal(s)
	view := s.State.View()
	l.save(s, 100)
	s.State.View().Close()
	view.Reclaim(ranges)
	mustHave(t, l.Rand, s.State.View(), l.rows)
}

func TestADamagedFileOfRowsIsSetAside(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"a bit":     func(b []byte) []byte { b[len(b)/2] ^= 1; return b },
		"zeros":     func(b []byte) []byte { clear(b[512:1024]); return b },
		"cut short": func(b []byte) []byte { return b[:len(b)-1] },
		"missing":   nil,
	} {
		l, fs := newLedger(1), formatted(t, nil)
		s, err := store.Open(on(fs), func(*store.Store) {})
		check(t, err)
		l.save(s, 300)
		flush(s)
		check(t, s.Close())
		if path := "/data/state/" + slices.Max(rowFiles(t, fs)); damage == nil {
			check(t, fs.Remove(path))
		} else {
			rewrite(t, fs, path, damage)
		}

		// A start notices what it can without reading the file. Any reader notices the rest, and stops the replica.
		s, err = store.Open(on(fs), func(*store.Store) {})
		check(t, err)
		if noticed := s.State.Applied().Index == 0; !noticed {
			if name == "missing" || name == "cut short" {
				t.Errorf("%s: a start does not notice", name)
			}
			refuses(t, failureOf(func() { shardRows(t, s.State.View()) }), "damaged data")
			refuses(t, failureOf(s.Check), "damaged data")
		}
		check(t, s.Close())
		if _, applied, end, err := reopen(on(fs)); err != nil || applied.Index+end.Index > 0 {
			t.Errorf("%s: the rows are at %v and the log at %v; error %v", name, applied, end, err)
		}
	}
}

func failureOf(work func()) (err error) {
	defer store.Recover(&err)
	work()
	return nil
}

// Linux would let a second sync succeed, without the bytes.
func TestRowsWhoseSyncFailedAreNeverBelieved(t *testing.T) {
	var failing atomic.Bool
	l, fs := newLedger(1), formatted(t, nil)
	failingOnce := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		syncsRows := strings.HasSuffix(op.Path, ".rows") && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData)
		if syncsRows && failing.CompareAndSwap(true, false) {
			return syscall.EIO
		}
		return nil
	}))
	var want rows.Memory
	var applied domain.Position
	err := store.Supervise(on(failingOnce), func(o store.Options) error {
		s, err := store.Open(o, func(*store.Store) {})
		if err != nil {
			return err
		}
		l.save(s, 100)
		flush(s)
		want, applied = maps.Clone(l.rows), s.State.Applied()
		failing.Store(true)
		l.save(s, 100)
		s.State.Flush()
		return s.Close() // which waits for the flush
	})
	refuses(t, err, "input/output error")

	s := open(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: l.Rand}))
	if found := shardRows(t, s.State); !same(found, want) || s.State.Applied() != applied {
		t.Fatalf("it has %d rows at %v, and had synced %d at %v", len(found), s.State.Applied(), len(want), applied)
	}
}

// A terminal chooses its ids' times, and the look-up of a new one is on the replica's goroutine.
func TestIDsThatShareOneTimeCostALookUpFewReads(t *testing.T) {
	const saves, lookUps = 400, 1000
	var reads atomic.Int64
	s := open(t, errorfs.Wrap(formatted(t, nil), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".rows") {
			reads.Add(1)
		}
		return nil
	})))
	random := rand.New(rand.NewPCG(1, 1))
	for n := range uint64(saves) {
		s.State.Save(domain.Position{Term: 1, Index: 2 + n}, func(w rows.Writer) {
			for range 50 {
				w.Set(rows.Settled.Key(7, random.Uint64()), []byte("an outcome"))
			}
		})
	}
	s.State.View().Close()
	for range lookUps {
		s.State.Get(rows.Settled.Key(7, random.Uint64()))
	}
	if reads.Load() > lookUps/2 {
		t.Fatalf("%d look-ups of new ids took %d reads", lookUps, reads.Load())
	}
}
