package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/link"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestAPeriodIsSaidToBeClosedOnlyWhenEveryShardHasClosedIt(t *testing.T) {
	r, topology := newRig(), domain.NewTopology([]domain.ShardID{0, 1})
	here, there := shard.Load(0, topology, rows.Memory{}), shard.Load(1, topology, rows.Memory{})
	r.Leader = New(r.Config, here, 1)
	closing := call.Call{Caller: shardtest.Operator, Request: &call.ClosePeriod{Period: 1}}

	first := r.ask(closing, time.Second)
	r.passInSteps(1100 * time.Millisecond)
	if problem, ok := r.answers[first].(*domain.Problem); !ok || !problem.Unknown {
		t.Fatalf("shard 1 has not heard, and the answer is %+v", r.answers[first])
	}

	repeat := r.ask(closing, time.Second)
	r.passInSteps(10 * time.Millisecond)
	there.Apply(&shard.Entry{Version: here.Version, Batches: []link.Batch{{First: 1, Messages: here.Ends.Unacknowledged(1, 1, 1)}}})
	r.ReceiveFromLeader(2, &peer.Link{Applied: 1, AppliedSum: there.Ends.AppliedSum(0), First: 1, Messages: there.Ends.Unacknowledged(0, 1, 1)})
	r.passInSteps(10 * time.Millisecond)
	if !r.served(repeat) {
		t.Errorf("shard 1 has closed it, and the answer is %+v", r.answers[repeat])
	}
}
