package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestAVoterThatHasLostItsQueueIsBehindNoLonger(t *testing.T) {
	for seed := range uint64(3) {
		m := newMarket(seed)
		m.voteTimeout = time.Minute
		m.work = 10 * time.Millisecond
		if storm := m.run(6*time.Second, 800); len(storm.refused) == 0 {
			t.Fatalf("it never fell behind: %+v", storm)
		}
		m.votes = nil
		m.busyUntil = m.time
		m.think = func(*domain.Invitation) time.Duration { return time.Duration(seed) * 1200 * time.Millisecond }
		m.run(5*time.Second, 50)
		wantNoRefusal(t, m.run(20*time.Second, 50))
	}
}

func TestAnotherGatewayIsAskedIfOnesVoteIsRefused(t *testing.T) {
	for _, logged := range []bool{true, false} {
		b := newBank()
		pay := b.propose()
		first := b.asked[0]
		b.ask(call.Call{Caller: first, Gateway: true, Request: &call.SetInviters{Members: []domain.MemberID{7}}}, time.Second)
		if !logged {
			b.pass(time.Millisecond)
		}
		b.vote(first, pay)
		if !slices.Equal(b.asked, []domain.TerminalID{first, sibling(first)}) {
			t.Errorf("logged is %v: the vote got %v, and %v were asked", logged, b.answers[b.tags], b.asked)
		}
	}
}
