package shard

import (
	"iter"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// A Change is a payment's authorisation or its outcome.
type Change struct {
	Record *commit.Record
	// State is the one that the change gave it. The same entry may have gone on to decide what it authorised.
	State domain.State
	// Period is zero unless it committed.
	Period domain.Period
}

// Changes yields, in order, those that the last entry made. They are good until the next Apply.
func (s *Shard) Changes() iter.Seq[Change] {
	return func(yield func(Change) bool) {
		decided := 0
		for p, state := range s.Coordinator.Changes() {
			change := Change{Record: &p.Record, State: state}
			if state.Final() {
				decided++
			}
			if state == domain.Committed {
				closedBefore, _ := slices.BinarySearch(s.decidedByClose, decided)
				change.Period = s.Ledger.OpenPeriod() - domain.Period(len(s.decidedByClose)-closedBefore)
			}
			if !yield(change) {
				return
			}
		}
		for _, p := range s.Coordinator.Absent {
			if !yield(Change{Record: &p.Record, State: p.State}) {
				return
			}
		}
	}
}

// CommitsOnTheirWay yields the id and the period of each commit that another shard has yet to acknowledge. One may come twice.
func (s *Shard) CommitsOnTheirWay() iter.Seq2[domain.PaymentID, domain.Period] {
	return func(yield func(domain.PaymentID, domain.Period) bool) {
		for to := range domain.ShardID(s.Topology.Shards()) {
			period := s.Ledger.OpenPeriod()
			for _, body := range slices.Backward(s.Ends.Unacknowledged(to, s.Ends.Trimmed(to)+1, s.Ends.Last(to))) {
				m := s.Decode(body)
				if marker, is := m.(*commit.PeriodClosed); is {
					period = marker.Period
				}
				for _, id := range commit.CommitsIn(m) {
					if !yield(id, period) {
						return
					}
				}
			}
		}
	}
}
