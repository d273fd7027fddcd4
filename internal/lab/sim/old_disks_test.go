package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
)

// A and B commit while W is down, and then go back, with a reboot, to copies from before W last took part.
// W has heard from B only through A. In whatever order they start, the shard must refuse.
func TestAWitnessShowsUpTwoOldDisks(t *testing.T) {
	t.Parallel()
	for _, order := range []string{"wab", "wba", "awb", "abw", "bwa", "baw"} {
		for _, empty := range []string{"neither", "a", "b"} {
			t.Run(fmt.Sprint(order, ", ", empty, " empty"), func(t *testing.T) {
				s := newStory(t, calm(1, 3))
				a, followers := s.cast(0)
				b, w := followers[0], followers[1]
				named := map[string]*server{"a": a, "b": b, "w": w}
				old := map[*server]image{a: a.disk.image(), b: b.disk.image()}
				delete(old, named[empty])
				for range 3 {
					s.expect("committed", s.clear(a))
				}
				w.kill()
				s.expect("committed", s.clear(a))
				for _, server := range []*server{a, b} {
					server.powerOff()
					server.swapDisk(old[server])
				}
				for _, name := range order {
					named[string(name)].start()
					s.runFor(time.Second)
				}
				s.staysLeaderless(0)
				if !s.says(w, "confirmed payments may be missing") {
					t.Errorf("W is %+v", w.status())
				}
			})
		}
	}
}

// A and B commit while C is cut off, and soon lose their power. One comes back as it was just before the payment.
// It has rejoined, and not caught up, when the other loses its disk.
func TestAQuietReplicaKeepsTheProofOfAnOldDisk(t *testing.T) {
	t.Parallel()
	for _, leaderIsOld := range []bool{false, true} {
		s := newStory(t, calm(1, 3))
		a, followers := s.cast(0)
		old, holder, c := followers[0], a, followers[1]
		if leaderIsOld {
			old, holder = holder, old
		}
		s.runFor(2 * time.Second)
		files := old.disk.image()
		heal := s.network.isolate(c)
		pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
		s.expect("committed", s.once(s.alice, a, pay))
		s.runFor(400 * time.Millisecond)
		holder.powerOff()
		s.restartOn(old, files)
		holder.start()
		s.runFor(time.Second)
		s.obeys(holder, (*replica.Replica).Vouch)
		s.runFor(time.Second)
		holder.powerOff()
		s.runFor(time.Second)
		heal()
		s.within(time.Second, "the old one has rejoined", func() bool { return !rejoins(old)() })
		s.restartOn(holder, nil)
		s.runFor(5 * time.Second)
		if s.leaderOf(0) != nil {
			s.expect("committed", s.alice.await(&call.Status{ID: pay.ID}))
		}
	}
}

func TestTrueDisksAreFollowedThoughTheOldCopiesHadMoreElections(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	replicas, current := s.replicasOf(0), map[*server]image{}
	s.losing(0, func() {
		s.expect("committed", s.once(s.alice, s.servers[0], s.transfer(s.alice, s.account(0, 1), s.account(1, 1))))
		s.runFor(time.Second)
		for _, server := range replicas {
			current[server] = server.disk.image()
		}
	})
	for _, server := range replicas {
		server.start()
	}
	s.runFor(5 * time.Second)
	for range 5 {
		leader, followers := s.cast(0)
		s.handTo(leader, followers[0])
		s.runFor(time.Second)
	}
	if !s.says(s.leaderOf(1), stopped) {
		t.Fatal("the link does not show the loss")
	}

	for _, server := range replicas {
		server.powerOff()
		server.swapDisk(current[server])
	}
	s.blankWitnessesOf(0)
	for _, server := range replicas {
		server.start()
	}
	s.runFor(15 * time.Second)
	if s.says(s.leaderOf(1), stopped) {
		t.Fatal("the link is still stopped")
	}
	s.expect("committed", s.clear(s.leaderOf(1)))
}
