package credits

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/node/trace"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// A cluster has a machine for each replica. Shard 0 has three, and each of the others has one.
type cluster struct {
	tb       testing.TB
	topology *domain.Topology
	machines []*machine
	began    time.Time
	// work is called on each replica's goroutine, and must call Work.
	work func(*node.Replica) (time.Duration, error)
}

type machine struct {
	*node.Machine
	replica *node.Replica
	cluster *cluster

	door, worker, writer, witness bell

	mu      sync.Mutex
	arrived []packet
}

type packet struct {
	from domain.MachineID
	data []byte
}

type bell chan struct{}

func (b bell) ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// serve calls work whenever the bell rings or the time that work has asked for is up.
func (b bell) serve(ctx context.Context, work func() time.Duration) {
	timer := time.NewTimer(0)
	for ctx.Err() == nil {
		timer.Reset(work())
		select {
		case <-b:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
}

func newCluster(tb testing.TB, others int, release version.Release, limits domain.Limits) *cluster {
	shardOf := []domain.ShardID{0, 0, 0}
	for other := range domain.ShardID(others) {
		shardOf = append(shardOf, other+1)
	}
	c := &cluster{tb: tb, topology: domain.NewTopology(shardOf), began: time.Now()}
	for range shardOf {
		c.machines = append(c.machines, &machine{cluster: c, door: make(bell, 1), worker: make(bell, 1), writer: make(bell, 1), witness: make(bell, 1)})
	}
	for i, m := range c.machines {
		m.open(domain.MachineID(i+1), release, limits)
	}
	return c
}

func (m *machine) open(id domain.MachineID, release version.Release, limits domain.Limits) {
	c, folder := m.cluster, m.cluster.tb.TempDir()
	log := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))
	disk := store.Options{FS: vfs.Default, Dir: filepath.Join(folder, "data"), Label: store.LabelOf("credits", c.topology, domain.ReplicaID(id)), Log: log}
	c.check(store.Format(disk, nil))
	marker, err := os.Create(filepath.Join(folder, "marker"))
	c.check(err)
	recorder, synced := new(trace.Recorder), replica.SyncMarker{File: marker, Boot: [16]byte{1}}
	m.Machine = node.NewMachine(node.Config{Self: id, Release: release, Topology: c.topology, Limits: limits, Pace: clusterfile.DefaultPace,
		Wire: m, Terminals: nobody{}, Clock: c, Log: log, Rand: rand.New(rand.NewPCG(uint64(id), 0)), WakeMesh: m.door.ring, Trace: recorder})
	m.replica, err = m.OpenReplica(node.ReplicaConfig{ID: domain.ReplicaID(id), Threads: 4, Store: disk, SyncMarker: synced, Trace: recorder,
		Wake: m.worker.ring, WakeWriter: m.writer.ring, KeepEntries: 60_000, LogBytes: clusterfile.DefaultLogMegabytes << 20})
	c.check(err)
	c.check(m.OpenWitness(node.WitnessConfig{FS: disk.FS, Dir: disk.Dir, SyncMarker: synced, Wake: m.witness.ring}))
	c.tb.Cleanup(func() {
		c.check(m.replica.Close())
		c.check(m.Witness.Close())
		c.check(marker.Close())
	})
}

// start gives each machine the goroutines that a server has, until the end of the test.
func (c *cluster) start() {
	var running sync.WaitGroup
	c.tb.Cleanup(running.Wait)
	ctx := c.tb.Context()
	for _, m := range c.machines {
		running.Go(func() { m.door.serve(ctx, m.receive) })
		running.Go(func() { make(bell).serve(ctx, func() time.Duration { m.TickDoor(); return node.DoorTick }) })
		running.Go(func() { m.witness.serve(ctx, func() time.Duration { c.check(m.WorkAsWitness()); return time.Hour }) })
		running.Go(func() {
			m.writer.serve(ctx, func() time.Duration { m.replica.WriteLog(); m.worker.ring(); return time.Hour })
		})
		running.Go(func() { m.worker.serve(ctx, m.work) })
	}
}

func (c *cluster) check(err error) {
	if err != nil {
		panic(err) // on any goroutine
	}
}

func (c *cluster) Now() time.Duration    { return time.Since(c.began) }
func (c *cluster) Wall() domain.WallTime { return domain.WallTime(time.Now().UnixNano()) }

func (m *machine) Write(to domain.MachineID, head, body []byte) {
	receiver, data := m.cluster.machines[to-1], slices.Concat(head, body)
	receiver.mu.Lock()
	defer receiver.mu.Unlock()
	receiver.arrived = append(receiver.arrived, packet{m.Self, data})
}

func (m *machine) Flush(to domain.MachineID) { m.cluster.machines[to-1].door.ring() }

func (m *machine) receive() time.Duration {
	m.mu.Lock()
	arrived := m.arrived
	m.arrived = nil
	m.mu.Unlock()
	for _, p := range arrived {
		m.cluster.check(m.Receive(p.from, p.data))
	}
	if m.WorkMesh() {
		return clusterfile.DefaultPace / 4
	}
	return node.DoorTick
}

func (m *machine) work() time.Duration {
	wait, err := m.cluster.work(m.replica)
	m.cluster.check(err)
	return wait
}

type nobody struct{}

func (nobody) Invite(domain.TerminalID, *domain.Invitation) {}
func (nobody) Notify(domain.TerminalID, *domain.Payment)    {}
func (nobody) Evict(domain.TerminalID)                      {}
func (nobody) Check(domain.TerminalID, domain.MachineID)    {}
