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

// A vouch for a new disk is true, but the replica must not take it that nobody has begun without it.
func TestANewDiskIsNotVouchedForWhileTheOthersMayHaveGoneOn(t *testing.T) {
	t.Parallel()
	for _, heard := range []string{"nobody", "an empty disk", "a new disk, long ago"} {
		t.Run(heard, func(t *testing.T) {
			w := emptyWorld(t, calm(1, 3))
			s, early, late := &story{load: &load{world: w}, t: t}, w.servers[:2], w.servers[2]
			for _, server := range early {
				server.format()
				s.runFor(time.Second)
			}
			heal := func() {}
			if heard == "a new disk, long ago" {
				late.format()
				late.start()
				early[1].start()
				s.runFor(time.Second)
				heal = w.network.isolate(late)
			}
			for _, server := range early {
				server.start()
			}
			s.runFor(time.Second)
			for _, server := range early {
				s.obeys(server, (*replica.Replica).Vouch)
			}
			s.within(5*time.Second, "it has a leader", func() bool { return s.leaderOf(0) != nil })
			s.runFor(time.Second)

			for _, server := range early {
				server.powerOff()
			}
			heal()
			switch heard {
			case "nobody":
				late.format()
			case "an empty disk":
				restoreLate(late)
				early[1].swapDisk(nil)
				early[1].start()
			}
			late.start()
			s.runFor(3 * time.Second)
			if s.says(late, "tollgate vouch") {
				t.Error("it advises a vouch")
			}
			if s.obeys(late, (*replica.Replica).Vouch) {
				t.Error("it took the vouch")
			}
			for _, server := range early {
				server.start()
			}
			s.runFor(5 * time.Second)
			s.within(5*time.Second, "every replica takes part", s.allTakePart)
		})
	}
}
