package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestRepeatsCostNoDepositWhileTheLogHasStalled(t *testing.T) {
	r := newRig()
	r.Limits.Budget = domain.DefaultLimits().Budget
	for key := range uint64(600) {
		r.time += 50 * time.Millisecond
		for repeated := key % 30; repeated <= key; repeated += 30 {
			r.ask(shardtest.Transfer(honest, repeated, 2, 1, 1), time.Second)
		}
		r.Propose()
		r.Tend()
	}
	if overBudget := r.count(refusedAs(domain.Quota)); overBudget+r.marks > 0 {
		t.Errorf("%d were refused for their deposits, and %d were marked", overBudget, r.marks)
	}
	for len(r.inFlight) > 0 {
		r.Applied(r.shard.Apply(r.Oldest()))
	}
	next := r.ask(shardtest.Transfer(honest, 1000, 2, 1, 1), time.Second)
	r.passInSteps(100 * time.Millisecond)
	if !r.served(next) {
		t.Errorf("afterwards a payment got %v", r.answers[next])
	}
}

func TestReadsAreAnsweredHoweverLongTheLogStalls(t *testing.T) {
	r, paid := newRig(), shardtest.Transfer(honest, 1, 2, 1, 1)
	r.ask(paid, time.Second)
	r.passInSteps(10 * time.Millisecond)
	read := call.Call{Caller: honest, Request: &call.GetAccount{OnAccount: call.OnAccount{Account: 2}}}
	for range 2 * mostInFlight {
		tags := []uint64{r.ask(read, time.Second), r.ask(paid, time.Second)}
		r.time += tickEvery
		r.Propose()
		r.time += earlyAfter
		confirmed := r.EarlyAnswers()
		if confirmed == nil || r.answers[tags[0]] != nil || r.answers[tags[1]] != nil {
			t.Fatalf("after %v, no quorum was waited for: the answers are %v and %v", r.time, r.answers[tags[0]], r.answers[tags[1]])
		}
		confirmed()
		if !r.served(tags[0]) || !r.served(tags[1]) {
			t.Fatalf("after %v, a read got %v, and a repeat %v", r.time, r.answers[tags[0]], r.answers[tags[1]])
		}
	}
}
