package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestAJumpOfTheWallClockIsNoOverrunAndHidesNone(t *testing.T) {
	r := newRig()
	propose := func(key uint64) {
		r.ask(shardtest.Transfer(hostile, key, 1, 2, 1, honest), time.Second)
		r.pass(0)
	}
	propose(1)
	r.jump = time.Hour
	if r.pass(tickEvery); r.Tally.Aborted != 1 || r.Tally.Overrun != 0 {
		t.Errorf("after a jump, the tally is %+v, want one abort and no overrun", *r.Tally)
	}
	propose(2)
	if r.pass(17 * time.Second); r.Tally.Overrun != 7*time.Second {
		t.Errorf("a payment was aborted 7 s late, and the overrun is %v", r.Tally.Overrun)
	}
}
