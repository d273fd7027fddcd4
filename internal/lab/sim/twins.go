package sim

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A process has goroutines, so it cannot be copied. But runs repeat exactly. A snapshot of a running
// machine is therefore made by running a twin of the whole world up to the same moment, and taking the machine out of that.

var errTwinIsDone = errors.New("the twin has given up its machine")

// twinning is what a world needs to make snapshots.
type twinning struct {
	// The last snapshot was of this machine, at that time.
	lastOf *server
	lastAt time.Duration
	// replay makes a world like this one, shows it to prepare, and runs it as this one was run.
	replay func(prepare func(twin *world))
	// taken counts the snapshots so far. A twin ends when it has taken the wanted one, which it keeps.
	taken, wanted int
	kept          []*snapshot
}

// A snapshot is a machine with its memory, stopped at some moment.
type snapshot struct {
	program *program
	parts   []server
	boot    uint64
	uptime  bootClock
	duties  map[domain.ShardID]*duty
	terms   map[domain.ShardID]uint64 // of its replicas
	timers  []event
	at      time.Duration
	// forgotten is how far back it has taken its machine.
	forgotten time.Duration
}

// ofShard reports whether it has one of a shard's replicas. It is false for no snapshot.
func (s *snapshot) ofShard(shard domain.ShardID) bool {
	if s == nil {
		return false
	}
	_, has := s.terms[shard]
	return has
}

// hasReplica reports whether a server is one of its replicas. It is false for no snapshot.
func (s *snapshot) hasReplica(r *server) bool {
	return s.ofShard(r.shard) && r.replica != 0 && s.parts[0].id == r.id
}

// snapshot copies a machine whose process runs and is not paused. If it returns nil, the world has ended.
func (s *server) snapshot() *snapshot {
	if taken := s.world.snapshots(s); taken != nil {
		return taken[0]
	}
	return nil
}

// snapshots copies several at one moment.
func (w *world) snapshots(servers ...*server) []*snapshot {
	if w.failure != nil || len(servers) == 0 {
		return nil
	}
	w.twinning.taken++
	w.twinning.lastOf = servers[0].host
	w.twinning.lastAt = w.now
	if w.twinning.taken == w.twinning.wanted {
		for _, s := range servers {
			w.twinning.kept = append(w.twinning.kept, s.takeOut())
		}
		w.failure = errTwinIsDone
		return nil
	}
	for _, s := range servers {
		w.note("%v is copied with its memory, as a %s", s, s.status().Role)
	}
	var twin *world
	w.twinning.replay(func(made *world) {
		twin = made
		twin.twinning.wanted = w.twinning.taken
		if w.trace != nil {
			twin.trace = io.Discard // so that its processes keep logs
		}
	})
	defer twin.close()
	if twin.twinning.kept == nil || twin.digest.Sum64() != w.digest.Sum64() {
		panic("sim: a twin of the world ran differently")
	}
	return twin.twinning.kept
}

// takeOut removes a machine from a world that will run no further.
func (s *server) takeOut() *snapshot {
	taken := &snapshot{program: s.host.process.program, boot: s.boot, uptime: s.uptime, duties: s.duties, terms: map[domain.ShardID]uint64{}, at: s.world.now}
	taken.timers = slices.DeleteFunc(slices.Clone(s.world.events), func(e event) bool { return e.owner == nil || e.owner.program != taken.program })
	slices.SortFunc(taken.timers, func(a, b event) int { return cmp.Compare(a.order, b.order) })
	for _, part := range s.parts {
		taken.parts = append(taken.parts, *part)
		if part.replica != 0 {
			taken.terms[part.shard] = part.status().Term
		}
		part.process = nil
		part.disk = newDisk()
	}
	return taken
}

// resume replaces a machine by a snapshot of it. Its wall clock is set right at once, and nothing else tells it that time has passed.
func (s *server) resume(from *snapshot) {
	w := s.world
	from.forgotten = w.now - from.at
	s.kill()
	w.resumed = from
	s.boot = from.boot
	s.uptime = bootClock{from.uptime.began, from.uptime.behind + from.forgotten}
	for shard, d := range from.duties {
		s.duties[shard].memory = d.memory
	}
	for i, part := range s.parts {
		part.resumeAs(&from.parts[i], from.forgotten)
	}
	from.program.startedAt += from.forgotten
	from.program.clockResumedAt = w.now
	for _, timer := range from.timers {
		w.plan(timer.owner, timer.at-from.at, timer.do)
	}
}

func (s *server) resumeAs(past *server, forgotten time.Duration) {
	w := s.world
	s.process = past.process
	s.disk = past.disk
	s.unwritten = past.unwritten
	s.syncMarker = past.syncMarker
	s.logEnd = past.logEnd
	w.note("%v is resumed from %v ago, as a %s", s, forgotten, s.status().Role)
	w.counts["servers resumed as a "+s.status().Role]++
	if s.replica != 0 {
		w.oracle.listed[s.shard].clocks.excused += forgotten
	}
	if p := s.process; p != nil {
		p.server = s
		p.posted = nil // they were the twin's
	}
}
