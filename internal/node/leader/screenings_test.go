package leader

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestAnAnswerThatWaitedForAScreeningHasEveryCredit(t *testing.T) {
	r := newClosingScene()
	owner := domain.Terminal(1, 1)
	screening := r.call(call.Call{Caller: owner, Request: &call.SetScreening{OnAccount: r.on, Screened: true}})
	lowering := r.operate(&call.SetControls{OnAccount: r.on, Controls: domain.Controls{Floor: -1000}})
	r.call(shardtest.Transfer(owner, 1, r.accounts[1], r.accounts[0], 5))

	r.clear()
	for name, answer := range map[string]call.Answer{"screening": r.answers[screening], "later change": r.answers[lowering]} {
		if shown := answer.(*domain.Account); !shown.Screened || shown.Balance != domain.SumOf(1005) {
			t.Errorf("the account is screened with 1005, and the %s shows %+v", name, shown)
		}
	}
}
