// Package server runs one node for real: with sockets, a disk, a clock and goroutines.
package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/accept"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/door"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/server/metrics"
	"github.com/tollgate-clearing/tollgate/internal/server/monitor"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
	"github.com/tollgate-clearing/tollgate/internal/server/transport"
)

const (
	// keepEntries is about two minutes of a busy leader's log.
	keepEntries = 60_000
	// stopWithin bounds each step of a graceful stop.
	stopWithin = 3 * time.Second
	// pollsPerPace is how often a busy server reads its connections, for each entry that it may log.
	pollsPerPace = 4
	maxPosted    = 64
	// longPause is worth a line in the log.
	longPause = 100 * time.Millisecond
)

type server struct {
	*bundle
	node      *node.Machine
	replica   *node.Replica
	door      *door.Door
	transport *transport.Transport
	gate      *accept.Gate
	tickets   *identity.Tickets
	registry  *metrics.Registry
	// informed is closed once the other servers have been asked whom they no longer trust. Until then no peer or terminal is admitted.
	informed chan struct{}
	wariness wariness

	registrars     []*registrar
	listIsComplete atomic.Bool // the replica awaits no revocation that a restore lost

	poller *netpoll.Poller // is the door's side
	flush  *netpoll.Task

	notifier *netpoll.Notifier // wakes the replica's side
	posted   chan func()       // to run on the replica's side
	asked    chan struct{}     // wakes the witness

	acts       uint64       // that operators have done to this process; it belongs to the replica's side
	unrecorded atomic.Int64 // of those
	seconded   atomic.Int64 // acts on other servers that it is yet to see recorded

	readingCut sync.Mutex
	disk       diskGauge
}

// Run runs a server until ctx ends, and then hands leadership and terminals
// over before it returns. If the disk fails it returns at once, and the process must exit.
func Run(ctx context.Context, o Options) error {
	b, err := openBundle(o)
	if err != nil {
		return err
	}
	return store.Supervise(b.storeOptions(), func(disk store.Options) error { return run(ctx, b, disk) })
}

func run(ctx context.Context, b *bundle, disk store.Options) error {
	began := time.Now()
	useHugePages()
	syncMarker, err := openSyncMarker(b.SyncMarker, b.keeper.Cluster(), b.self.ID)
	if err != nil {
		return err
	}
	defer syncMarker.Close()
	if err := b.keeper.Recall(filepath.Join(b.Data, trustFile), syncMarker.Name()+"."+trustFile); err != nil {
		return err
	}
	s := &server{bundle: b, registry: metrics.NewRegistry(), posted: make(chan func(), maxPosted), asked: make(chan struct{}, 1), informed: make(chan struct{})}
	s.notifier, err = netpoll.NewNotifier()
	if err != nil {
		return err
	}
	s.poller, err = netpoll.NewPoller(s.current().Pace / pollsPerPace)
	if err != nil {
		return err
	}
	if err := s.assemble(disk, syncMarker); err != nil {
		return err
	}
	s.beginWary()

	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	if err := s.serve(running); err != nil {
		return errors.Join(err, s.replica.Close())
	}
	stopped := make(chan error, 2)
	go func() { stopped <- s.runReplica(running) }()
	go func() { stopped <- s.runWitness(running) }()
	go s.tickDoor(running)
	go s.watchDisk(running)
	go s.keepReloading(running)
	go s.markLives(running)
	go s.shareTrust(running)
	for _, r := range s.registrars {
		go r.keep(running, backup.KeeperEntry(s.current().ID, s.self.ID))
	}
	s.Log.Info("serving", "release", s.Release.Name, "door", s.self.Door, "data", s.Data, "took", time.Since(began).Round(time.Millisecond))

	select {
	case err := <-stopped:
		return explainStop(err)
	case <-ctx.Done():
		s.leave()
		stop()
		return errors.Join(<-stopped, <-stopped, s.replica.Close())
	}
}

