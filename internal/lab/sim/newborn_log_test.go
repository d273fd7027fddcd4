package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestAChildWhoseLeaderDiesAtItsBirthLeavesNoHoleInItsShippedLog(t *testing.T) {
	t.Parallel()
	shape := calm(2, 3)
	shape.ships = true
	shape.keepEntries = 8
	shape.founding = domain.Layout{Machines: []domain.MachineID{1, 2, 3}, Founded: 1, Unborn: 1}
	for id := range 6 {
		shape.founding.Replicas = append(shape.founding.Replicas, domain.Place{Shard: domain.ShardID(id / 3), Machine: domain.MachineID(id%3 + 1)})
	}
	l := emptyWorld(t, shape).begin()
	l.sendFile(l.hosts...)
	s := storyOf(t, l)
	s.repeat(20*time.Millisecond, func() {
		s.alice.send(pick(s.world, s.hosts...), s.transfer(s.alice, s.account(0, 1), s.account(0, 2)), ignore)
	})
	s.repeat(200*time.Millisecond, func() { s.operator.send(s.hosts[0], &call.Split{Child: 1}, ignore) })
	s.within(20*time.Second, "the child is born", func() bool { return s.leaderOf(1) != nil && !s.leaderOf(1).node().Unborn() })
	leader := s.leaderOf(1)
	leader.powerOff()
	s.place(backupPlace).down = true
	s.awaitSuccessor(3*time.Second, leader)
	s.runFor(2 * time.Second)
	s.place(backupPlace).down = false
	s.awaitBackups()
	if held := s.backupsOf(1); held.endOfRun(held.bases[0]) != held.endOfRun(held.newest()) {
		t.Errorf("the logs that follow the child's first base end at %+v", held.endOfRun(held.bases[0]))
	}
}
