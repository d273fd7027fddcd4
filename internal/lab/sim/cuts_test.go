package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

func TestLateAndRepeatedCutsChangeNothing(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	door := s.leaderOf(0)
	for number := range uint64(3) {
		s.once(s.operator, door, &call.Cut{Number: number + 1})
		s.expect("committed", s.clear(door))
	}
	oldest, err := door.node().Cut(1)
	must(err)
	for _, number := range []uint64{3, 1, 2, 3, 0} {
		s.once(s.operator, door, &call.Cut{Number: number})
	}
	s.runFor(time.Second)
	if kept, err := door.node().Cut(1); kept.View != oldest.View {
		t.Fatalf("the oldest cut was taken again or let go: %v", err)
	}
	for shard := range domain.ShardID(2) { // the second has heard only through the links
		answer := s.once(s.operator, door, &call.LastCut{OnShard: call.OnShard{To: shard}})
		if last, ok := answer.(*domain.CutNumber); !ok || last.Number != 3 {
			t.Fatalf("shard %d's last cut is %+v", shard, answer)
		}
	}
	s.end()
}

// Cut 1 is a backup's, and is read throughout. Each of the others must last until the next is taken.
func TestNewerCutsDoNotEvictOneThatIsBeingRead(t *testing.T) {
	t.Parallel()
	for _, others := range []string{"released", "never read", "still read"} {
		s := newStory(t, calm(1, 3))
		read := func(number uint64) {
			for _, server := range s.servers {
				view, err := server.node().Cut(number)
				if err != nil {
					t.Fatalf("while the others are %s, server %d has let cut %d go", others, server.id, number)
				}
				view.Get(rows.Globals.Key('s'))
			}
		}
		for number := uint64(1); number <= 6; number++ {
			s.expect("done", s.once(s.operator, s.servers[0], &call.Cut{Number: number}))
			s.runFor(time.Second)
			read(1)
			if others != "never read" {
				read(number)
			}
			if others == "released" && number > 1 {
				for _, server := range s.servers {
					server.node().ReleaseCut(number)
				}
			}
		}
		read(6)
		if others != "still read" {
			read(5)
		}
	}
}

// A backup reads one replica at first, and needs the others if that one fails. A release can reach a follower before its cut does.
func TestCutsThatWereReleasedGoBeforeOneThatHasYetToBeRead(t *testing.T) {
	t.Parallel()
	for _, early := range []bool{false, true} {
		s := newStory(t, calm(1, 3))
		release := func(number uint64) {
			for _, server := range s.servers {
				server.node().ReleaseCut(number)
			}
		}
		for number := uint64(1); number <= 5; number++ {
			if number > 1 && early {
				release(number)
			}
			s.expect("done", s.once(s.operator, s.servers[0], &call.Cut{Number: number}))
			s.runFor(300 * time.Millisecond)
			if number > 1 && !early {
				release(number)
			}
			for _, server := range s.servers {
				if _, err := server.node().Cut(1); err != nil {
					t.Fatalf("at cut %d, server %d has let cut 1 go; the releases came early: %v", number, server.id, early)
				}
			}
		}
	}
}
