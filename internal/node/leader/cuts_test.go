package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/presence"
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
		l := New(Config{Presence: new(presence.Table), Clock: stoppedClock{}, Network: rigNetwork{}, OtherClocks: noOtherClocks, Limits: domain.DefaultLimits(), Tally: new(Tally)}, s, 1)
		l.ReceiveFromLeader(2, news)
		if entry := l.Propose(); entry.Cut != 7 {
			t.Errorf("after a %T, the next entry has cut %d", news, entry.Cut)
		}
	}
}

// deafNetwork has an id clock that no packet's header raises.
type deafNetwork struct {
	rigNetwork
	time domain.IDTime
}

func (n *deafNetwork) IDTime() domain.IDTime        { return n.time }
func (n *deafNetwork) RaiseIDTime(to domain.IDTime) { n.time = max(n.time, to) }

func TestNewsFromAnotherShardBringsItsIDClock(t *testing.T) {
	const theirs = 1 << 45
	for _, news := range []peer.Message{&peer.Link{Clock: theirs, First: 1}, &peer.AccountFound{Clock: theirs}} {
		s := shard.Load(0, domain.NewTopology([]domain.ShardID{0, 1}), rows.Memory{})
		l := New(Config{Presence: new(presence.Table), Clock: stoppedClock{}, Network: new(deafNetwork), OtherClocks: noOtherClocks, Limits: domain.DefaultLimits(), Tally: new(Tally)}, s, 1)
		l.ReceiveFromLeader(2, news)
		if entry := l.Propose(); entry.IDClock < theirs {
			t.Errorf("after a %T, the next entry has the id clock %d", news, entry.IDClock)
		}
	}
}
