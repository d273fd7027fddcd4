package sim

import (
	"testing"
	"time"
)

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
	for _, server := range replicas {
		server.start()
	}
	s.runFor(15 * time.Second)
	if s.says(s.leaderOf(1), stopped) {
		t.Fatal("the link is still stopped")
	}
	s.expect("committed", s.clear(s.leaderOf(1)))
}
