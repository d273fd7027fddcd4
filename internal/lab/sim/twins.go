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
	kept          *snapshot
}

// A snapshot is a machine with its memory, stopped at some moment.
type snapshot struct {
	machine server
	timers  []event
	at      time.Duration
	term    uint64
	// forgotten is how far back it has taken its machine.
	forgotten time.Duration
}

// ofShard is false for no snapshot.
func (s *snapshot) ofShard(shard domain.ShardID) bool { return s != nil && s.machine.shard == shard }

// snapshot copies a machine whose process runs and is not paused. If it returns nil, the world has ended.
func (s *server) snapshot() *snapshot {
	w := s.world
	if w.failure != nil {
		return nil
	}
	w.twinning.taken++
	w.twinning.lastOf = s
	w.twinning.lastAt = w.now
	if w.twinning.taken == w.twinning.wanted {
		w.twinning.kept = s.takeOut()
		w.failure = errTwinIsDone
		return nil
	}
	w.note("%v is copied with its memory, as a %s", s, s.status().Role)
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
	taken := &snapshot{machine: *s, at: s.world.now, term: s.status().Term}
	taken.timers = slices.DeleteFunc(slices.Clone(s.world.events), func(e event) bool { return e.owner != s.process })
	slices.SortFunc(taken.timers, func(a, b event) int { return cmp.Compare(a.order, b.order) })
	s.process = nil
	s.disk = newDisk()
	return taken
}

// resume replaces a machine by a snapshot of it. Its wall clock is set right at once, and nothing else tells it that time has passed.
func (s *server) resume(from *snapshot) {
	w, p := s.world, from.machine.process
	from.forgotten = w.now - from.at
	w.oracle.truths[s.shard].clocks.excused += from.forgotten
	s.kill()
	w.note("%v is resumed from %v ago, as a %s", s, from.forgotten, p.status.Role)
	w.counts["machines resumed as a "+p.status.Role]++
	w.resumed = from
	s.process = p
	s.disk = from.machine.disk
	s.unwritten = from.machine.unwritten
	s.boot = from.machine.boot
	s.syncMarker = from.machine.syncMarker
	s.logEnd = from.machine.logEnd
	s.lastFloor = from.machine.lastFloor
	s.nonce = from.machine.nonce
	s.beforeNonce = from.machine.beforeNonce

	p.server = s
	p.startedAt += from.forgotten
	p.clockResumedAt = w.now
	p.posted = nil // they were the twin's
	for _, timer := range from.timers {
		w.plan(p, timer.at-from.at, timer.do)
	}
}
