//go:build !race

package costs

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/node/trace"
)

const (
	replicas = 3
	pace     = 2 * time.Millisecond
	// step is how often every server runs. A real one reads its connections four times in a pace.
	step = pace / 4
)

// A role is one of a server's goroutines.
type role int

const (
	calling   role = iota // the door hands calls to the router
	receiving             // packets are decoded, and answers reach the door
	leading
	following
	saving // a checkpoint goes to Pebble
	roles
)

var roleNames = [roles]string{"calling", "receiving", "leading", "following", "saving"}

// counts are what a cluster has used.
type counts struct {
	spent                [roles]time.Duration
	packets, packetBytes int64
	syncs, logBytes      int64 // of the Raft logs and the witnesses' files
}

// A cluster is the servers of some shards, and their clock.
type cluster struct {
	tb       testing.TB
	topology *domain.Topology
	servers  []*server
	now      atomic.Int64
	counts
	saves []func()
}

type server struct {
	*node.Machine
	replica *node.Replica
	cluster *cluster
	due     time.Duration // when its replica next works
	woken   atomic.Bool
	asked   atomic.Bool // as a witness
	written [][][]byte  // by receiver, until a flush
	arrived []packet
}

type packet struct {
	from domain.MachineID
	data []byte
}

func newCluster(tb testing.TB, shards int, terminals node.Terminals) *cluster {
	var shardOf []domain.ShardID
	for i := range shards * replicas {
		shardOf = append(shardOf, domain.ShardID(i/replicas))
	}
	c := &cluster{tb: tb, topology: domain.NewTopology(shardOf)}
	for i := range shardOf {
		c.servers = append(c.servers, c.start(domain.MachineID(i+1), terminals))
	}
	return c
}

func (c *cluster) start(id domain.MachineID, terminals node.Terminals) *server {
	s, folder, log := &server{cluster: c, written: make([][][]byte, c.topology.LastMachine())}, c.tb.TempDir(), slog.New(slog.DiscardHandler)
	disk := store.Options{FS: unsyncedFS{vfs.Default, c}, Dir: filepath.Join(folder, "data"), Label: store.LabelOf("costs", c.topology, domain.ReplicaID(id)),
		Log: log, Scheduler: c, Nonce: uint64(id)}
	c.must(store.Format(disk, nil))
	marker, err := os.Create(filepath.Join(folder, "marker"))
	c.must(err)
	recorder := new(trace.Recorder)
	synced := replica.SyncMarker{File: marker, Boot: [16]byte{1}}
	s.Machine = node.NewMachine(node.Config{Self: id, Release: version.This, Topology: c.topology, Limits: domain.DefaultLimits(), Pace: pace,
		Wire: s, Terminals: terminals, Clock: c, Log: log, Rand: rand.New(rand.NewPCG(uint64(id), 0)), WakeMesh: func() {}, Trace: recorder})
	s.replica, err = s.OpenReplica(node.ReplicaConfig{ID: domain.ReplicaID(id), Threads: 4, Store: disk, SyncMarker: synced,
		Wake: func() { s.woken.Store(true) }, KeepEntries: 10_000, LogBytes: 1 << 30, Trace: recorder})
	c.must(err)
	c.must(s.OpenWitness(node.WitnessConfig{FS: disk.FS, Dir: disk.Dir, SyncMarker: synced, Wake: func() { s.asked.Store(true) }}))
	c.tb.Cleanup(func() {
		c.must(s.replica.Close())
		c.must(s.Witness.Close())
		c.must(marker.Close())
	})
	return s
}

func (c *cluster) must(err error) {
	if err != nil {
		c.tb.Fatal(err)
	}
}

var started = time.Now()

// Now reads the real clock too, so that it costs what a server's does.
func (c *cluster) Now() time.Duration {
	_ = time.Since(started)
	return time.Duration(c.now.Load())
}

func (c *cluster) Wall() domain.WallTime { return wallAt(c.Now()) }

func wallAt(now time.Duration) domain.WallTime { return 1.8e18 + domain.WallTime(now) }

// Go holds a store's background work until the end of the step, so that it is timed apart.
func (c *cluster) Go(work func())                     { c.saves = append(c.saves, work) }
func (c *cluster) Begin(start func() <-chan struct{}) { start() }
func (c *cluster) Yield(func() bool)                  { c.save() }
func (*cluster) Sleep(time.Duration)                  {}

func (c *cluster) save() {
	for len(c.saves) > 0 {
		work := c.saves[0]
		c.saves = c.saves[1:]
		work()
	}
}

func (s *server) Write(to domain.MachineID, head, body []byte) {
	s.written[to-1] = append(s.written[to-1], slices.Concat(head, body))
}

func (s *server) Flush(to domain.MachineID) {
	receiver := s.cluster.servers[to-1]
	s.cluster.packets++
	for _, data := range s.written[to-1] {
		receiver.arrived = append(receiver.arrived, packet{s.Self, data})
		s.cluster.packetBytes += int64(len(data))
	}
	s.written[to-1] = s.written[to-1][:0]
}

func (c *cluster) timed(r role, work func()) {
	began := time.Now()
	work()
	c.spent[r] += time.Since(began)
}

// step moves the clock on, and has every server do what is due.
func (c *cluster) step() {
	now := time.Duration(c.now.Add(int64(step)))
	for _, s := range c.servers {
		c.timed(receiving, s.receive)
		if now%node.DoorTick == 0 {
			c.timed(calling, s.TickDoor)
		}
	}
	for _, s := range c.servers {
		c.timed(receiving, s.receive)
		asked := s.asked.Swap(false)
		if asked {
			c.timed(following, func() { c.must(s.WorkAsWitness()) })
		}
		woken := s.woken.Swap(false)
		switch {
		case !woken && now < s.due:
		case s.Mesh.Leader(s.replica.ShardID).Replica == s.replica.ID:
			c.timed(leading, s.lead)
		default:
			c.timed(following, s.follow)
		}
	}
	c.timed(saving, c.save)
}

func (s *server) receive() {
	for _, p := range s.arrived {
		s.cluster.must(s.Receive(p.from, p.data))
	}
	s.arrived = s.arrived[:0]
	s.WorkMesh()
}

// These two tell the roles apart in a profile.
func (s *server) lead()   { s.work() }
func (s *server) follow() { s.work() }

func (s *server) work() {
	wait, err := s.replica.Work()
	s.cluster.must(err)
	s.due = s.cluster.Now() + wait
}

// unsyncedFS counts the syncs of the files that are written in place, and makes none.
type unsyncedFS struct {
	vfs.FS
	cluster *cluster
}

func (fs unsyncedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return unsyncedFile{file, fs.cluster}, err
}

type unsyncedFile struct {
	vfs.File
	cluster *cluster
}

func (f unsyncedFile) WriteAt(data []byte, at int64) (int, error) {
	atomic.AddInt64(&f.cluster.logBytes, int64(len(data)))
	return f.File.WriteAt(data, at)
}

func (f unsyncedFile) Sync() error { return f.SyncData() }

func (f unsyncedFile) SyncData() error {
	atomic.AddInt64(&f.cluster.syncs, 1)
	return nil
}
