package shard

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// Losses is what a shard knows of data that it alone has lost. A restore, which takes all shards back together, clears it.
type Losses struct {
	// Term is that of the last leader, by which the next one's shows whether a loss was accepted in between.
	Term uint64
	// Forgotten lasts from a link's proof of a loss until the restore. The shard then answers no member, and uses no link.
	Forgotten bool
	// Recalls lasts from one of version 1's accepted losses until other shards have told this one their Settings. Till then it serves nobody.
	Recalls bool
}

func (k *Losses) Fields(c *codec.Coder) {
	codec.Uint(c, &k.Term)
	c.Bool(&k.Forgotten)
	c.Bool(&k.Recalls)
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

// Postable returns a link's messages up to the first with a credit that this shard cannot post, and that credit.
// Only a shard that has lost an account is sent one. Its leader must not log it, since every replica would stop there.
// Its own accounts are never removed and never change currency, so what is postable now will be when it is applied.
func (s *Shard) Postable(messages [][]byte) ([][]byte, *domain.Leg) {
	passed := 0
	lost := func(credit domain.Leg) bool { return s.Ledger.Lacks(credit) && s.Owns(credit.Account) }
	for bodies := range slices.Chunk(messages, commit.WarmAtOnce) {
		read := s.readMessages(bodies)
		s.Participant.WarmCredits(read)
		for _, m := range read {
			s.credited = commit.AppendUnprepared(s.credited[:0], m)
			if i := slices.IndexFunc(s.credited, lost); i >= 0 {
				return messages[:passed], new(s.credited[i])
			}
			passed++
		}
	}
	return messages, nil
}
