// Package node is a whole server except for its sockets, goroutines and clock:
// a replica of one shard, its leader when it leads, and a door's router, on one
// mesh. The real server and the simulator both run it.
//
// It has two sides. The door's side is safe for concurrent use and never touches
// the disk, so callers are answered even if the disk stalls. The replica's side
// belongs to whichever one goroutine calls Work. Beside them, another goroutine calls WorkAsWitness.
package node

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/leader"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
	"github.com/tollgate-clearing/tollgate/internal/node/router"
	"github.com/tollgate-clearing/tollgate/internal/node/shipper"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/node/trace"
	"github.com/tollgate-clearing/tollgate/internal/node/witness"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// DoorTick is how often TickDoor must be called.
const DoorTick = 25 * time.Millisecond

// Terminals is the door, as the node pushes to it. No method may block.
type Terminals interface {
	router.Terminals
	Evict(domain.TerminalID)
	// Check passes on a peer.Check from a server.
	Check(domain.TerminalID, domain.ServerID)
}

// Config is what a node needs.
type Config struct {
	Self     domain.ServerID
	Release  version.Release
	Topology *domain.Topology
	Limits   domain.Limits
	Pace     time.Duration // the least between a busy leader's entries
	Threads  int           // that the server has
	// SharePackets trades some wait for far fewer packets. clusterfile.Config says when that pays, from journal/wake-ups.md.
	SharePackets bool
	Store        store.Options
	SyncMarker   replica.SyncMarker
	Wire         peer.Wire
	Terminals    Terminals
	Clock        domain.Clock
	Rand         *rand.Rand
	Log          *slog.Logger
	// Archive is nil if there is none. Keep says what a replica keeps of what is there.
	Archive history.Archive
	Keep    history.Keep
	// Backups is nil if the cluster has no place for them.
	Backups Backups
	// NoteRevoked, if set, is told on the replica's side whom the shard has revoked, before any caller is. It may hear of one twice.
	// complete is false while the shard waits for the revocations that a restore lost.
	NoteRevoked func(_ []domain.TerminalID, complete bool)
	// Wake asks for Work to be called soon. It must not block.
	Wake func()
	// WakeWitness does the same for WorkAsWitness.
	WakeWitness func()
	// KeepEntries is how far behind a replica may fall and still catch up from the log.
	KeepEntries uint64
	// LogBytes bounds the log, even while a replica that is catching up holds it back.
	LogBytes int64
	// EnoughPending is how many changed rows call for an early checkpoint, if not the usual number.
	EnoughPending int
	// Suspended, if set, says for how long the machine has been suspended, which the Clock leaves out.
	Suspended func() time.Duration
	// Trace, if set, is told where payments' waits go.
	Trace *trace.Recorder
	// Proposing, if set, is shown each log entry that this node makes, as soon as it is stamped.
	Proposing func(*shard.Entry)
	// Observe, if set, is shown each log entry just before it is applied.
	Observe func(at domain.Position, entry []byte)
}

// A Node is one server's logic.
type Node struct {
	Config

	// The door's side.
	Mesh      *peer.Mesh
	Router    *router.Router
	revoked   sync.Map
	life      atomic.Uint32
	activated atomic.Bool
	admitsAll atomic.Bool
	inquiries sync.Map // of *Inquiry, by nonce
	inbox     inbox
	recalled  atomic.Pointer[loggedIDTime]
	// While resting is set, Work is due soon anyway, and a leader's messages do not wake it.
	resting     atomic.Bool
	cuts        cuts
	shortOfRoom atomic.Bool

	Witness *witness.Witness

	// The replica's side.
	Replica  *replica.Replica
	Shard    *shard.Shard
	History  *history.History
	shipper  *shipper.Shipper
	store    *store.Store
	leader   *leader.Leader // nil unless it leads
	tally    leader.Tally
	deposits *leader.Deposits
	stall    stallWatch
	logged   loggedRevocations
	// formerVersion is the one that the shard was last raised from, since this process started.
	formerVersion version.Number
	encoded       []byte
	batch         batch
	applied       bool // an entry, since the mesh was flushed
}

