package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// abandon sends an attempt that is held back until deliverHeld.
func (s *story) abandon(t *terminal, request call.Request) {
	s.holding.held = append(s.holding.held, func() { t.send(s.leaderOf(request.Shard(s.topology)), request, ignore) })
}

func (s *story) restartAll() {
	for _, server := range s.servers {
		server.kill()
		server.start()
	}
	s.within(10*time.Second, "every replica takes part", s.allTakePart)
	s.runFor(2 * time.Second)
}

func TestATerminalChoosesWhoInvitesIt(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	heard := map[domain.TerminalID]bool{}
	s.bob.invited = func(i *domain.Invitation) { heard[i.ID.Maker] = true }
	accept := func(shard domain.ShardID, replaces domain.Revision, from *terminal) call.Request {
		return &call.SetInviters{OnShard: call.OnShard{To: shard}, Members: []domain.MemberID{from.id.Member()}, Replaces: replaces}
	}
	invite := func(t *terminal, shard int) call.Answer {
		pay := s.transfer(t, s.account(shard, 1), s.account(shard, 2))
		needing(pay, s.bob)
		pay.Terms.VoteTimeout = time.Second
		return s.once(t, s.leaderOf(domain.ShardID(shard)), pay)
	}

	// Bob's first choice reaches one shard. His second reaches both, and then the rest of the first arrives.
	s.expect("done", s.bob.await(accept(0, 0, s.alice)))
	s.abandon(s.bob, accept(1, 0, s.alice))
	s.expect("done", s.bob.await(accept(0, 1, s.carol)))
	s.expect("done", s.bob.await(accept(1, 1, s.carol)))
	s.restartAll()
	s.deliverHeld(0)

	s.bob.listen(s.servers[0])
	for shard := range s.shards {
		s.expect("refused", invite(s.alice, shard))
		s.expect("pending", invite(s.carol, shard))
	}
	s.runFor(time.Second)
	if heard[s.alice.id] || !heard[s.carol.id] {
		t.Errorf("bob was invited by %v, and chose only %v", heard, s.carol.id)
	}
	s.end()
}

func TestABudgetOutlastsRestartsAndLateCalls(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	limit := func(shard domain.ShardID, replaces domain.Revision, payments int) call.Request {
		return &call.SetBudget{OnShard: call.OnShard{To: shard}, For: domain.BudgetScope(s.alice.id.Member()), Budget: domain.Budget{Payments: payments}, Replaces: replaces}
	}
	committedOfTen := func(t *terminal) (committed int) {
		for range 10 {
			t.send(s.leaderOf(1), s.transfer(t, s.account(1, 1), s.account(1, 2)), func(answer call.Answer) {
				if p, ok := answer.(*domain.Payment); ok && p.State == domain.Committed {
					committed++
				}
			})
		}
		s.runFor(answerWithin)
		return committed
	}

	s.expect("done", s.operator.await(limit(0, 0, 1000)))
	s.abandon(s.operator, limit(1, 0, 1000))
	s.expect("done", s.operator.await(limit(0, 1, 1)))
	s.expect("done", s.operator.await(limit(1, 1, 1)))
	s.restartAll()
	s.deliverHeld(0)
	if limited, other := committedOfTen(s.alice), committedOfTen(s.bob); limited != 1 || other != 10 {
		t.Errorf("of ten at once, %d committed at one a second, and %d of another member's", limited, other)
	}

	s.expect("done", s.operator.await(limit(1, 2, 0)))
	if cleared := committedOfTen(s.alice); cleared != 10 {
		t.Errorf("%d of ten committed once the budget was cleared", cleared)
	}
	s.end()
}

func TestAnElectionRenewsNoBudget(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	abortedOf := func(tries int) (aborted int) {
		for range tries {
			pay := s.transfer(s.alice, s.account(0, 1), s.account(0, 2))
			pay.Terms.Legs[0].Amount, pay.Terms.Legs[1].Amount = -1e15, 1e15
			pay.Terms.Memo = string(make([]byte, domain.MaxMemo))
			if p, ok := s.once(s.alice, s.leaderOf(0), pay).(*domain.Payment); ok && p.State == domain.Aborted {
				aborted++
			}
		}
		return aborted
	}
	budget := domain.Budget{TerminalKeptBytes: 300, GatewayKeptBytes: 300}
	s.expect("done", s.operator.await(&call.SetBudget{For: domain.BudgetScope(s.alice.id.Member()), Budget: budget}))
	saved := abortedOf(40)
	first, followers := s.cast(0)
	s.handTo(first, followers[0])
	if again := abortedOf(40); saved < 20 || saved > 35 || again > 5 {
		t.Errorf("%d payments aborted under the first leader, and %d more under the next", saved, again)
	}
}
