package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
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
