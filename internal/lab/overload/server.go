package overload

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/beat"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/router"
	"github.com/tollgate-clearing/tollgate/internal/server/accept"
	"github.com/tollgate-clearing/tollgate/internal/server/door"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/server/metrics"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

const (
	pace = time.Millisecond
	// A pass reads terminals for as long as all else took, within these bounds, and each for so many bytes.
	minSlice, maxSlice = time.Millisecond, 25 * time.Millisecond
	toldEachPass       = 32
	turnBytes          = 16 << 10
)

var (
	discard = slog.New(slog.DiscardHandler)
	// keys only give a door's welcome its revocations, of which there are none.
	keys = sync.OnceValue(func() *identity.Keeper {
		return must(must(identity.NewAuthority("overload")).Issue(identity.Server(1))).Keeper()
	})
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A server is one run of a machine: its real door, router and mesh, with a model of its poller and sockets.
type server struct {
	*processor
	door.Backend // of which payments need only what is below

	refusals int64 // that it has paid for

	id      domain.MachineID
	machine *node.Machine
	door    *door.Door

	poller, greeter *task
	packets         []packet                      // from other servers, unread
	unflushed       map[domain.MachineID][][]byte // to them
	strangers       []*connection                 // that wait for their handshakes
	connections     []*connection
	due             []*connection // that have something to read
	sending         time.Duration // in the last pass
	healthyAt       time.Duration // when it last had a leader in reach
}

// A packet has all that one flush sent.
type packet struct {
	from  domain.MachineID
	parts [][]byte
}

// boot starts a machine, whose first replica of a shard leads it after a while.
func (w *world) boot(id domain.MachineID, election time.Duration) {
	s := &server{processor: &processor{world: w, now: w.now}, id: id, unflushed: map[domain.MachineID][][]byte{}}
	w.servers[id-1] = s
	s.poller = s.newTask(s.pass)
	s.greeter = s.newTask(s.greet)
	s.door = door.NewSimulated(door.Config{Server: id, Topology: w.topology, Limits: w.scene.Limits, Keys: keys(), Backend: s, Log: discard,
		Addresses: w.addressesFor, Standbys: s.otherSites, Registry: metrics.NewRegistry(),
		Unwanted: func(bool) bool {
			return !slices.Contains(w.doors, id) && slices.ContainsFunc(w.doors, s.machine.Mesh.Alive)
		},
		Gate: accept.NewGate(func() int { return 1 }, discard)}, s)
	s.door.SimulateLag(s.lag)
	s.machine = node.NewMachine(node.Config{Self: id, Release: version.This, Topology: w.topology, Limits: w.scene.Limits, Pace: pace, Wire: wire{s},
		Terminals: s.door, Clock: s, Rand: rand.New(rand.NewPCG(w.random.Uint64(), 0)), Log: discard, WakeMesh: s.poller.wake})
	s.machine.Mesh.Raise(version.This.Newest)
	for _, replica := range w.topology.ReplicasOn(id) {
		startReplica(s, replica, election)
	}

	lookout := s.door.NewLookout(s.machine.Mesh, s.machine.Router)
	var ticker *task
	tickedAt, spent := s.now, s.spent
	ticker = s.newTask(func() {
		s.machine.Mesh.NoteExertion(peer.Exertion{Elapsed: s.now - tickedAt, Computing: s.spent - spent})
		tickedAt, spent = s.now, s.spent
		s.door.Hold()
		s.machine.TickDoor()
		s.door.Release()
		lookout.Tick()
		if len(s.machine.Router.Unreached()) < len(w.shards) {
			s.healthyAt = s.now
		}
		ticker.wakeAt(s.now + node.DoorTick)
	})
	ticker.wake()
}

// kill resets the server's connections, as the kernel does for a process that has died.
func (s *server) kill() {
	s.dead = true
	for _, c := range slices.Concat(s.strangers, s.connections) {
		c.reset()
	}
}

// otherSites takes each replica of a shard to be in a site of its own.
func (s *server) otherSites() []domain.MachineID {
	return slices.DeleteFunc(slices.Clone(s.world.doors), func(id domain.MachineID) bool { return id%replicas == s.id%replicas })
}

// pass is a poller's: it reads the other servers, then terminals for a slice of time, and then sends what has gathered.
func (s *server) pass() {
	began := s.now
	s.door.Hold()
	packets := s.packets
	s.packets = nil
	for _, p := range packets {
		s.spend(packetCost)
		for _, part := range p.parts {
			must(0, s.machine.Receive(p.from, part))
		}
	}
	s.machine.WorkMesh()
	var ended []*connection
	for until := s.now + max(minSlice, min(s.sending+s.now-began, maxSlice)); len(s.due) > 0 && s.now < until; s.due = s.due[1:] {
		if c := s.due[0]; !c.read() {
			ended = append(ended, c)
		}
	}
	s.tellWaiting()
	read := s.now
	s.door.Release()
	for _, c := range ended {
		c.end()
	}
	again := s.machine.WorkMesh()
	s.sending = s.now - read
	if len(s.due) > 0 {
		s.poller.wake()
	} else if again {
		s.poller.wakeAt(s.now + s.machine.Mesh.Beat.Of(beat.MachineReads))
	}
}

// lag is the wait of the connection that is to be read next.
func (s *server) lag() time.Duration {
	if len(s.due) == 0 {
		return 0
	}
	return s.now - s.due[0].dueSince
}

// tellWaiting takes the connections to be due in the order that they have waited.
func (s *server) tellWaiting() {
	left := toldEachPass
	for _, c := range s.due {
		if left == 0 || len(c.unread) > 0 && s.now-c.unread[0].since < netpoll.LongWait {
			return
		}
		if !c.toldOfWait && len(c.unread) > 0 {
			c.toldOfWait = true
			c.attached.Waiting(s.now - c.unread[0].since)
			left--
		}
	}
}

// greet shakes hands for a slice of time, skipping callers that have hung up.
func (s *server) greet() {
	for until := s.now + minSlice; len(s.strangers) > 0 && s.now < until; s.strangers = s.strangers[1:] {
		if c := s.strangers[0]; !c.hungUp {
			s.spend(handshakeCost)
			s.connections = append(s.connections, c)
			c.attach()
		}
	}
	if len(s.strangers) > 0 {
		s.greeter.wake()
	}
}

// These make it its door's backend.

func (s *server) Submit(calls ...router.Submission) { s.machine.Router.SubmitAll(calls...) }

func (s *server) Watch(caller domain.TerminalID, id domain.PaymentID, done func(*domain.Payment)) {
	s.machine.Router.Watch(caller, id, done)
}

func (s *server) Arrive(t domain.TerminalID, how domain.Listening) {
	s.machine.Announcer.Arrive(t, how)
}
func (s *server) Depart(t domain.TerminalID)     { s.machine.Announcer.Depart(t) }
func (s *server) Flush()                         { s.poller.wake() }
func (s *server) IDTime() domain.IDTime          { return idTime(s.now) }
func (s *server) Version() version.Number        { return version.This.Newest }
func (s *server) Resumptions() uint32            { return 0 }
func (s *server) Revoked(domain.TerminalID) bool { return false }

// A wire is a server's connections to the others.
type wire struct{ *server }

var _ peer.Wire = wire{}

func (w wire) Write(to domain.MachineID, head, body []byte) {
	w.unflushed[to] = append(w.unflushed[to], slices.Concat(head, body))
}

func (w wire) Flush(to domain.MachineID) {
	p, target := packet{w.id, w.unflushed[to]}, w.world.servers[to-1]
	delete(w.unflushed, to)
	w.spend(packetCost)
	if !w.world.scene.parted(w.id, to, w.now) {
		w.world.at(w.now+latency, func() {
			target.packets = append(target.packets, p)
			target.poller.wake()
		})
	}
}