// Open loads a node from its data folder.
func Open(cfg Config) (*Node, error) {
	n := &Node{Config: cfg}
	n.Mesh = peer.NewMesh(n.Self, n.Rand.Uint32(), n.Topology, n.Clock, n.Wire)
	n.Mesh.Release = n.Release
	n.Mesh.Shared = n.SharePackets
	if n.SharePackets {
		n.Mesh.Gap = n.Pace * 5 / 4 // long enough for calls to leave with Raft's acknowledgements
	}
	var err error
	n.store, err = store.Open(cfg.Store, func(s *store.Store) {
		n.store = s
		n.History = history.New(history.Config{Shard: n.Topology.ShardOfServer(n.Self), Topology: n.Topology, Store: s, Clock: n.Clock, Network: n.Mesh, Log: n.Log,
			Others: n.otherReplicas(), Wake: n.Wake, Archive: n.Archive, Keep: n.Keep})
		n.shipper = n.newShipper()
		machine{n}.Load(s.State)
		n.Replica = replica.Start(replica.Config{Self: n.Self, Replicas: n.Topology.Replicas(n.Topology.ShardOfServer(n.Self)),
			Witnesses: n.Topology.Witnesses(n.Topology.ShardOfServer(n.Self)),
			Store:     s, SyncMarker: n.SyncMarker, Machine: machine{n}, History: n.History, Network: network{n},
			Clock: n.Clock, Suspended: n.Suspended, Rand: n.Rand, Log: n.Log, KeepEntries: n.KeepEntries, LogBytes: n.LogBytes, Unshipped: n.unshipped, EnoughPending: n.EnoughPending, Observe: n.Observe})
		n.recallLastIDTime()
	})
	if err != nil {
		return nil, err
	}
	if err := n.openWitness(); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	n.Router = router.New(n.Topology, n.Clock, n.Mesh, n.Terminals, n.Rand.Uint64()>>16)
	n.Router.Trace = n.Trace
	return n, nil
}

func (n *Node) otherReplicas() []domain.ServerID {
	replicas := slices.Clone(n.Topology.Replicas(n.Topology.ShardOfServer(n.Self)))
	return slices.DeleteFunc(replicas, func(id domain.ServerID) bool { return id == n.Self })
}

// Close closes the data folder. It belongs to the replica's side.
func (n *Node) Close() error {
	n.Replica.Stop()
	n.shipper.Close()
	n.History.Close()
	return n.store.Close()
}

// Receive takes a packet from the wire.
func (n *Node) Receive(via domain.ServerID, packet []byte) error {
	return n.Mesh.Receive(via, packet, n.deliver)
}

func (n *Node) deliver(d peer.Delivery) {
	if d.Relayed {
		if !n.resting.Load() && n.Mesh.FlushPaced() {
			n.Wake()
		}
		return
	}
	if d.Resumed {
		n.Router.AbandonCalls()
	}
	rest := d.Messages[:0]
	for _, m := range d.Messages {
		switch m := m.(type) {
		case *peer.Check:
			n.Terminals.Check(m.Terminal, d.From)
		case *peer.Revoked:
			n.Bar(m.Terminal)
		default:
			if !n.Router.Receive(d.From, m) && !n.hear(d.From, m) && !n.Witness.Receive(d.From, m) {
				rest = append(rest, m)
			}
		}
	}
	if d.Lost || d.NewLeader {
		n.Router.Resync(d.From)
	}
	d.Messages = rest
	if len(rest) > 0 || d.Lost || d.NewLeader {
		n.inbox.put(d)
		if !n.resting.Load() || slices.ContainsFunc(rest, peer.ForReplica) {
			n.Wake()
		}
	}
}

// TickDoor keeps the paths alive and the callers answered.
func (n *Node) TickDoor() {
	n.Router.Tick()
	n.Mesh.Tick()
	if slices.ContainsFunc(n.Topology.Replicas(n.Topology.ShardOfServer(n.Self)), func(id domain.ServerID) bool { return n.Mesh.Lateness(id) >= peer.Dark }) {
		n.Wake() // it may be the leader
	}
}

// AskToCheck has another door tell a terminal that this one cannot reach it.
func (n *Node) AskToCheck(terminal domain.TerminalID, door domain.ServerID) {
	n.Mesh.Send(door, &peer.Check{Terminal: terminal})
}

// NoteShortOfRoom says whether the disk is nearly full. Any goroutine may call it.
func (n *Node) NoteShortOfRoom(short bool) {
	n.Mesh.SetShortOfRoom(short)
	n.History.NoteShortOfRoom(short)
	n.shortOfRoom.Store(short)
}

// Life returns the generation that names its shard's present life. Any goroutine may call it.
func (n *Node) Life() domain.Generation { return domain.Generation(n.life.Load()) }

// KeepsOut reports whether this replica has yet to hear that the terminals of earlier clusters may come in. Any goroutine may call it.
func (n *Node) KeepsOut() bool { return !n.admitsAll.Load() }

// ActivatedAfterRestore reports whether this replica has heard that its restored shard is activated. Any goroutine may call it.
func (n *Node) ActivatedAfterRestore() bool { return n.activated.Load() }

// Bar shuts the door to a terminal that is known to have been revoked. Any goroutine may call it.
func (n *Node) Bar(terminal domain.TerminalID) {
	if _, known := n.revoked.LoadOrStore(terminal, true); !known {
		n.Terminals.Evict(terminal)
	}
}

// Revoked reports whether this replica has applied a revocation, or been told of it.
func (n *Node) Revoked(terminal domain.TerminalID) bool {
	_, revoked := n.revoked.Load(terminal)
	return revoked
}

// Work does whatever the replica's side has to do, and returns how soon it must
// be called again. After an error the node can only be closed.
func (n *Node) Work() (wait time.Duration, err error) {
	err = n.Guard(func() { wait = n.work() })
	return wait, err
}

