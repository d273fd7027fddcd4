package sim

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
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

// As above, but only one restored disk is heard, so it looks like a late one. A disk from the first restore then comes back.
func TestASecondRestoreThatIsHeardOnlyInPartKeepsItsPayments(t *testing.T) {
	t.Parallel()
	for _, thirdIsEmpty := range []bool{false, true} {
		w := emptyWorld(t, calm(1, 3))
		s, missed, b, c := &story{load: &load{world: w}, t: t}, w.servers[0], w.servers[1], w.servers[2]
		for _, server := range w.servers {
			restoreNow(server)
		}
		s.vouchBeside(missed, b)
		missed.kill()
		b.start()
		c.start()
		s.runFor(time.Second)
		s.obeys(b, (*replica.Replica).Vouch)
		s.obeys(c, (*replica.Replica).Vouch)
		s.within(5*time.Second, "it has a leader", func() bool { return s.leaderOf(0) != nil })
		for range 6 { // so that the first restore's terms are ahead
			leader := s.leaderOf(0)
			s.handTo(leader, except(only(b, c), leader)[0])
		}
		s.runFor(time.Second)
		c.powerOff()
		b.powerOff()
		old := c.disk.synced().image()

		s.runFor(time.Hour)
		restoreNow(b)
		restoreNow(c)
		w.oracle = newOracle(w)
		missed.start()
		b.start()
		if thirdIsEmpty {
			c.swapDisk(nil)
		} else {
			s.runFor(time.Second)
			s.obeys(b, (*replica.Replica).Vouch)
			s.runFor(3 * time.Second)
		}
		c.start()
		s = storyOf(t, newLoad(w))
		pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
		s.expect("committed", s.alice.await(pay))
		s.bringBack(c, old)
		s.runFor(10 * time.Second)
		s.expect("committed", s.alice.await(&call.Status{ID: pay.ID}))
	}
}
