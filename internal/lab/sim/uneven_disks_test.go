package sim

import (
	"fmt"
	"testing"
	"time"
)

// The followers are slow enough to bear the leader's silences, and quick enough to serve.
func TestALeaderWhoseDiskIsFarTheSlowestHandsOver(t *testing.T) {
	t.Parallel()
	for _, syncs := range [][3]time.Duration{{1700, 600, 600}, {1700, 650, 0}, {1200, 400, 400}} {
		t.Run(fmt.Sprintf("%d ms", syncs), func(t *testing.T) {
			s := steadilySyncing(t, 3)
			leader, followers := s.cast(0)
			s.trickle(followers[0])
			followers[0].slowness = syncs[1] * time.Millisecond
			followers[1].slowness = syncs[2] * time.Millisecond
			leader.slowness = slowSync
			s.runFor(3 * time.Second)
			leader.slowness = syncs[0] * time.Millisecond
			s.runFor(12 * time.Second)
			next := s.leaderOf(0)
			if next == nil || next == leader {
				t.Fatal("no other replica has taken over")
			}
			term := next.status().Term
			s.runFor(20 * time.Second)
			if now := next.status().Term; now != term {
				t.Errorf("the term went from %d to %d after the handover", term, now)
			}
		})
	}
}

// The others are as slow as the leader was, a little later.
func TestALeaderWhoseDiskIsBrieflyTheSlowestStays(t *testing.T) {
	t.Parallel()
	s := steadilySyncing(t, 3)
	leader, followers := s.cast(0)
	term := leader.status().Term
	s.trickle(followers[0])
	for range 5 {
		for _, slowest := range s.servers {
			for _, each := range s.servers {
				each.slowness = 350 * time.Millisecond
			}
			s.runFor(time.Second)
			slowest.slowness = 900 * time.Millisecond
			s.runFor(3 * time.Second)
		}
	}
	if now := leader.status().Term; now != term {
		t.Errorf("the term went from %d to %d", term, now)
	}
}
