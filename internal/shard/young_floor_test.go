package shard_test

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

func TestANewShardTakesNoIDFromBeforeItsFirstWindow(t *testing.T) {
	limits, now := domain.DefaultLimits().Shard, domain.IDTime(1<<40)
	s := shard.Load(0, domain.NewTopology([]domain.ShardID{0}), rows.Memory{})
	s.Apply(&shard.Entry{Version: version.First, NewLeader: true, Limits: &limits, IDClock: now})
	for age, old := range map[time.Duration]bool{limits.Window: false, limits.Window + time.Second: true} {
		id := domain.PaymentID{Maker: domain.Terminal(1, 1), Anchor: 1, Time: now.Add(-age)}
		if got := s.Coordinator.InHistory(id); got != old {
			t.Errorf("an id that is %v old is below the floor: %v", age, got)
		}
	}
}
