package wire

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestAShardThatIsListedAndUnbornIsUnavailable(t *testing.T) {
	topology := domain.NewTopology([]domain.ShardID{0, 1}).At(domain.NewTopology([]domain.ShardID{0}).Sharding())
	for shard, want := range map[uint32]domain.Code{1: domain.Unavailable, 2: domain.Malformed} {
		if _, problem := shardIn(topology, shard); problem == nil || problem.Reason != want {
			t.Errorf("shard %d: got %v, want %v", shard, problem, want)
		}
	}
}
