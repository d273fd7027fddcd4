package replica

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A rig is one shard of three real replicas and stores, with no witnesses. A message takes a millisecond.
type rig struct {
	t        *testing.T
	now      time.Duration
	machines []*machine // by server - 1
	// A replica is deterministic. So a twin, which hears all that it hears and is never heard, is a snapshot of its memory and disk.
	twins []*machine
	queue []letter
	// lose, if set, is shown every message, and says which do not arrive.
	lose func(from, to domain.ReplicaID, m peer.Message) bool
}

type letter struct {
	from, to domain.ReplicaID
	body     []byte
}

// A machine is all that surrounds a replica. Its state is the list of entries applied.
type machine struct {
	*Replica
	rig     *rig
	id      domain.ReplicaID
	entries []string
	behind  time.Duration // how far its clock has gone back
	// A hung machine does no work, and its messages gather in its inbox.
	hung    bool
	inbox   []letter
	stopped error
	disk    *vfs.MemFS
	marker  markerFile
	// A stalled disk makes a write only if its replica waits for it.
	stalled bool
}

var threeReplicas = domain.NewTopology([]domain.ShardID{0, 0, 0})

// newRig returns one that has a leader.
func newRig(t *testing.T) *rig {
	g := &rig{t: t}
	for _, id := range threeReplicas.Replicas(0) {
		disk := vfs.NewCrashableMem()
		g.check(store.Format(storeOn(disk, id), nil))
		g.twins = append(g.twins, g.boot(id, disk.CrashClone(vfs.CrashCloneCfg{})))
		g.machines = append(g.machines, g.boot(id, disk))
	}
	g.run(5010 * time.Millisecond)
	return g
}

func (g *rig) check(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatal(err)
	}
}

func storeOn(disk vfs.FS, id domain.ReplicaID) store.Options {
	return store.Options{FS: disk, Dir: "/data", Label: store.LabelOf("test", threeReplicas, id), Log: slog.New(slog.DiscardHandler),
		Scheduler: atOnce{}, Simulated: true, SegmentSize: 64 << 10}
}

func (g *rig) boot(id domain.ReplicaID, disk *vfs.MemFS) *machine {
	return g.start(&machine{rig: g, id: id, disk: disk})
}

// restart kills a machine's process, and starts another with its sync marker.
func (g *rig) restart(old *machine) *machine {
	g.machines[old.id-1] = g.start(&machine{rig: g, id: old.id, disk: old.disk.CrashClone(vfs.CrashCloneCfg{}), marker: old.marker})
	return g.machines[old.id-1]
}

func (g *rig) start(m *machine) *machine {
	id, disk := m.id, m.disk
	port := peer.NewMesh(domain.MachineID(id), 1, threeReplicas, m, nothing{}).NewPort(id)
	port.Open()
	s, err := store.Open(storeOn(disk, id), func(s *store.Store) {
		s.Log.Writer = m
		m.Replica = Start(Config{Self: id, Replicas: threeReplicas.Replicas(0), Store: s, SyncMarker: SyncMarker{File: &m.marker, Boot: [16]byte{1}},
			Machine: m, History: nothing{}, Network: network{port, m}, Clock: m,
			Rand: rand.New(rand.NewPCG(uint64(id), uint64(g.now))), Log: s.Options.Log, KeepEntries: 1000, LogBytes: 1 << 30})
	})
	g.check(err)
	g.t.Cleanup(func() {
		m.Stop()
		g.check(s.Close())
	})
	return m
}

// cast returns the leader and its followers.
func (g *rig) cast() (leader, a, b *machine) {
	g.t.Helper()
	i := slices.IndexFunc(g.machines, func(m *machine) bool { return !m.hung && m.stopped == nil && m.CanPropose() })
	if i < 0 {
		g.t.Fatal("there is no leader")
	}
	return g.machines[i], g.machines[(i+1)%3], g.machines[(i+2)%3]
}

// snapshot returns a function that takes a machine back to this moment. A rig can take only one.
func (g *rig) snapshot(of *machine) (resume func() *machine) {
	twin, takenAt := g.twins[of.id-1], g.now
	g.twins = nil
	return func() *machine {
		twin.behind = g.now - takenAt
		g.machines[of.id-1] = twin
		return twin
	}
}

