package sim

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

// vouchBeside has a new replica hear some others, which then stop, and vouches for it.
func (s *story) vouchBeside(server *server, witnesses ...*server) {
	s.t.Helper()
	server.start()
	for _, witness := range witnesses {
		witness.start()
	}
	s.runFor(time.Second)
	for _, witness := range witnesses {
		witness.kill()
	}
	if !s.obeys(server, (*replica.Replica).Vouch) {
		s.t.Fatalf("the vouch was refused: %+v", server.status())
	}
}

// vouchedApart returns a shard whose servers are stopped. Its first two replicas have begun a life each, and the third has joined neither.
func vouchedApart(t *testing.T) *story {
	w := emptyWorld(t, calm(1, 3))
	s, third := &story{load: &load{world: w}, t: t}, w.servers[2]
	for _, server := range only(third, w.servers[0], w.servers[1]) { // so that each names its life after its own format
		server.format()
		s.runFor(time.Minute)
	}
	for _, server := range w.servers[:2] {
		s.vouchBeside(server, third)
		server.kill()
	}
	return s
}

func TestReplicasThatAreVouchedForApartAndRebootShareALife(t *testing.T) {
	t.Parallel()
	for _, rebooted := range [][]int{{0, 1}, {0}, {1}} {
		s := vouchedApart(t)
		for _, i := range rebooted {
			s.servers[i].powerOff()
		}
		for _, server := range s.servers {
			server.start()
		}
		storyOf(t, newLoad(s.world)).end()
	}
}

// restoreNow leaves a server off, with a term from the clock.
func restoreNow(server *server) {
	server.powerOff()
	server.swapDisk(nil)
	options := server.storeOptions(server.disk, slog.New(slog.DiscardHandler))
	options.FirstTerm = replica.TermAt(options.FormatTime)
	must(store.Format(options, nil))
}

// restoredAnHourApart returns a shard that is off, and whose last replica was restored an hour after the others.
func restoredAnHourApart(t *testing.T, replicas int) (_ *story, late *server) {
	w := emptyWorld(t, calm(1, replicas))
	late = w.servers[replicas-1]
	for _, server := range except(w.servers, late) {
		restoreNow(server)
	}
	w.runFor(time.Hour)
	restoreNow(late)
	return &story{load: &load{world: w}, t: t}, late
}

// expectNoLossWhenItReturns starts a replica beside a shard that has a leader.
func (s *story) expectNoLossWhenItReturns(late *server) {
	s.t.Helper()
	s.within(5*time.Second, "it has a leader", func() bool { return s.leaderOf(0) != nil })
	s.runFor(time.Second)
	before := s.leaderOf(0).node().Shard.Catalogue
	late.start()
	s.runFor(5 * time.Second)
	s.within(5*time.Second, "it has a leader", func() bool { return s.leaderOf(0) != nil })
	if after := s.leaderOf(0).node().Shard.Catalogue; len(after.Lives) != len(before.Lives) {
		s.t.Errorf("the term went from %d to %d, and the lives from %v to %v", before.Term, after.Term, before.Lives, after.Lives)
	}
}

// The life is named after the late replica, which is away while the others first serve.
func TestAReplicaThatTakesALateOnesLifeTakesItsTerm(t *testing.T) {
	t.Parallel()
	s, late := restoredAnHourApart(t, 3)
	a, b := s.servers[0], s.servers[1]
	s.vouchBeside(late, b)
	late.kill()
	s.vouchBeside(a, late)
	b.start()
	s.runFor(time.Second)
	s.obeys(b, (*replica.Replica).Vouch)
	s.expectNoLossWhenItReturns(late)
}

// The late replica is vouched for after the others' life has begun, and before its first entry.
func TestALateReplicaThatHearsOnlyDisksWithNoEntriesIsNoAcceptedLoss(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		s, late := restoredAnHourApart(t, replicas)
		majority := s.servers[:replicas/2+1]
		s.vouchBeside(majority[0], majority[1:]...)
		s.vouchBeside(late, majority[:replicas/2]...)
		late.kill()
		for _, server := range majority {
			server.start()
		}
		s.runFor(time.Second)
		for _, server := range majority[1:] {
			s.obeys(server, (*replica.Replica).Vouch)
		}
		s.expectNoLossWhenItReturns(late)
	}
}

// Each begins a life. The early one hears the late one, which cannot hear it, and then serves without it.
func TestAReplicaThatMovesToALateOnesLifeTakesItsTerm(t *testing.T) {
	t.Parallel()
	s, late := restoredAnHourApart(t, 3)
	a, b := s.servers[0], s.servers[1]
	s.vouchBeside(a, b)
	a.kill()
	s.vouchBeside(late, b)
	s.network.path(a, late).delay = time.Minute
	a.start()
	s.runFor(3 * time.Second)
	late.kill()
	s.network.path(a, late).delay = 0
	s.runFor(time.Minute)
	b.start()
	s.runFor(time.Second)
	s.obeys(b, (*replica.Replica).Vouch)
	s.expectNoLossWhenItReturns(late)
}

// The disk that the second restore misses has a life and no entries. The others are not late, since they are the most:
// only a leap keeps their earlier disks from winning, if those come back.
func TestASecondRestoreThatMissesADiskWithNoEntriesStillMakesTheTermsLeap(t *testing.T) {
	t.Parallel()
	w := emptyWorld(t, calm(1, 3))
	s, missed := &story{load: &load{world: w}, t: t}, w.servers[0]
	for _, server := range w.servers {
		restoreNow(server)
	}
	s.vouchBeside(missed, w.servers[1])
	before := missed.status().Term
	missed.kill()
	s.runFor(time.Hour)
	for _, server := range except(w.servers, missed) {
		restoreNow(server)
	}
	for _, server := range w.servers {
		server.start()
	}
	s.within(5*time.Second, "every replica takes part", s.allTakePart)
	if after := missed.status().Term; after < before+domain.TermLeap {
		t.Errorf("the term went from %d to %d", before, after)
	}
}
