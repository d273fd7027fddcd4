package sim

import (
	"testing"
	"time"
)

func TestABackupShowsDisksToBeOldThoughNoShippedLogDoes(t *testing.T) {
	t.Parallel()
	s := newShippingStory(t, 1)
	s.runFor(300 * time.Millisecond)
	held := s.backupsOf(0)
	shipped := len(held.logs)
	s.forgetShipped()
	later := held.newest()
	later.At = held.logs[len(held.logs)-1].To
	held.bases = append(held.bases, later)
	held.logs = held.logs[:shipped]
	s.startShard(0)
	s.within(10*time.Second, "the shard knows", s.knowsThatItWentBack)
}
