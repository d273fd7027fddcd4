package sim

import (
	"cmp"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A server is a machine: it outlasts its processes.
type server struct {
	world   *world
	id      domain.MachineID
	replica domain.ReplicaID
	shard   domain.ShardID

	process *process // nil while it is down
	release version.Release
	disk    disk
	boot    uint64 // how often it has lost power
	// syncMarker is the contents of the marker's file. They outlast a reboot, as they would in a folder that is not in memory.
	syncMarker  []byte
	skew        time.Duration // of its wall clock
	clockJumped bool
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
	// synced is of its log's ends, and term is the highest that it has ever synced.
	synced highWater
	term   uint64
	witnessTruth
	// owed is the last entry that had been applied when its disk was swapped. Stories leave it unset.
	owed domain.Position
	// forgot is set from when it loses its disk until it has caught up.
	forgot bool
	// abandoned means that its next start is on rows of a history that the shard has given up. Only stories set it.
	abandoned bool
}

func (s *server) String() string { return fmt.Sprint("server ", s.id) }

func (s *server) storeOptions(fs vfs.FS, log *slog.Logger) store.Options {
	return store.Options{FS: fs, Dir: dataDir, Label: store.LabelOf("sim", s.world.topology, s.replica), Log: log,
		Simulated: true, SegmentSize: cmp.Or(s.world.logFileBytes, 8<<10), Nonce: uint64(epoch+s.world.now) + uint64(s.id)}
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

// start starts a process, unless one runs.
func (s *server) start() {
	if s.process == nil {
		s.world.note("%v starts", s)
		s.process = newProcess(s)
	}
}

// kill ends the process where it stands. What it wrote survives, and so does the sync marker.
func (s *server) kill() {
	if p := s.process; p != nil {
		s.world.note("%v is killed", s)
		p.die(s.disk.cached())
		p.runOutIfDead()
	}
}

// powerOff also loses all or part of what was not synced, and begins another boot.
func (s *server) powerOff() {
	w := s.world
	w.note("%v loses power", s)
	part, cachedFloor := w.rand.Float64(), s.floor()
	written := pick(w, [2]float64{0, 0}, [2]float64{0, 0}, [2]float64{0, part}, [2]float64{part, 1}, [2]float64{0, 1})
	s.disk = s.unwritten.lose(s.disk.torn(written[0], written[1]))
	s.boot++
	if floor := s.floor(); !s.forgotAsWitness && !s.corrupted && floor.Behind(s.lastFloor) && floor.Behind(cachedFloor) {
		w.fail("durability", "%v had synced the floor %+v, and is left with %+v", s, s.lastFloor, floor)
	}
	if p := s.process; p != nil {
		if p.inDisk {
			w.counts["power losses during a sync"]++
		}
		p.die(s.disk)
		p.runOutIfDead()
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
	s.forgot = true
	s.forgotAsWitness = s.world.hasWitnesses()
	s.lastFloor = s.floor()
}

// spoilDisk is swapDisk within what the promises allow for.
func (s *server) spoilDisk(files image) {
	s.swapDisk(files)
	t := s.world.oracle.truths[s.shard]
	s.owed = domain.Position{Term: t.at(t.last()).term, Index: t.last()}
}

// A backup is a copy of a whole machine.
type backup struct {
	files      image
	syncMarker []byte
}

func (s *server) backUp() backup { return backup{s.disk.synced().image(), s.syncMarker} }

// node returns the running node, or nil.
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
	if p := s.process; p != nil {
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
	if n := s.node(); n != nil {
		s.process.whenAwake(func() {
			if err := n.Machine.Receive(via, packet); err != nil && !s.outOfDate(err) {
				s.world.fail("packets", "%v: %v", s, err)
			}
		})
	}
}
