package fallback

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

const (
	stride = 5 * time.Second
	// straggler is the other shard's replica that falls behind.
	straggler = domain.ReplicaID(4)
)

// A scene is the three replicas of shard 0, on real disks. It logs one entry in each stride.
type scene struct {
	t       *testing.T
	random  *rand.Rand
	began   time.Time
	letters chan peer.Letter
	disks   [3]*disk
	index   uint64 // of the last entry
	short   bool   // of room, all three
	behind  bool   // the straggler
}

type disk struct {
	*scene
	id     domain.ReplicaID
	store  *store.Store
	keeper *Keeper // is nil while it is down
}

func newScene(t *testing.T, seed uint64) *scene {
	s := &scene{t: t, random: rand.New(rand.NewPCG(seed, 0)), began: time.Now(), letters: make(chan peer.Letter, 1000), index: 2}
	for i := range s.disks {
		s.disks[i] = &disk{scene: s, id: domain.ReplicaID(i + 1)}
		s.disks[i].replace()
		t.Cleanup(s.disks[i].close)
	}
	return s
}

func (s *scene) Now() time.Duration    { return time.Since(s.began) }
func (s *scene) Wall() domain.WallTime { return 0 }
func (s *scene) idTime() domain.IDTime { return domain.IDTime(1 << 40).Add(s.Now()) }

func (d *disk) SendToReplica(to domain.ReplicaID, m peer.Message) {
	d.letters <- peer.Letter{From: d.id, To: to, Message: m}
}
func (*disk) HurryToReplica(domain.ReplicaID) {}
func (*disk) CopyFrom(domain.ReplicaID) int   { return 1 }

func (s *scene) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *scene) options() store.Options {
	return store.Options{FS: vfs.Default, Dir: s.t.TempDir(), Label: store.Label{Shards: 2}, Log: slog.New(slog.DiscardHandler), Failed: func(err error) { s.t.Error(err) }}
}

// replace gives it a new disk, which has only the present.
func (d *disk) replace() {
	d.close()
	options := d.options()
	d.check(store.Format(options, func(rows.Writer) error { return nil }))
	var err error
	d.store, err = store.Open(options, func(*store.Store) {})
	d.check(err)
	d.catchUp()
	d.start()
	d.keeper.NoteGap()
}

func (d *disk) start() {
	d.keeper = New(Config{Self: d.id, Store: d.store, Topology: domain.NewTopology([]domain.ShardID{0, 0, 0, 1, 1, 1}), Network: d, Clock: d.scene, Log: d.store.Options.Log,
		Abreast: func(id domain.ReplicaID) bool { return id != straggler || !d.behind }, Copies: func() bool { return true }})
}

func (d *disk) stop() {
	if d.keeper != nil {
		d.keeper.Close()
		d.keeper = nil
	}
}

func (d *disk) close() {
	d.stop()
	if d.store != nil {
		d.check(d.store.Close())
	}
}

// catchUp logs what it lacks, and flushes its rows.
func (d *disk) catchUp() {
	for end := d.store.Log.End(); end.Index < d.index; end = d.store.Log.End() {
		d.store.Log.Append([]*raftpb.Entry{{Term: new(end.Term), Index: new(end.Index + 1), Data: fmt.Append(nil, end.Index+1)}})
	}
	d.store.State.Save(d.store.Log.End(), func(rows.Writer) {})
	for d.store.State.Durable() < d.index {
		d.store.State.Flush()
		time.Sleep(time.Millisecond)
	}
}

// look lets each replica work, and then delivers most letters for a second.
func (s *scene) look() {
	for _, d := range s.disks {
		if d.keeper != nil {
			d.keeper.Work(s.idTime(), d.store.Log.End().Index, s.short)
			d.keeper.TendCopy(1)
		}
	}
	for over := time.After(time.Second); ; {
		select {
		case <-over:
			return
		case l := <-s.letters:
			if k := s.disks[l.To-1].keeper; k != nil && s.random.IntN(50) > 0 {
				k.Receive(l.From, l.Message)
			}
		}
	}
}

func (s *scene) run(strides int) {
	for range strides {
		s.index++
		for _, d := range s.disks {
			if d.keeper != nil {
				d.catchUp()
			}
		}
		for range stride / time.Second {
			s.look()
		}
	}
}

// reaches reports whether some fallback has rows from before an entry, and the log from there through it.
func (d *disk) reaches(index uint64) bool {
	all, _ := store.Fallbacks(d.store.Dir)
	return slices.ContainsFunc(all, func(f store.Fallback) bool {
		options := d.options()
		_, err := f.Copy(d.store.Dir, options)
		d.check(err)
		copied, err := store.Open(options, func(*store.Store) {})
		d.check(err)
		defer copied.Close()
		return copied.State.Applied().Index <= index && index <= copied.Log.End().Index
	})
}

// One replica may be down when the straggler stops. Then each disk is replaced in turn, so the last copies are of copies.
func TestEveryDiskReachesTheTimeAtWhichAnotherShardsReplicaStopped(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) { newScene(t, seed).playAnOutage() })
		})
	}
}

func (s *scene) playAnOutage() {
	s.run(3 + s.random.IntN(12))
	away := s.disks[s.random.IntN(len(s.disks))]
	away.stop()
	s.run(s.random.IntN(20))
	s.behind = true
	stoppedAt := s.index
	s.run(1 + s.random.IntN(12))
	away.start()
	s.look()
	allReach := func(when string) {
		s.run(24) // so that the present's fallbacks are all new
		for _, d := range s.disks {
			if !d.reaches(stoppedAt) {
				s.t.Fatalf("%s, replica %d cannot go back to entry %d", when, d.id, stoppedAt)
			}
		}
	}
	allReach("after one was down")
	for _, i := range s.random.Perm(len(s.disks)) {
		d := s.disks[i]
		d.replace()
		if s.random.IntN(2) == 0 { // in the middle of its copy
			s.look()
			d.stop()
			d.start()
		}
		for deadline := s.Now() + time.Minute; d.keeper.Lacks(); s.look() {
			if s.Now() > deadline {
				s.t.Fatalf("replica %d is still copying", d.id)
			}
		}
	}
	allReach("after each was replaced")
	s.behind = false
	s.run(24)
	for _, d := range s.disks {
		if d.reaches(stoppedAt) {
			s.t.Errorf("replica %d keeps what nobody needs", d.id)
		}
	}
}
