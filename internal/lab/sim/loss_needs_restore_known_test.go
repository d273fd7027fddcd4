//go:build knownissue

// Known issue: accepted-loss-needs-a-restore

package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestAPaymentDecidedBeforeItsLinkStopsEnds(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	s.putBack(1)
	pay := s.transfer(s.alice, s.account(0, 1), s.account(1, 1))
	s.alice.send(s.leaderOf(0), pay, ignore)
	s.runFor(100 * time.Millisecond)
	s.acceptLossAt(1)
	s.runFor(time.Minute)
	answer := s.once(s.alice, s.servers[0], &call.Status{ID: pay.ID})
	if p, ok := answer.(*domain.Payment); !ok || p.State != domain.Committed && p.State != domain.Aborted {
		t.Errorf("its coordinator has it as %v, and its payer is told %s", s.leaderOf(0).node().Shard.Coordinator.Find(pay.ID).State, describe(answer))
	}
}

func TestAPeriodIsSettledThoughAnAcceptedLossForgotItsClose(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	request := &call.ClosePeriod{Period: 1}
	s.losing(1, func() { s.expect("done", s.once(s.operator, s.servers[0], request)) })
	s.acceptLossAt(1)
	s.runFor(5 * time.Second)
	s.once(s.operator, s.servers[0], &call.ClosePeriod{OnShard: call.OnShard{To: 1}, Period: 1})
	s.runFor(time.Minute)
	if s.leaderOf(1).node().Shard.Ledger.LastSettled() != 1 {
		t.Errorf("the period is not settled; the link is stopped: %v", s.says(s.leaderOf(0), stopped))
	}
}

func TestAnEmptyAccountClosesThoughAnAcceptedLossStoppedALink(t *testing.T) {
	t.Parallel()
	s := newClosingStory(t)
	s.putBack(0)
	s.acceptLossAt(0)
	s.runFor(5 * time.Second)
	s.empty()
	s.runFor(time.Minute)
	if !s.state().Closed {
		t.Errorf("it is not closed: %+v", s.state())
	}
}
