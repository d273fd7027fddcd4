package shard

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// In version 1 an operator could let one shard go on without data that it had lost. Nothing logs that any more.
// These rules only apply such a log again, and can go when version 1 is no longer the oldest.

// FollowsLoss reports whether a loss was accepted between the last leader and that of a term.
//
// Half a leap is enough, since the replica that leapt may have been some terms behind. A restore makes the terms leap too.
// It and the activation name the life that follows, whatever is lost between them. A rehearsal serves with no activation, from its first leader on.
func (s *Shard) FollowsLoss(term uint64) bool {
	k := &s.Catalogue
	served := !k.AwaitsActivation || k.Rehearsal && k.Term != 0
	return s.Version == version.First && served && term > k.Term+domain.TermLeap/2
}

// Recalls reports whether the leader of a term finds the shard without the Settings that it needed after an accepted loss.
func (s *Shard) Recalls(term uint64) bool {
	return s.Catalogue.Recalls || s.FollowsLoss(term) && s.Topology.Shards() > 1
}

// noteVouch lets a shard that has forgotten go on. It has a leader, so its replicas had nothing to accept.
func (s *Shard) noteVouch(r *call.Vouch) {
	if s.Version == version.First && r.AcceptLoss && s.Catalogue.Forgotten && slices.Contains(s.Topology.Replicas(s.Self), domain.ReplicaID(r.Server)) {
		s.acceptLoss()
	}
}

// acceptLoss begins a life, since the numbers of the lost postings, acts and segments will be given to others.
func (s *Shard) acceptLoss() {
	k, inherited := &s.Catalogue, s.Ledger.Recent().Count
	if k.Forgotten { // it has served since it lost them, and cannot tell from when
		inherited = 0
	}
	s.endLostLeases()
	k.Forgotten = false
	k.Recalls = s.Topology.Shards() > 1
	s.Ledger.NoteRestore() // the open period may have been settled, and paid, in the time that is lost
	s.repeatClosings()
	if name, ok := k.Lives.Current().AfterLoss(); ok && !k.Dormant() {
		k.Lives = append(k.Lives, domain.Life{Generation: name, After: inherited})
	}
}

// Settings are a page of what every shard keeps a copy of, which another shard told this one after an accepted loss.
type Settings struct {
	Budgets      []domain.Override
	Revoked      []domain.TerminalID
	Confinements []domain.Confinement
	Inviters     []domain.Inviters
	// Next is the terminal at which the next page begins, or zero if there is none.
	Next domain.TerminalID
}

func (p *Settings) Fields(c *codec.Coder) {
	codec.Slice(c, &p.Budgets)
	codec.Slice(c, &p.Revoked)
	codec.Slice(c, &p.Confinements)
	codec.Slice(c, &p.Inviters)
	p.Next.Fields(c)
}

// recall takes from another shard's page whatever is later than this one's.
func (s *Shard) recall(p *Settings) {
	for _, budget := range p.Budgets {
		if budget.Version > s.Budgets.Get(budget.Scope).Version {
			s.Budgets.Put(budget)
			s.dirty.Put(rows.Budgets.Key(uint64(budget.Scope)), &budget)
		}
	}
	for _, terminal := range p.Revoked {
		s.revoke(terminal)
	}
	for _, c := range p.Confinements {
		if c.Version > s.confinement(c.Terminal).Version {
			s.putConfinement(&c)
			s.dirty.Put(rows.Confinements.Key(uint64(c.Terminal)), &c)
		}
	}
	for _, inviters := range p.Inviters {
		if inviters.Version > s.inviters[inviters.Terminal].Version {
			s.inviters[inviters.Terminal] = inviters
			s.dirty.Put(rows.Inviters.Key(uint64(inviters.Terminal)), &inviters)
		}
	}
}
