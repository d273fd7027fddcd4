package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestOnlyPaymentsWithManyLargeInvitationsAreHeldToTheRateOfOtherWork(t *testing.T) {
	const proposed, rate = 500, 1000
	for _, c := range []struct {
		voters, fences int
		held           bool
	}{{8, 0, false}, {3, 2, false}, {8, 2, true}} {
		var voters []domain.TerminalID
		for n := range uint32(c.voters) {
			voters = append(voters, domain.Terminal(1, 2+n))
		}
		r := newRig()
		r.Limits.Budget.OtherWork = rate
		r.Receive(1, &peer.Presence{Term: 1, Arrived: voters})
		for n := range uint64(proposed) {
			proposal := shardtest.Transfer(hostile, n, 1, 2, 1, voters...)
			terms := &proposal.Request.(*call.Pay).Terms
			for i := range c.fences {
				terms.Fences = append(terms.Fences, domain.Fence{Resource: domain.Resource{Account: domain.AccountID(1 + i)}, Token: domain.Token(1 + n), Holder: hostile})
			}
			r.ask(proposal, time.Second)
		}
		r.passInSteps(time.Second)
		if c.held && r.logged*c.voters > rate || !c.held && r.logged != proposed {
			t.Errorf("in a second, %d of %d payments with %d voters and %d fences were logged", r.logged, proposed, c.voters, c.fences)
		}
	}
}

// Each change writes a page of accounts, which is kept in memory until the next checkpoint.
func TestAMemberChangesDelegatesOnlyHundredsOfTimesASecond(t *testing.T) {
	r := newRig()
	for n := range domain.Revision(5000) {
		change := &call.SetDelegates{OnAccount: call.OnAccount{Account: 1}, Delegates: []domain.MemberID{2}, Replaces: n}
		r.ask(call.Call{Caller: hostile, Request: change}, time.Second)
	}
	r.passInSteps(time.Second)
	if r.logged == 0 || r.logged > 1000 {
		t.Errorf("%d changes were logged in a second", r.logged)
	}
}
