package shard

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// Losses is what a shard knows of data that it alone has lost. A restore, which takes all shards back together, clears it.
type Losses struct {
	// Term is that of the last leader, by which the next one's shows whether a loss was accepted in between.
	Term uint64
	// Forgotten lasts from a link's proof of a loss until an operator accepts it. The shard then answers no member, and uses no link.
	Forgotten bool
	// Recalls lasts from an accepted loss until other shards have told this one their Settings. Till then it serves nobody.
	Recalls bool
}

func (k *Losses) Fields(c *codec.Coder) {
	codec.Uint(c, &k.Term)
	c.Bool(&k.Forgotten)
	c.Bool(&k.Recalls)
}

// FollowsLoss reports whether a loss was accepted between the last leader and that of a term.
//
// Half a leap is enough, since the replica that leapt may have been some terms behind. A restore makes the terms leap too.
// It and the activation name the life that follows, whatever is lost between them. A rehearsal serves with no activation, from its first leader on.
func (s *Shard) FollowsLoss(term uint64) bool {
	k := &s.Catalogue
	served := !k.AwaitsActivation || k.Rehearsal && k.Term != 0
	return served && term > k.Term+domain.TermLeap/2
}

func (s *Shard) noteLosses(e *Entry) {
	k := &s.Catalogue
	if s.FollowsLoss(e.Term) {
		s.acceptLoss()
	}
	k.Term = max(k.Term, e.Term)
	k.Forgotten = k.Forgotten || e.Forgotten && !k.Lives.Current().FollowsLoss()
	for i := range e.Recalled {
		s.recall(&e.Recalled[i])
	}
	k.Recalls = k.Recalls && !e.RecalledAll
	if e.RecalledAll || e.NewLeader { // a restore ends a recall too, and a new leader follows it
		s.Participant.UnblockUnleased()
	}
}

// Recalls reports whether the leader of a term must hear other shards' Settings before it serves.
func (s *Shard) Recalls(term uint64) bool {
	return s.Catalogue.Recalls || s.FollowsLoss(term) && s.Topology.Shards() > 1
}

// noteVouch lets a shard that has forgotten go on. It has a leader, so its replicas had nothing to accept.
func (s *Shard) noteVouch(r *call.Vouch) {
	if r.AcceptLoss && s.Catalogue.Forgotten && slices.Contains(s.Topology.Replicas(s.Self), r.Server) {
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

// Postable returns a link's messages up to the first with a credit that this shard cannot post, and that credit.
// Only a shard that has lost an account is sent one. Its leader must not log it, since every replica would stop there.
// Accounts are never removed and never change currency, so what is postable now will be when it is applied.
func (s *Shard) Postable(messages [][]byte) ([][]byte, *domain.Leg) {
	reader := codec.Reader(nil)
	for i, body := range messages {
		var m commit.Message
		reader.Reset(body)
		reader.Begin(new(version.Number))
		commit.Messages.Fields(reader, &m)
		decision, ok := m.(*commit.Decision)
		if !ok {
			continue
		}
		for j, credit := range decision.Credits {
			if s.Ledger.Lacks(credit) {
				return messages[:i], &decision.Credits[j]
			}
		}
	}
	return messages, nil
}
