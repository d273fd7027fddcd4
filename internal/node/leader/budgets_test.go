package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func (r *rig) setBudget(scope domain.BudgetScope, budget domain.Budget) {
	r.answerTo(call.Call{Caller: shardtest.Operator, Request: &call.SetBudget{For: scope, Budget: budget, Replaces: r.shard.Budgets.Get(scope).Version}})
}

func (r *rig) answerTo(c call.Call) call.Answer {
	c.Request.Check(c.Caller)
	tag := r.ask(c, 0)
	r.passInSteps(time.Second)
	return r.answers[tag]
}

func TestARaisedBudgetIsFeltAtOnce(t *testing.T) {
	for name, test := range map[string]struct {
		scope   domain.BudgetScope
		budget  domain.Budget
		request call.Request
		refusal domain.Code
	}{
		"a member's work":    {1, domain.Budget{OtherWork: 1}, &call.Inspect{OnResource: call.OnResource{Resource: domain.Resource{Account: 1}}}, domain.Overloaded},
		"a terminal's bytes": {domain.DefaultScope, domain.Budget{TerminalKeptBytes: 1}, &call.SetInviters{}, domain.Quota},
		"the total of bytes": {domain.TotalScope, domain.Budget{KeptBytes: 1}, &call.SetInviters{}, domain.Quota},
	} {
		r, c := newRig(), call.Call{Caller: hostile, Request: test.request}
		r.setBudget(test.scope, test.budget)
		r.answerTo(c)
		if answer := r.answerTo(c); !refusedAs(test.refusal)(answer) {
			t.Errorf("%s: beyond the budget, got %v", name, answer)
		}
		r.setBudget(test.scope, domain.Budget{})
		if problem, refused := r.answerTo(c).(*domain.Problem); refused {
			t.Errorf("%s: with the budget cleared, got %v", name, problem)
		}
	}
}

func TestAProposerIsChargedForItsInvitationsItsVotesAndItsAborts(t *testing.T) {
	r := newRig()
	declined := shardtest.Transfer(hostile, 1, 1, 2, 1)
	pay := declined.Request.(*call.Pay)
	pay.Terms.Voters = []domain.TerminalID{honest}
	r.answerTo(declined)
	r.answerTo(call.Call{Caller: honest, Request: &call.Vote{ID: pay.ID, Digest: pay.Terms.Digest(pay.ID)}})
	r.answerTo(shardtest.Transfer(honest, 2, 2, 1, 1))
	r.answerTo(call.Call{Caller: hostile, Request: &call.Cancel{ID: domain.PaymentID{Time: shardtest.IDTime, Maker: hostile, Anchor: 1}}})

	var spammer, victim admission.Rate
	spammer.Who, victim.Who = hostile, honest
	seconds := r.time.Seconds()
	spammer.PerSecond[admission.WorkServed] = 3 / seconds
	spammer.PerSecond[admission.Invitations] = 1 / seconds
	spammer.PerSecond[admission.KeptBytes] = float64(paymentBytes(&pay.Terms)+rowBytes) / seconds
	victim.PerSecond[admission.WorkServed] = 1 / seconds
	if _, got := admission.Costliest(r.Rates(), 10); len(got) != 2 || got[0] != spammer || got[1] != victim {
		t.Errorf("got %v, want %v and %v", got, spammer, victim)
	}
}
