package shard

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A payment is in the period that was open at its coordinator when it committed. Periods end by Chandy and Lamport's markers:
//
//  1. A shard closes a period when an operator asks, or when it first hears that another has. It then sends PeriodClosed to every other.
//  2. Links keep their order. So the markers that came before a Decision on its link say which period it is in.
//  3. Once every other shard's marker has come, so has every posting of the period, and the shard settles it.

// closedBy has, by shard, the last period that it has closed, as far as this shard has heard.
// Invariant: none is above this shard's own, and the lowest is the ledger's last settled period.
type closedBy []domain.Period

var closedByKey = rows.Globals.Key('m')

func (k *closedBy) Fields(c *codec.Coder) { codec.Uints(c, (*[]domain.Period)(k)) }

// closePeriod does nothing for a period that is closed already.
func (s *Shard) closePeriod(period domain.Period) *domain.Problem {
	open, k := s.Ledger.OpenPeriod(), &s.Catalogue
	switch {
	case period < open:
		return nil
	case period > open:
		return domain.Refuse(domain.NotFound, "period %d has not begun: the open one is %d", period, open)
	case s.Ledger.LastSettled() < open-1:
		return domain.Refuse(domain.Busy, "period %d is not settled yet, since shard %d has not closed it: wait for that", open-1, slices.Index(s.closedBy, s.Ledger.LastSettled()))
	case len(k.Gaps) > 0 && len(k.PastGap) < s.Topology.Shards():
		// Otherwise: a payment is settled, lost, made again in a later period that is not marked, and settled twice.
		return domain.Refuse(domain.Busy, "the payments that a restore lost can still be made again, and belong in period %d: run tollgate close-gap, and wait for one window with every shard up", open)
	}
	s.notePeriodClosed(&commit.PeriodClosed{By: s.Self, Period: period})
	return nil
}

func (s *Shard) notePeriodClosed(m *commit.PeriodClosed) {
	s.closedBy[m.By] = m.Period
	if m.Period == s.Ledger.OpenPeriod() {
		s.noteOldCommits()
		s.Ledger.ClosePeriod(s.Now.Wall)
		s.decidedByClose = append(s.decidedByClose, len(s.Coordinator.Decided))
		s.closedBy[s.Self] = m.Period
		s.tellOthers(&commit.PeriodClosed{By: s.Self, Period: m.Period})
	}
	if slices.Min(s.closedBy) > s.Ledger.LastSettled() {
		s.Ledger.SettlePeriod()
	}
}

// periodOf returns the period of a decision that is being delivered.
func (s *Shard) periodOf(m *commit.Decision) domain.Period {
	return s.closedBy[s.Topology.ShardOfAccount(m.ID.Anchor)] + 1
}
