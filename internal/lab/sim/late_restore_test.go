package sim

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

// restoreLate leaves a server off. A restore gives it a term from the clock, and an hour of that is more than a leap.
func restoreLate(late *server) {
	late.powerOff()
	late.swapDisk(nil)
	options := late.storeOptions(late.disk, slog.New(slog.DiscardHandler))
	options.FirstTerm = replica.TermAt(options.FormatTime.Add(time.Hour))
	must(store.Format(options, nil))
}

func TestAReplicaThatIsRestoredLateIsNoAcceptedLoss(t *testing.T) {
	t.Parallel()
	for _, anotherRejoins := range []bool{false, true} {
		s := beginLife(t, emptyWorld(t, calm(1, 3)), 0, true)
		leader, followers := s.cast(0)
		s.expect("committed", s.clear(leader))
		s.runFor(time.Second)
		before := leader.node().Shard.Catalogue

		late := followers[0]
		restoreLate(late)
		if anotherRejoins {
			followers[1].powerOff()
			followers[1].start()
		}
		late.start()
		s.runFor(5 * time.Second)
		s.within(5*time.Second, "every replica takes part", s.allTakePart)
		s.expect("committed", s.clear(leader))
		if after := s.leaderOf(0).node().Shard.Catalogue; len(after.Lives) != len(before.Lives) || after.Term > before.Term+domain.TermLeap/2 {
			t.Errorf("the term went from %d to %d, and the lives from %v to %v", before.Term, after.Term, before.Lives, after.Lives)
		}
	}
}

// It has never taken part, and one of the two that went on without it is down.
func TestAReplicaThatIsRestoredLateAndVouchedForIsNoAcceptedLoss(t *testing.T) {
	t.Parallel()
	w := emptyWorld(t, calm(1, 3))
	s, late := &story{load: &load{world: w}, t: t}, w.servers[2]
	for _, server := range w.servers[:2] {
		server.format()
		server.start()
	}
	s.runFor(time.Second)
	for _, server := range w.servers[:2] {
		s.obeys(server, (*replica.Replica).Vouch)
	}
	s.within(5*time.Second, "it has a leader", func() bool { return s.leaderOf(0) != nil })
	s.runFor(time.Second)

	w.servers[0].kill()
	restoreLate(late)
	late.start()
	s.runFor(3 * time.Second)
	if !s.obeys(late, (*replica.Replica).Vouch) {
		t.Fatalf("it cannot be vouched for: %+v", late.status())
	}
	s.runFor(5 * time.Second)
	s.within(5*time.Second, "it has a leader", func() bool { return s.leaderOf(0) != nil })
	if k := s.leaderOf(0).node().Shard.Catalogue; len(k.Lives) > 0 {
		t.Errorf("the term is %d, and the lives are %v", k.Term, k.Lives)
	}
}
