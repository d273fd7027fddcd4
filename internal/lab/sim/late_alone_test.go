package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/node/replica"
)

// The two that went on without it are both away, so it cannot learn their life or their term.
func TestAReplicaThatIsRestoredLateAndVouchedForAloneJoinsTheOthers(t *testing.T) {
	t.Parallel()
	w := emptyWorld(t, calm(1, 3))
	s, early, late := &story{load: &load{world: w}, t: t}, w.servers[:2], w.servers[2]
	for _, server := range early {
		server.format()
		server.start()
	}
	s.runFor(time.Second)
	for _, server := range early {
		s.obeys(server, (*replica.Replica).Vouch)
	}
	s.within(5*time.Second, "it has a leader", func() bool { return s.leaderOf(0) != nil })
	s.runFor(time.Second)

	for _, server := range early {
		server.kill()
	}
	restoreLate(late)
	late.start()
	s.runFor(3 * time.Second)
	s.obeys(late, (*replica.Replica).Vouch) // which may refuse
	for _, server := range early {
		server.start()
	}
	s.runFor(5 * time.Second)
	s.within(5*time.Second, "every replica takes part", s.allTakePart)
	if k := s.leaderOf(0).node().Shard.Catalogue; len(k.Lives) > 0 {
		t.Errorf("the term is %d, and the lives are %v", k.Term, k.Lives)
	}
}
