package shipper

import (
	"errors"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/birth"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// Each leader begins by looking for the end of the place's logs in its own. If all of a shard's disks have gone back, only the place remembers.
//
// Invariant (durability): nothing is written to a place that has entries which the shard lacks.
// Otherwise: the new history outgrows the lost one; its logs seem to follow those; a new base hides what was lost.

const (
	// firstAnswerWithin is how long a shard whose servers have just started waits for the place before it serves.
	firstAnswerWithin = 3 * time.Second
	// lookBack is how long before a child's birth its shipped logs may end, and still be found.
	lookBack = 10 * time.Minute
)

// An agreement says whether the place's logs are of the shard's own history.
type agreement uint8

const (
	awaited    agreement = iota
	unanswered           // the place has failed, and is asked again
	agreed
	contradicted // the place has entries that this replica lacks
	lost         // and so does the shard
)

// compare asks the place, until it has answered.
func (s *Shipper) compare(t *term, state *shard.Shard) {
	if t.agreement >= contradicted || s.uploading.running || s.Clock.Now() < t.logs.dueAt {
		return
	}
	life, since := state.Catalogue.Lives.Current(), lastKnownShipped(state)
	s.start(&s.uploading, func() func() {
		end, err := s.Place.EndOfLogs(s.ctx, life, since)
		var base shard.Point
		if err == nil {
			base, err = s.Place.EndOfBases(s.ctx, life, max(since, end.Clock))
		}
		return func() {
			s.noteOutcome(&t.logs, err)
			switch {
			case s.term != t:
			case err != nil:
				t.agreement = unanswered
				t.logs.dueAt = s.Clock.Now() + shipEvery/2
			default:
				s.compared(t, state, end, base)
			}
		}
	})
}

// lastKnownShipped returns a time before which the place's logs need not be listed.
func lastKnownShipped(state *shard.Shard) domain.IDTime {
	if logged := ownShipment(state); logged.Index != 0 {
		return logged.To.Clock
	}
	return max(inherited(state).Clock, domain.IDTime(lookBack.Milliseconds())).Add(-lookBack)
}

// inherited returns how far a shard's log is a copy of its parent's.
func inherited(state *shard.Shard) shard.Point {
	if state.Unborn() {
		return state.Point()
	}
	return state.Lineage().Birth().At
}

// compared goes on from the end of the place's logs, unless this replica lacks that entry, or the one of a base beyond them.
func (s *Shipper) compared(t *term, state *shard.Shard, end, base shard.Point) {
	if s.lacks(end, state, t.applied) || base.Entries > end.Entries && s.lacks(base, state, t.applied) {
		t.agreement = contradicted
		t.logs.failure = errors.New("the place has entries that the shard lacks, so nothing is written there")
		s.Log.Warn("the place of the backups has entries that this replica lacks", "there", end, "base", base, "here", state.Point())
		return
	}
	t.agreement = agreed
	if index, date, found := s.entryAt(end.Entries, state, t.applied); found && date == end.Wall && index > t.shipped.Index {
		t.shipped.Index = index
		t.shipped.To = end
		t.logs.read = index
	}
}

// lacks cannot judge what the log no longer has. Nor does it judge what a child copies from its parent, since the copying may begin again.
func (s *Shipper) lacks(p shard.Point, state *shard.Shard, applied uint64) bool {
	if state.Unborn() || p.Entries <= inherited(state).Entries {
		return false
	}
	_, date, found := s.entryAt(p.Entries, state, applied)
	return found && date != p.Wall || p.Entries > state.Progress.Entries
}

// entryAt finds the entry with which a shard had so many, if the log still has it. Its date tells it from that of another history.
func (s *Shipper) entryAt(count uint64, state *shard.Shard, applied uint64) (index uint64, date domain.WallTime, found bool) {
	if count == 0 || count > state.Progress.Entries {
		return 0, 0, false
	}
	index, data := s.Store.Log.CountBack(applied, state.Progress.Entries-count)
	var e shard.Entry
	if index == 0 || birth.IsSeed(data) || codec.Decode(data, &e) != nil {
		return 0, 0, false
	}
	return index, e.Wall, true
}

// Contradicted reports whether the place has entries that this replica lacks. It logs nothing then, until NoteLost.
func (s *Shipper) Contradicted() bool { return s.term != nil && s.term.agreement == contradicted }

// NoteLost says that the replica has been confirmed as the leader since it was contradicted.
func (s *Shipper) NoteLost() { s.term.agreement = lost }

// NoteLed says that the shard has a leader, which may be another replica.
func (s *Shipper) NoteLed() {
	if s.awaitUntil == 0 {
		s.awaitUntil = s.Clock.Now() + firstAnswerWithin
	}
}

// Awaits reports whether a leader should log nothing yet. Disks go back only while their servers are
// stopped, so a replica that has seen its shard run for a while never keeps a payment waiting for the place.
func (s *Shipper) Awaits(state *shard.Shard) bool {
	s.NoteLed()
	return s.Contradicted() || (s.term == nil || s.term.agreement == awaited) && s.ships(state) && s.Clock.Now() < s.awaitUntil
}
