package store_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

func TestAFileBesideEachOfTheStoresChangesNothing(t *testing.T) {
	for _, kind := range []string{".rows", ".log", "marker.manifest", "marker.format", ""} {
		fs, l := formatted(t, nil), newLedger(1)
		s, err := store.Open(on(fs), func(*store.Store) {})
		check(t, err)
		s.Log.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(2))}})
		l.save(s, 200)
		s.State.View().Close()
		s.Log.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(3))}})
		check(t, errors.Join(s.State.FlushNow(), s.Close()))

		var strays []string
		for _, dir := range []string{"/data/log/", "/data/state/"} {
			names, err := fs.List(dir)
			check(t, err)
			for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, kind) }) {
				strays = append(strays, dir+name+".sha256")
				f, err := fs.Create(dir+name+".sha256", vfs.WriteCategoryUnspecified)
				check(t, err)
				check(t, f.Close())
			}
		}

		s = open(t, fs)
		if len(strays) == 0 || !same(shardRows(t, s.State), l.rows) || s.Log.End().Index != 3 {
			t.Errorf("beside %v, the rows or the log are lost", strays)
		}
		for _, stray := range strays {
			if _, err := fs.Stat(stray); err != nil {
				t.Error(err)
			}
		}
	}
}

// The sync marker has the lost record's serial, so the log must not reach that by being opened.
func TestALogThatLacksItsLastRecordKeepsItsOldSerial(t *testing.T) {
	fs := formatted(t, nil)
	s, err := store.Open(on(fs), func(*store.Store) {})
	check(t, err)
	s.Log.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(2))}, {Term: new(uint64(1)), Index: new(uint64(3))}})
	marked := s.Log.Serial
	newLedger(1).save(s, 1)
	s.State.View().Close()
	check(t, errors.Join(s.State.FlushNow(), s.Close()))
	names, err := fs.List("/data/log")
	check(t, err)
	check(t, fs.Remove("/data/log/"+slices.Max(names)))

	if serial := open(t, fs).Log.Serial; serial >= marked {
		t.Errorf("it has lost an entry, and its serial is %d of %d", serial, marked)
	}
}

func TestWhatWasSetAsideOutlastsTheNext(t *testing.T) {
	want := someRows("only")
	fs := formatted(t, want)
	for range 3 {
		check(t, store.Empty(on(fs)))
		_, _, _, err := reopen(on(fs))
		check(t, err)
	}
	if found, _, _, err := reopen(on(fs).In("/data/damaged-1")); err != nil || !same(found, want) || !store.WasSetAside("/data/damaged-1") {
		t.Errorf("the first has %d rows, with error %v", len(found), err)
	}
}

func TestALogThatIsBehindItsRowsSaysSoAtEveryStart(t *testing.T) {
	fs := formatted(t, nil)
	s, err := store.Open(on(fs), func(*store.Store) {})
	check(t, err)
	s.Log.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(2))}})
	newLedger(1).save(s, 1)
	s.State.View().Close()
	check(t, errors.Join(s.State.FlushNow(), s.Close()))
	names, err := fs.List("/data/log")
	check(t, err)
	check(t, fs.Remove("/data/log/"+slices.Max(names)))

	for start := range 2 {
		s, err := store.Open(on(fs), func(*store.Store) {})
		check(t, err)
		if !s.Log.Decayed() {
			t.Errorf("start %d sees no loss", start)
		}
		check(t, s.Close())
	}
}

func TestAPowerCutDuringAnInstallIsNoLoss(t *testing.T) {
	at := domain.Position{Term: 3, Index: 50}
	leader := open(t, formatted(t, nil))
	leader.Log.Reset(domain.SummedPosition{Position: at})
	leader.State.Save(at, func(rows.Writer) {})
	cuts := newPowerCuts(formatted(t, nil))
	s := open(t, cuts)
	for i, crashed := range cuts.during(func() { install(s, leader.State.View()) }) {
		if open(t, crashed).Log.Decayed() {
			t.Errorf("crash %d counts as a loss", i)
		}
	}
}