// Guard runs f, which may use the replica's side, and returns the disk failure that stopped it, if any.
func (n *Node) Guard(f func()) (err error) {
	defer func() { n.store.Condemn(err) }()
	defer store.Recover(&err)
	f()
	return nil
}

func (n *Node) work() time.Duration {
	n.Mesh.Working.Start()
	defer n.Mesh.Working.Stop()
	n.resting.Store(false)
	n.receiveAll(n.inbox.take())
	queriesWait := n.answerQueries()
	n.mustApply("the cluster", n.Mesh.Version())
	n.propose()
	wait := n.Replica.Work()
	n.Witness.NoteHost(n.Replica.Life())
	written := n.History.Work(n.Shard, n.Replica.NeedsNoSnapshot())
	if n.leader != nil {
		n.leader.Seal(written)
		n.leader.Ship(n.shipper.Work(n.Shard, n.Replica.Applied().Index))
		if !n.Shard.Catalogue.Dormant() { // its life has no name yet
			n.leader.Archive(n.History.Upload(n.Shard))
		}
	}
	network{n}.Flush()
	if n.leader != nil && n.Replica.CanPropose() {
		wait = min(wait, n.proposalDue())
		if rest := n.leader.Resting(); rest > 0 {
			wait = min(wait, rest)
			n.resting.Store(true)
		}
	}
	n.expireCuts()
	n.watchForStall()
	if queriesWait {
		return 0
	}
	return wait
}

func (n *Node) receiveAll(deliveries []peer.Delivery) {
	warmed := 0 // of the messages that come next
	for k, d := range deliveries {
		if n.leader != nil {
			n.leader.NoteArrival(d.At)
		}
		for i, m := range d.Messages {
			if n.leader != nil && warmed <= 0 {
				warmed = n.leader.Warm(d.Messages[i:], deliveries[k+1:])
			}
			warmed--
			n.receive(d.From, m)
		}
		if d.Lost && n.leader != nil {
			n.leader.Lost(d.From)
		}
	}
}

func (n *Node) receive(from domain.ServerID, message peer.Message) {
	switch m := message.(type) {
	case *peer.RevocationQuery:
		n.receiveQuery(from, m)
	case *peer.HistoryAsk:
		n.askHistory(from, m)
	case *peer.PostingsQuery:
		if n.Replica.Sound() { // as in askHistory
			n.History.ReportPostings(from, m, n.Shard)
		}
	case *peer.CopiesQuery:
		n.History.LookForCopies(from, m)
	case *peer.CopiesSeen:
		n.History.NoteCopiesSeen(m)
	case *peer.CopiesMended:
		n.History.NoteCopiesMended(m)
	default:
		if !n.History.ReceiveCopy(from, m) && !n.Replica.Receive(from, m) && n.leader != nil {
			n.leader.Receive(from, m)
		}
	}
}

// askHistory passes a read on until the replica has caught up. Before that its rows may be of a history that the shard has given up.
func (n *Node) askHistory(door domain.ServerID, m *peer.HistoryAsk) {
	if n.Replica.Sound() {
		n.History.Ask(door, m)
		return
	}
	n.Mesh.Send(door, &peer.Reply{Tag: m.Tag, Answer: &m.InHistory})
	n.Mesh.Hurry(door)
}

// network is the mesh as the replica sees it. Whenever it flushes, as it does
// before waiting for the disk, the leader adds what it has.
type network struct{ *Node }

func (n network) Send(to domain.ServerID, m peer.Message) { n.Mesh.Send(to, m) }
func (n network) Lateness(id domain.ServerID) int         { return n.Mesh.Lateness(id) }
func (n network) Fitness(id domain.ServerID) peer.Fitness { return n.Mesh.Fitness(id) }
func (n network) NoteSync(took time.Duration)             { n.Mesh.NoteSync(took) }
func (n network) Hurry(to domain.ServerID)                { n.Mesh.Hurry(to) }

func (n network) Slowness(id domain.ServerID) (time.Duration, bool) { return n.Mesh.Slowness(id) }
func (n network) Round(id domain.ServerID) (time.Duration, bool)    { return n.Mesh.Round(id) }

func (n network) ApplyTime(id domain.ServerID) time.Duration { return n.Mesh.ApplyTime(id) }
func (n network) Applying() *peer.Stopwatch                  { return &n.Mesh.Applying }
func (n network) RoundTrip(id domain.ServerID) time.Duration { return n.Mesh.RoundTrip(id) }
func (n network) Reaches(from, to domain.ServerID) bool      { return n.Mesh.Reaches(from, to) }

func (n network) WitnessSlowness(id domain.ServerID) (time.Duration, bool) {
	return n.Mesh.WitnessSlowness(id)
}

func (n network) Flush() {
	n.History.StartReads(n.Shard) // after a slow sync they would be too old to answer
	if n.leader != nil {
		n.leader.Tend()
	}
	// A busy leader that shares packets sends to other shards once a round, when it has applied an entry.
	if n.SharePackets && n.leader != nil && !n.applied && n.leader.Resting() > 0 {
		n.Mesh.FlushShard()
	} else {
		n.Mesh.Flush()
	}
	n.applied = false
}
