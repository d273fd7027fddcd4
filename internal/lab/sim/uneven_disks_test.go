package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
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

func TestALeaderWhoseSlowSyncsVaryHandsOver(t *testing.T) {
	t.Parallel()
	s := steadilySyncing(t, 3)
	leader, followers := s.cast(0)
	s.trickle(followers[0])
	for _, each := range s.servers {
		each.slowness = 550 * time.Millisecond
	}
	s.runFor(3 * time.Second)
	for range 8 {
		for _, sync := range []time.Duration{750 * time.Millisecond, 1600 * time.Millisecond} {
			leader.slowness = sync
			s.runFor(sync + 100*time.Millisecond)
		}
	}
	if next := s.leaderOf(0); next == nil || next == leader {
		t.Error("no other replica has taken over")
	}
}

// Only an outcome is told early, so a stranger who was told anything early would know that the id has one.
// Two calls in one story may meet their followers at different points of a sync. So the story is told twice, and only the id that exists differs.
func TestASlowShardTellsAStrangerNoSoonerThatAPaymentIsNotItsOwn(t *testing.T) {
	t.Parallel()
	type told struct {
		at    time.Duration
		words string
	}
	ask := func(existing int) (answers [20]told) {
		s := steadilySyncing(t, 3)
		leader := s.leaderOf(0)
		id := s.transfer(s.alice, s.account(0, 1), s.account(0, 2)).ID
		ids := [2]domain.PaymentID{id, id}
		ids[1].Key[0]++
		s.expect("aborted", s.once(s.alice, leader, &call.Cancel{ID: ids[existing]}))
		slowDown(s.servers...)
		s.trickle(leader)
		s.runFor(2 * time.Second)
		for round := range len(answers) / 2 {
			for i, id := range ids {
				s.bob.send(leader, &call.Status{ID: id}, func(a call.Answer) { answers[2*round+i] = told{s.now, describe(a)} })
			}
			s.runFor(2130 * time.Millisecond)
		}
		return answers
	}
	first, second := ask(0), ask(1)
	for n, one := range first {
		if other := second[n]; one.at == 0 || (one.at-other.at).Abs() > 100*time.Millisecond || one.words != other.words {
			t.Fatalf("call %d is told %q at %v if the first id exists, and %q at %v if the second does", n, one.words, one.at, other.words, other.at)
		}
	}
}

func TestAHungDiskStopsNothingAndIsReported(t *testing.T) {
	t.Parallel()
	for hung := range 2 {
		s := newStory(t, calm(2, 3))
		leader, followers := s.cast(0)
		victim := []*server{leader, followers[0]}[hung]
		victim.stalledTo = s.now + 4*time.Second
		if longest, _ := s.watchPayments(followers[1], 3*time.Second); longest > 100*time.Millisecond {
			t.Errorf("the disk of %v stopped its shard for %v", victim, longest)
		}
		if !s.says(victim, "check its disk") {
			t.Errorf("%v says only %+v", victim, victim.status())
		}
		s.end()
	}
}
