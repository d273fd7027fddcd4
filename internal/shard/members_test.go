package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestAMemberIsNoVoterUntilTheUpgradeIsFinished(t *testing.T) {
	c := shardtest.NewAt(t, 1, version.First)
	c.Open(1, shardtest.Euros(1, 100))
	c.Open(2, shardtest.Euros(2, 0))
	answer := c.Call(shardtest.Transfer(domain.Terminal(1, 1), 1, 1, 2, 1, domain.MemberID(2).Party()))
	if problem, refused := answer.(*domain.Problem); !refused || problem.Reason != domain.NotPermitted || c.Shard(0).Coordinator.Open() > 0 {
		t.Errorf("got %+v", answer)
	}
}
