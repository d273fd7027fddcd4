package store_test

import (
	"crypto/rand"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

func TestDeletedRowsGiveBackTheirSpaceOnceNoViewShowsThem(t *testing.T) {
	for where, table := range map[string]rows.Table{"in files": rows.Postings, "in Pebble": rows.Owners} {
		t.Run(where+", at once", func(t *testing.T) { testReclaiming(t, table, false) })
		// That leaves the rows and their deletion together at the last level, where Compact does not look.
		t.Run(where+", after a compaction while a view showed them", func(t *testing.T) { testReclaiming(t, table, true) })
	}
}

func testReclaiming(t *testing.T, table rows.Table, compactEarly bool) {
	const count, size = 1000, 1000
	sealed := rows.Memory{}
	for n := range uint64(count) {
		value := make([]byte, size)
		rand.Read(value)
		sealed.Set(table.Key(n), value)
	}
	fs := formatted(t, sealed)
	o := on(fs)
	o.Simulated = false
	s, err := store.Open(o, func(*store.Store) {})
	check(t, err)
	ranges := []rows.Range{{From: table.Key(0), To: table.Key(count)}}

	before := s.State.Current()
	before.Collect(1, ranges)
	after := s.State.Current()
	if through := s.State.Reclaimable(); through != 0 {
		t.Errorf("segment %d is called reclaimable while a view shows it", through)
	}
	if compactEarly {
		after.Reclaim(ranges)
	}
	before.Close()
	if through := s.State.Reclaimable(); through != 1 {
		t.Errorf("with only a later view open, segments through %d are called reclaimable", through)
	}
	after.Reclaim(ranges)
	check(t, s.Close()) // which waits for Pebble to remove its old files
	if left := bytesIn(t, fs, "/data/state"); left > count*size/10 {
		t.Errorf("%d bytes are left of %d that were deleted", left, count*size)
	}
}

// Payments rewrite every page of accounts in turn, and Pebble would keep a dozen versions of each.
func TestReclaimingLeavesOneVersionOfEachAccount(t *testing.T) {
	const versions, count, size = 8, 1000, 1000
	fs := formatted(t, rows.Memory{})
	o := on(fs)
	o.Simulated = false
	s, err := store.Open(o, func(*store.Store) {})
	check(t, err)
	for index := range uint64(versions) {
		s.State.Save(domain.Position{Term: 1, Index: 1 + index}, func(w rows.Writer) {
			for n := range uint64(count) {
				value := make([]byte, size)
				rand.Read(value)
				w.Set(rows.Accounts.Key(n), value)
			}
		})
		for s.State.Durable() <= index {
			s.State.Flush()
			runtime.Gosched()
		}
	}
	s.State.Current().Reclaim(nil)
	check(t, s.Close())
	if left := bytesIn(t, fs, "/data/state"); left > 2*count*size {
		t.Errorf("%d bytes of accounts take %d", count*size, left)
	}
}

func bytesIn(t *testing.T, fs vfs.FS, dir string) (bytes int64) {
	names, err := fs.List(dir)
	check(t, err)
	for _, name := range names {
		info, err := fs.Stat(fs.PathJoin(dir, name))
		check(t, err)
		bytes += info.Size()
	}
	return bytes
}

// Each sealing adds a row to the catalogue, and Pebble never merges files that do not overlap.
func TestALongLifeLeavesFewFiles(t *testing.T) {
	const segments = 150
	l, fs := newLedger(1), formatted(t, nil)
	o := on(fs)
	o.Simulated = false
	s, err := store.Open(o, func(*store.Store) {})
	check(t, err)
	for number := range uint64(segments) {
		s.State.Save(s.State.Applied(), func(w rows.Writer) {
			w.Set(rows.Segments.Key(number), make([]byte, 100))
			w.Set(rows.Archivals.Key(number), make([]byte, 100))
		})
		l.now += 1000
		l.save(s, 50)
		reclaim(s, l.seal(s))
	}
	check(t, s.Close())
	if names, err := fs.List("/data/state"); err != nil || len(names) > segments/4 {
		t.Errorf("after %d segments it has %d files; error %v", segments, len(names), err)
	}
}