// explainStop adds nothing for a full disk or the wrong release: emptying the disk would be the wrong remedy.
func explainStop(err error) error {
	_, wrongRelease := errors.AsType[version.Mismatch](err)
	if wrongRelease || store.IsFull(err) {
		return err
	}
	if outOfFiles(err) {
		return fmt.Errorf("the limit on open files was reached, and the disk is sound: %s: %w", raiseFileLimit, err)
	}
	return fmt.Errorf("this replica has stopped, and the others carry on; mend or empty its disk and start it again: %w", err)
}

func (s *server) assemble(disk store.Options, syncMarker *os.File) (err error) {
	files, err := shareFiles(netpoll.MaxFiles(), s.topology.ReplicaCount())
	if err != nil {
		return err
	}
	disk.OpenTables = files.tables
	s.gate = accept.NewGate(func() int { return files.callers - s.door.Connections() }, s.Log)
	s.gate.DeclareMetrics(s.registry)
	s.tickets = s.keeper.OpenTickets(filepath.Join(s.Data, ticketsFile), func() bool { return s.current().NoTickets || s.wary() })
	s.transport = transport.New(transport.Config{
		Self: s.self.ID, Servers: s.topology.ReplicaCount(), Log: s.Log, Poller: s.poller, Mates: s.topology.MachinesOf(s.self.Shard),
		Address:   func(id domain.MachineID) string { return s.current().Server(id).Peer },
		Moves:     s.self.Moves,
		AcceptTLS: s.keeper.PeerTLS(), DialTLS: s.keeper.DialTLS, Gate: s.gate,
		Asides: map[string]transport.Aside{trustProtocol: s.compareTrust, secondProtocol: s.second},
		Identify: func(state tls.ConnectionState) (domain.MachineID, error) {
			who, err := identity.Of(state)
			if err != nil {
				return 0, err
			}
			<-s.informed
			return who.Server, s.keeper.Trust().CheckStanding(state.PeerCertificates[0])
		},
	})
	limits := s.current().Limits
	s.door = door.New(door.Config{Server: s.self.ID, Topology: s.topology, Limits: limits, Pace: s.current().Pace, Keys: s.tickets,
		Addresses: func() []string { return s.current().Doors() }, Leaders: s.leaders, KnowsIDTime: s.knowsIDTime, Warranted: s.keeper.Warranted, KeepsOut: s.KeepsOut,
		Standbys: func() []domain.MachineID { return s.current().Standbys(s.self.ID) }, Files: files.terminals, Gate: s.gate, Poller: s.poller, Backend: s, Log: s.Log, Registry: s.registry})
	s.declareMetrics(s.registry)
	s.flush = s.poller.Deferred(func() {
		if s.node.WorkMesh() {
			s.flush.Wake()
		}
	})

	archive, err := s.openArchive(func() domain.Generation { return s.replica.Life() })
	if err != nil {
		return err
	}
	backups, err := s.openBackups()
	if err != nil {
		return err
	}
	if err := s.openRegistrars(); err != nil {
		return err
	}
	keep := history.Keep{Bytes: s.current().Archive.KeepBytes, For: s.current().Archive.KeepFor}
	exit := disk.Failed
	disk.Failed = func(err error) { exit(explainStop(err)) }
	marker, recorder := replica.SyncMarker{File: syncMarker, Boot: bootID()}, newRecorder(s.registry)
	s.node = node.NewMachine(node.Config{Self: s.self.ID, Release: s.Release, Topology: s.topology, Limits: limits, Pace: s.current().Pace, Wire: s.transport,
		Terminals: s.door, Clock: clock{time.Now()}, Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Log: s.Log, Trace: recorder, WakeMesh: s.flush.Wake})
	s.replica, err = s.node.OpenReplica(node.ReplicaConfig{ID: domain.ReplicaID(s.self.ID), Threads: netpoll.Threads(), Store: disk, SyncMarker: marker,
		Suspended: watchSuspensions(), KeepEntries: keepEntries, LogBytes: s.current().LogBytes(),
		NoteRevoked: s.revokedLister(), Archive: archive, Keep: keep, Backups: backups, Trace: recorder, Wake: s.notifier.Notify})
	if err != nil {
		return err
	}
	opened := s.replica.Raft.Store
	if err := s.node.OpenWitness(node.WitnessConfig{FS: opened.FS, Dir: opened.Dir, SyncMarker: marker, Wake: s.wakeWitness}); err != nil {
		return errors.Join(err, s.replica.Close())
	}
	for _, terminal := range s.revoked {
		s.node.Bar(terminal)
	}
	return nil
}

