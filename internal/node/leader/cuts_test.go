package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

type stoppedClock struct{}

func (stoppedClock) Now() time.Duration    { return 0 }
func (stoppedClock) Wall() domain.WallTime { return 0 }

// Whatever a leader learns from another shard may be from after that shard's cut.
func TestNewsFromAnotherShardBringsItsCut(t *testing.T) {
	for _, news := range []peer.Message{&peer.Link{Cut: 7, First: 1}, &peer.AccountFound{Cut: 7}} {
		s := shard.Load(0, domain.NewTopology([]domain.ShardID{0, 1}), rows.Memory{})
		l := New(Config{Clock: stoppedClock{}, Network: rigNetwork{}, OtherClocks: noOtherClocks, Limits: domain.DefaultLimits(), Tally: new(Tally)}, s, 1)
		l.Receive(2, news)
		if entry := l.Propose(); entry.Cut != 7 {
			t.Errorf("after a %T, the next entry has cut %d", news, entry.Cut)
		}
	}
}
