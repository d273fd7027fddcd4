package sim

import (
	"cmp"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A server is one of a machine's disks, and what runs on it: a replica, the door and the witness, or all three. It outlasts its processes.
type server struct {
	*machine
	world   *world
	replica domain.ReplicaID // or 0
	shard   domain.ShardID   // the replica's; without one, any that faults at this server may be aimed at
	listed  bool             // its machine's cluster file has the replica there

	process *process // nil while it is down
	disk    disk
	// syncMarker is the contents of the marker's file. They outlast a reboot, as they would in a folder that is not in memory.
	syncMarker   []byte
	servedMarker []byte
	// heavyEntry, if set, says how long the replica takes to apply an entry.
	heavyEntry func(index uint64) time.Duration

	// What is wrong with the disk.
	slowness time.Duration // added to each sync
	// quickFolders spares the syncs of folders that slowness. A real log seldom begins a file, and this one's are so small that most writes do.
	quickFolders bool
	stalledTo    time.Duration
	diskError    error // that writes return
	corrupted    bool  // so it may stop at any time, when it reads the bad place
	unwritten    unwritten
	// rowsSlowness is added to the longest that a save or a flush takes, as when compactions are behind.
	rowsSlowness time.Duration
	// rowsLag is added to every one, and to every job of history.
	rowsLag time.Duration
	// trip, if set, is told of each sync and rename before it happens.
	trip func(path string)

	logEnd domain.Position // as of its last sync
	*replicaTruth
	// owed is the last entry that had been applied when its disk was swapped. Stories leave it unset.
	owed domain.Position
	// forgot is set from when it loses its disk until it has caught up.
	forgot bool
	// abandoned means that its next start is on rows of a history that the shard has given up. Only stories set it.
	abandoned bool
}

// A replicaTruth follows a replica from one server to the next. synced is of its log's ends, and term is the highest that it has ever synced.
type replicaTruth struct {
	synced highWater
	term   uint64
}

func (s *server) String() string {
	if s == s.host {
		return fmt.Sprint("server ", s.id)
	}
	return fmt.Sprintf("server %d's replica %d of shard %d", s.id, s.replica, s.shard)
}

// superseded reports whether its replica has been moved to another server.
func (s *server) superseded() bool { return s.replica != 0 && s.world.servers[s.replica-1] != s }

func (s *server) storeOptions(fs vfs.FS, log *slog.Logger) store.Options {
	return store.Options{FS: fs, Dir: dataDir, Label: store.LabelOf("sim", s.world.topology, s.replica), Log: log,
		Simulated: true, SegmentSize: cmp.Or(s.world.logFileBytes, 8<<10), Nonce: uint64(epoch+s.world.now) + uint64(s.replica)}
}

func (s *server) format() {
	must(store.Format(s.storeOptions(s.disk, slog.New(slog.DiscardHandler)), nil))
}

// formatWith is for a restore. The rows include those that are sealed, from which the replica writes its segments.
func (s *server) formatWith(restored rows.Memory) {
	must(store.Format(s.storeOptions(s.disk, slog.New(slog.DiscardHandler)), func(w rows.Writer) error {
		restored.Scan(nil, w.Set)
		return nil
	}))
}

// start starts whatever does not run on the server's machine.
func (s *server) start() {
	switch host := s.host; {
	case s.removed:
	case host.process == nil:
		s.world.note("%v starts", host)
		host.process = newProcess(host, newProgram(s.machine))
	default:
		host.process.whenAwake(host.process.startParts)
	}
}

// kill ends all the machine's processes where they stand. What they wrote survives, and so do the sync markers.
func (s *server) kill() {
	if s.host.process != nil {
		s.world.note("%v is killed", s.host)
	}
	runOut(s.dieTogether(disk.cached))
}

// dieTogether ends the machine's processes at one moment, and returns them.
func (m *machine) dieTogether(leaving func(disk) disk) (dead []*process) {
	for _, s := range m.parts {
		if p := s.process; p != nil {
			p.die(leaving(s.disk))
			dead = append(dead, p)
		}
	}
	return dead
}

func runOut(dead []*process) {
	for _, p := range dead {
		p.runOutIfDead()
	}
}

// powerOff also loses all or part of what was not synced, and begins another boot.
func (s *server) powerOff() {
	s.world.note("%v loses power", s.host)
	s.boot++
	s.restartUptime()
	for _, part := range s.parts {
		part.loseUnsynced()
	}
	runOut(s.dieTogether(func(left disk) disk { return left }))
}

func (s *server) loseUnsynced() {
	w := s.world
	part, cachedFloors := w.rand.Float64(), map[domain.ShardID]domain.Position{}
	for _, shard := range s.witnessed() {
		cachedFloors[shard] = s.floor(shard)
	}
	written := pick(w, [2]float64{0, 0}, [2]float64{0, 0}, [2]float64{0, part}, [2]float64{part, 1}, [2]float64{0, 1})
	s.disk = s.unwritten.lose(s.disk.torn(written[0], written[1]))
	for _, shard := range s.witnessed() {
		if d, floor := s.duties[shard], s.floor(shard); !d.forgot && !s.corrupted && floor.Behind(d.lastFloor) && floor.Behind(cachedFloors[shard]) {
			w.fail("durability", "%v had synced the floor %+v of shard %d, and is left with %+v", s, d.lastFloor, shard, floor)
		}
	}
	if s.process != nil && (s.process.inDisk || s.process.writer.busy()) {
		w.counts["power losses during a sync"]++
	}
}

// tripAt calls f inside a sync or a rename. It waits for one whose path contains
// part, and lets n more begin.
func (s *server) tripAt(part string, n int, f func()) {
	counting := false
	s.trip = func(path string) {
		counting = counting || strings.Contains(path, part)
		if !counting {
			return
		}
		n--
		if n < 0 {
			s.trip = nil
			s.world.after(0, f)
		}
	}
}

// swapDisk gives a server that is down another disk.
func (s *server) swapDisk(files image) {
	s.disk = files.disk()
	clear(s.unwritten)
	s.forgot = s.replica != 0
	for _, shard := range s.witnessed() {
		s.duties[shard].forgot = true
		s.duties[shard].lastFloor = s.floor(shard)
	}
}

// spoilDisk is swapDisk within what the promises allow for.
func (s *server) spoilDisk(files image) {
	s.swapDisk(files)
	t := s.world.oracle.listed[s.shard]
	s.owed = domain.Position{Term: t.at(t.last()).term, Index: t.last()}
}

// A backup is a copy of a whole server.
type backup struct {
	files      image
	syncMarker []byte
}

func (s *server) backUp() backup { return backup{s.disk.synced().image(), s.syncMarker} }

// door returns the process that takes terminals' calls on the server's machine, or nil if none does now.
func (s *server) door() *process {
	if p := s.host.process; p != nil && p.core != nil && p.core.Informed() {
		return p
	}
	return nil
}

// node returns the running replica, or nil.
func (s *server) node() *node.Replica {
	if s.process == nil {
		return nil
	}
	return s.process.node
}

// status returns the replica's status as of its last Work.
func (s *server) status() replica.Status {
	if s.process == nil {
		return replica.Status{Role: "down"}
	}
	return s.process.status
}

func (s *server) takesPart() bool {
	return s.status().Role == "leader" || s.status().Role == "follower"
}

// post has f run on the replica's side, if the process lives that long.
func (s *server) post(f func(*node.Replica)) {
	if p := s.process; p != nil && s.replica != 0 {
		p.posted = append(p.posted, f)
		p.wake()
	}
}

// setDrained is the operator's drain, or its undoing. A restart undoes it too.
func (s *server) setDrained(drained bool) {
	p := s.process
	s.post(func(n *node.Replica) {
		n.Raft.SetDraining(drained)
		p.drained = drained
	})
}

func (s *server) receive(via domain.MachineID, packet []byte) {
	if p := s.process; p != nil && p.core != nil {
		p.whenAwake(func() {
			if !p.topology.HasMachine(via) {
				return // its transport would refuse that machine
			}
			switch err := p.core.Receive(via, packet); {
			case err == nil:
			case !s.outOfDate(err):
				s.world.fail("packets", "%v: %v", s, err)
			case len(p.topology.ReplicasOn(s.id)) == 0: // so none will stop it: a real one logs this, and its operator installs the release
				p.exit(err)
			}
		})
	}
}
