package sim

import (
	"fmt"
	"testing"
	"time"
)

// The first election waits for a stalled disk, so its replicas take each other for very slow. By the second, all are quick.
func TestAnElectionThatWaitedForADiskDoesNotHoldUpTheNext(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ replicas, stalled int }{{3, 1}, {3, 2}, {5, 4}} {
		t.Run(fmt.Sprint(c.stalled, " of ", c.replicas), func(t *testing.T) {
			s := steadilySyncing(t, c.replicas)
			first, followers := s.cast(0)
			s.trickle(followers[0])
			s.trickle(followers[1])
			s.runFor(time.Second)
			for _, follower := range followers[:c.stalled] {
				follower.stalledTo = s.now + 26*time.Second
			}
			s.runFor(time.Second)
			first.kill()
			s.runFor(25 * time.Second)
			second := s.awaitSuccessor(20*time.Second, first)
			s.runFor(5 * time.Second)
			second.kill()
			if c.replicas == 3 {
				first.start()
			}
			s.awaitSuccessor(5*time.Second, second)
		})
	}
}
