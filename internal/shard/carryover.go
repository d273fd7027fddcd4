package shard

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// keepCalendar is called for each entry from version 3. For the first, it also works out what version 2 did not keep.
func (s *Shard) keepCalendar(lastEntry domain.LeaseTime) {
	first := !s.Ledger.HasCalendar()
	s.Ledger.KeepCalendar(s.Coordinator.Clock(), lastEntry)
	if first {
		s.Participant.CarryOver()
		s.recallFormerFees()
	}
}

// recallFormerFees goes through the operators' acts, if any requirement has replaced another.
func (s *Shard) recallFormerFees() {
	replayed := map[domain.MemberID]*domain.Requirement{}
	for member, r := range s.Requirements {
		if r.Version > 1 {
			replayed[member] = new(domain.Requirement)
		}
	}
	for number := uint64(1); len(replayed) > 0 && number <= s.acts.count[call.ByOperators]; number++ {
		var act call.Act
		s.dirty.Get(rows.Acts.Key(uint64(call.ByOperators), number), &act)
		set, ok := act.Request.(*call.SetRequirement)
		if !ok || replayed[set.Member] == nil {
			continue
		}
		next := &domain.Requirement{Member: set.Member, Demands: set.Demands, Version: set.Replaces + 1}
		next.Follow(replayed[set.Member], s.latestIDAt(act.At), s.Ledger.PastRefunding)
		replayed[set.Member] = next
		if present := s.Requirements[set.Member]; next.Version == present.Version && next.Equal(&present.Demands) {
			s.putRequirement(next)
			delete(replayed, set.Member)
		}
	}
}

// latestIDAt returns the latest time that an id can have had at a date, since the id clock is never slower than the date.
func (s *Shard) latestIDAt(date domain.WallTime) domain.IDTime {
	ago := min(max(time.Duration(s.Now.Wall-date).Milliseconds(), 0), s.IDClock.Millis())
	return s.Coordinator.LatestID() - domain.IDTime(ago)
}
