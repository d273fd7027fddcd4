package node

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/fallback"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// withFallback returns a replica that has made one fallback, and a way to log an entry.
func withFallback(t *testing.T) (n *Replica, logBytes func(size int64)) {
	options := store.Options{FS: vfs.Default, Dir: t.TempDir(), Label: store.Label{Shards: 2}, Log: slog.Default(), Failed: func(err error) { t.Error(err) }}
	if err := store.Format(options, func(rows.Writer) error { return nil }); err != nil {
		t.Fatal(err)
	}
	s, err := store.Open(options, func(*store.Store) {})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	n = &Replica{store: s}
	n.LogBytes = 1 << 20
	n.fallbacks = fallback.New(fallback.Config{Self: 1, Store: s, Topology: domain.Unreplicated(2), Abreast: func(domain.ReplicaID) bool { return true }, Log: options.Log})
	n.fallbacks.Work(1<<40, s.State.Durable(), false)
	n.fallbacks.Close()
	return n, func(size int64) {
		end := s.Log.End()
		s.Log.Append([]*raftpb.Entry{{Term: new(end.Term), Index: new(end.Index + 1), Data: make([]byte, size)}})
	}
}

func TestABusyLogNeedNotBeHeldUntilItsFallbackEnds(t *testing.T) {
	n, logBytes := withFallback(t)
	log := n.store.Log
	for range 30 {
		logBytes(n.LogBytes / 10)
		n.relieveLog(log.End().Index)
		n.fallbacks.Close()
		after, held := n.heldForFallback(0, false)
		if !held {
			t.Fatalf("at entry %d, the log is no longer held", log.End().Index)
		}
		n.store.State.Save(log.End(), func(rows.Writer) {})
		for n.store.State.Durable() < after {
			n.store.State.Flush()
		}
		log.CompactWithNext(after)
	}
	n.fallbacks.Work(domain.IDTime(1<<40).Add(fallback.Every), log.End().Index, false)
	n.fallbacks.Close()

	all, _ := store.Fallbacks(n.store.Dir)
	options := n.store.Options
	options.Dir = t.TempDir()
	if _, err := all[0].Copy(n.store.Dir, options); err != nil {
		t.Fatal(err)
	}
	copied, err := store.Open(options, func(*store.Store) {})
	if err != nil {
		t.Fatal(err)
	}
	defer copied.Close()
	if copied.Log.End() != log.End() || log.Start().Index < 20 {
		t.Errorf("the fallback ends at %v, and the log runs from %v to %v", copied.Log.End(), log.Start(), log.End())
	}
}

func TestTheLogIsHeldForTheNewestFallbackWithinItsBound(t *testing.T) {
	n, logBytes := withFallback(t)
	rowsAt := n.store.State.Durable()
	logBytes(n.LogBytes / 8) // which is more than the log keeps by itself
	for _, forChild := range []bool{false, true} {
		if after, kept := n.heldForFallback(rowsAt+1, forChild); !kept || after != rowsAt {
			t.Errorf("the log is held after %d (%v), and the fallback's rows end at %d", after, kept, rowsAt)
		}
	}
	logBytes(n.LogBytes / 4)
	if after, kept := n.heldForFallback(rowsAt+1, true); !kept || after != rowsAt+1 {
		t.Errorf("beyond the bound the log is held after %d (%v), and a child needs it after %d", after, kept, rowsAt+1)
	}
}