// isolate loses all messages from and to some machines, and no others.
func (g *rig) isolate(machines ...*machine) {
	g.lose = func(from, to domain.ReplicaID, _ peer.Message) bool {
		return slices.ContainsFunc(machines, func(m *machine) bool { return m.id == from || m.id == to })
	}
}

func (g *rig) run(d time.Duration) {
	for end := g.now + d; g.now < end; g.now += time.Millisecond {
		arrived := g.queue
		g.queue = nil
		for _, m := range slices.Concat(g.machines, g.twins) {
			for _, l := range arrived {
				if l.to == m.id {
					m.inbox = append(m.inbox, l)
				}
			}
			if !m.hung && m.stopped == nil {
				m.work()
			}
		}
	}
}

func (m *machine) work() {
	defer store.Recover(&m.stopped)
	m.WriteDue()
	for _, l := range m.inbox {
		var message peer.Message
		peer.Messages.Fields(codec.Reader(slices.Clone(l.body)), &message)
		m.Receive(l.from, message)
	}
	m.inbox = nil
	m.Work()
}

func (*machine) MayShare() bool { return false }
func (*machine) WriteBegan()    {}
func (*machine) WriteEnded()    {}

func (m *machine) WriteDue() {
	if !m.stalled {
		m.Store.Log.Write()
	}
}

// propose gives each entry a sync of its own.
func (m *machine) propose(entries ...string) {
	for _, e := range entries {
		m.Propose([]byte(e))
		m.rig.run(time.Millisecond)
	}
}

// expect checks that some machines run, are sound, and have applied just these entries.
func (g *rig) expect(machines []*machine, entries ...string) {
	g.t.Helper()
	for _, m := range machines {
		if m.stopped != nil || !m.Sound() || !slices.Equal(m.entries, entries) {
			g.t.Errorf("server %d has applied %.20q, want %.20q; it is sound: %v; it stopped: %v", m.id, m.entries, entries, m.Sound(), m.stopped)
		}
	}
}

func (m *machine) Now() time.Duration         { return m.rig.now - m.behind }
func (m *machine) Wall() domain.WallTime      { return 1e18 + domain.WallTime(m.Now()) }
func (m *machine) Apply(entry []byte)         { m.entries = append(m.entries, string(entry)) }
func (*machine) Activated() domain.Generation { return 0 }
func (m *machine) Pending() int               { return 0 }
func (m *machine) Lead(uint64)                {}
func (m *machine) Follow()                    {}

func (m *machine) Load(disk rows.HaltingDisk) {
	m.entries = nil
	disk.Scan([]byte("x"), func(_, value []byte) { m.Apply(value) })
}

func (m *machine) Checkpoint(w rows.Writer) {
	for i, e := range m.entries {
		w.Set(fmt.Appendf(nil, "x%08d", i), []byte(e))
	}
}

// A network has the rig carry the messages. Its mesh never hears anything.
type network struct {
	*peer.Port
	from *machine
}

func (n network) Applying() *peer.Stopwatch { return &n.Port.Applying }

func (n network) SendToReplica(to domain.ReplicaID, m peer.Message) {
	g, from := n.from.rig, n.from.id
	if g.machines != nil && g.machines[from-1] == n.from && (g.lose == nil || !g.lose(from, to, m)) {
		c := codec.Writer(nil)
		peer.Messages.Fields(c, &m)
		g.queue = append(g.queue, letter{from, to, c.Buffer()})
	}
}

type markerFile [64]byte

func (f *markerFile) WriteAt(p []byte, at int64) (int, error) { return copy(f[at:], p), nil }
func (f *markerFile) ReadAt(p []byte, at int64) (int, error)  { return copy(p, f[at:]), nil }

// nothing is a wire that carries nothing, and a history with no segments.
type nothing struct{}

func (nothing) Write(domain.MachineID, []byte, []byte) {}
func (nothing) Flush(domain.MachineID)                 {}
func (nothing) Manifest(*store.View) []byte            { return nil }
func (nothing) Gather([]byte) error                    { return nil }
func (nothing) Gathered() bool                         { return true }
func (nothing) Whole() bool                            { return true }

// atOnce is a store.Scheduler with no background.
type atOnce struct{}

func (atOnce) Go(work func())                     { work() }
func (atOnce) Begin(start func() <-chan struct{}) { <-start() }
func (atOnce) Sleep(time.Duration)                {}
func (atOnce) Yield(func() bool)                  {}
