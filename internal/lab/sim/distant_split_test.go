package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
)

func TestABusyShardSplitsThoughItsServersAreFarApart(t *testing.T) {
	shorttest.Skip(t)
	for _, trip := range []time.Duration{100 * time.Millisecond, 130 * time.Millisecond, 160 * time.Millisecond, 190 * time.Millisecond} {
		t.Run(fmt.Sprint(trip), func(t *testing.T) {
			t.Parallel()
			s := distantStory(t, trip)
			s.repeat(200*time.Millisecond, func() { s.operator.send(s.hosts[0], &call.Split{Child: 1}, ignore) })
			s.within(40*time.Second, "the child is born", func() bool { return s.leaderOf(1) != nil && !s.leaderOf(1).node().Unborn() })
		})
	}
}

// distantStory has one busy shard with witnesses, and an unborn one, on servers that are a round trip apart.
func distantStory(t *testing.T, trip time.Duration) *story {
	shape := calm(2, 3)
	shape.founding = domain.Layout{Machines: []domain.MachineID{1, 2, 3, 4, 5, 6}, Witnesses: [][]domain.MachineID{{4, 5, 6}, {1, 2, 3}}, Founded: 1, Unborn: 1}
	for id := range 6 {
		shape.founding.Replicas = append(shape.founding.Replicas, domain.Place{Shard: domain.ShardID(id / 3), Machine: domain.MachineID(id + 1)})
	}
	l := emptyWorld(t, shape).begin()
	l.sendFile(l.hosts...)
	s := storyOf(t, l)
	for _, a := range s.hosts {
		for _, b := range s.hosts {
			if a != b {
				s.network.path(a, b).delay = trip / 2
			}
		}
	}
	s.repeat(20*time.Millisecond, func() {
		s.alice.send(pick(s.world, s.hosts...), s.transfer(s.alice, s.account(0, 1), s.account(0, 2)), ignore)
	})
	return s
}
