package commit

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/intmap"
	"github.com/tollgate-clearing/tollgate/internal/base/timers"
)

// A schedule has the deadlines of the undecided payments, by proposing member, so that members can take turns at expiring.
type schedule struct {
	byMember intmap.Map[domain.MemberID, *memberSchedule] // only operators can add members
	// Invariant (termination): a member is here exactly while it has a deadline, and its timer is a copy of its earliest.
	members timers.Queue[*memberSchedule]
}

type memberSchedule struct {
	timers.Timer
	payments timers.Queue[*Payment]
}

// Set starts a payment's timer, or moves it.
func (s *schedule) Set(p *Payment, due domain.LeaseTime) {
	m := s.byMember.Get(p.ID.Member())
	if m == nil {
		m = new(memberSchedule)
		*s.byMember.At(p.ID.Member()) = m
	}
	before, _ := m.payments.First()
	m.payments.Set(p, due)
	if first, _ := m.payments.First(); p == before || p == first {
		s.file(m)
	}
}

// Stop stops a payment's timer if it runs.
func (s *schedule) Stop(p *Payment) {
	if m := s.byMember.Get(p.ID.Member()); m != nil {
		first, _ := m.payments.First()
		m.payments.Stop(p)
		if p == first {
			s.file(m)
		}
	}
}

// file gives a member the place of its earliest deadline.
func (s *schedule) file(m *memberSchedule) {
	switch first, ok := m.payments.First(); {
	case !ok:
		s.members.Stop(m)
	case !m.Running() || m.Due != first.Due || m.Arrival != first.Arrival:
		m.Arrival = first.Arrival
		s.members.Set(m, first.Due)
	}
}

// First returns the payment with the earliest deadline.
func (s *schedule) First() (*Payment, bool) {
	if m, ok := s.members.First(); ok {
		return m.payments.First()
	}
	return nil, false
}

// All visits every payment, in no fixed order.
func (s *schedule) All() iter.Seq[*Payment] {
	return func(yield func(*Payment) bool) {
		for m := range s.members.All() {
			for p := range m.payments.All() {
				if !yield(p) {
					return
				}
			}
		}
	}
}

// takeDue stops up to limit timers that are due, one from each member in turn, and appends their payments to an empty list, earliest first.
// Otherwise: one member saves up half a million for one moment, and everyone's next timeout waits behind them all.
// One that is due and has yet to time out holds up those behind it, but for no longer than its own allowance.
func (s *schedule) takeDue(due []*Payment, now domain.LeaseTime, timedOut func(*Payment) bool, limit int) []*Payment {
	var turns []*memberSchedule
	for m, ok := s.members.First(); ok && m.Due <= now && len(turns) < limit; m, ok = s.members.First() {
		s.members.Stop(m)
		turns = append(turns, m)
	}
	for i := 0; i < len(turns); i++ { // one that has more joins the end again
		m := turns[i]
		if p, ok := m.payments.First(); ok && timedOut(p) && len(due) < limit {
			m.payments.Stop(p)
			due = append(due, p)
			turns = append(turns, m)
		} else {
			s.file(m)
		}
	}
	slices.SortFunc(due, func(a, b *Payment) int { return cmp.Or(cmp.Compare(a.Due, b.Due), cmp.Compare(a.Arrival, b.Arrival)) })
	return due
}
