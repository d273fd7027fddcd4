package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestAReplicaWithAnOlderFileCountsOnTheWitnessesOfItsLog(t *testing.T) {
	t.Parallel()
	s := sharedStory(t)
	leader, followers := s.cast(0)
	late, from, to := followers[0], s.witnessesOf(0)[0], s.server(spareMachine)
	to.duties[0] = &duty{seat: from.duties[0].seat, forgot: true}
	s.rearrange(func(l *domain.Layout) {
		l.WitnessMoves = append(l.WitnessMoves, domain.WitnessMove{From: from.id, To: to.id})
	})
	forEach(except(s.hosts, late.host), (*server).takeFile)
	knows := func() bool {
		n := late.node()
		return n != nil && slices.Equal(n.Raft.Witnesses, s.topology.Witnesses(0))
	}
	s.within(2*time.Second, "it counts on the new witness", knows)
	if logged := leader.node().Shard.Consented(); !logged.Follows(s.topology.Seats(0)) {
		t.Errorf("the log has %v", logged)
	}

	s.runFor(time.Second)
	heal := s.network.isolate(late.host)
	late.host.powerOff()
	late.host.start()
	s.within(2*time.Second, "its own disk tells it", knows)
	heal()
	late.host.takeFile()
	s.end()
}