func (s *server) serve(ctx context.Context) error {
	var listeners [3]net.Listener
	for i, address := range []string{s.self.Peer, s.self.Door, s.self.Monitor} {
		l, err := listen(address)
		if err != nil {
			return fmt.Errorf("%w: free the port, or change it in the cluster file", err)
		}
		listeners[i] = l
		context.AfterFunc(ctx, func() { l.Close() })
	}
	s.resumeRecording() // before a new act can have a file
	go s.poller.Run(ctx, s.door.Hold, s.door.Release)
	go s.transport.Run(ctx, listeners[0], s.node.Receive)
	go func() {
		s.barRegistered(ctx)
		<-s.informed
		_ = s.door.Serve(listeners[1]) // returns only when we close its listener
	}()
	go func() { _ = monitor.Serve(ctx, listeners[2], s.gate, s, s.keeper) }() // returns only when we close its listener
	return nil
}

func (s *server) runReplica(ctx context.Context) error {
	defer s.notifier.Close()
	for ctx.Err() == nil {
		began := time.Now()
		wait, err := s.replica.Work()
		if err != nil {
			return err
		}
		s.notePause("replica", time.Since(began))
		s.notifier.Wait(wait)
		for range len(s.posted) {
			if err := s.replica.Guard(<-s.posted); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *server) tickDoor(ctx context.Context) {
	lookout := s.door.NewLookout(s.node.Mesh, s.node.Router)
	last := time.Now()
	for ticks := time.Tick(node.DoorTick); ctx.Err() == nil; <-ticks {
		s.notePause("door", time.Since(last)-node.DoorTick)
		last = time.Now()
		s.door.Hold()
		s.node.TickDoor()
		s.door.Release()
		lookout.Tick()
	}
}

// notePause tells an operator who is chasing slow payments which side of which server stood still.
func (s *server) notePause(side string, took time.Duration) {
	if took >= longPause {
		s.Log.Warn("paused", "side", side, "for", took.Round(time.Millisecond))
	}
}

// leave passes on leadership, and then the terminals.
func (s *server) leave() {
	s.Log.Info("stopping")
	ctx, cancel := context.WithTimeout(context.Background(), stopWithin)
	defer cancel()
	if err := s.resignLeadership(ctx); err != nil {
		s.Log.Warn("could not hand leadership over", "error", err)
	}
	ctx, cancel = context.WithTimeout(context.Background(), stopWithin)
	defer cancel()
	s.door.Stop(ctx)
}

type clock struct{ started time.Time }

func (c clock) Now() time.Duration  { return time.Since(c.started) }
func (clock) Wall() domain.WallTime { return domain.WallTime(time.Now().UnixNano()) }

// watchSuspensions returns a function, for one goroutine, that says for how long the machine has been suspended since.
// The clocks are read in such an order that a pause between two readings can only make that seem shorter.
func watchSuspensions() func() time.Duration {
	started := time.Now()
	then, known := sinceBoot()
	var suspended time.Duration
	return func() time.Duration {
		if now, ok := sinceBoot(); ok && known {
			suspended = max(suspended, (now - then - time.Since(started)).Truncate(time.Millisecond))
		}
		return suspended
	}
}
