package shard_test

import (
	"math"
	"sort"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestTheHighestVersionThatAThiefCanNameHasASuccessor(t *testing.T) {
	for name, set := range map[string]func(replaces domain.Revision) call.Call{
		"a budget": func(replaces domain.Revision) call.Call {
			return call.Call{Caller: shardtest.Operator, Request: &call.SetBudget{For: domain.TotalScope, Replaces: replaces}}
		},
		"inviters": func(replaces domain.Revision) call.Call {
			return call.Call{Caller: domain.Terminal(1, 1), Request: &call.SetInviters{Replaces: replaces}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := shardtest.New(t, 1)
			c.Advance(60 * 365 * 24 * time.Hour)
			refusal := func(replaces domain.Revision) *domain.Problem {
				problem, _ := c.Call(set(replaces)).(*domain.Problem)
				return problem
			}
			reached := domain.Revision(sort.Search(math.MaxUint32, func(n int) bool { return refusal(domain.Revision(n)) != nil }))
			problem := refusal(reached)
			if problem.Reason != domain.Unavailable {
				t.Fatalf("the change after version %d is refused for good: %v", reached, problem)
			}
			c.Advance(problem.RetryAfter)
			if problem := refusal(reached); problem != nil {
				t.Error("after the wait that it was told of:", problem)
			}
		})
	}
}
