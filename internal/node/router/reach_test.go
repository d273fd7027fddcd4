package router

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestAShardIsUnreachedWhileNoLeaderOfItsIsHeard(t *testing.T) {
	r := newRig(t)
	expect := func(when string, want ...domain.ShardID) {
		t.Helper()
		if got := r.Unreached(); !slices.Equal(got, want) {
			t.Errorf("%s the unreached are %v, want %v", when, got, want)
		}
	}
	r.run(time.Second)
	expect("before any election", 0)
	r.elect(2, 5)
	r.run(tick)
	expect("with a leader")
	r.dead = 2
	r.run(2 * time.Second)
	expect("with a silent leader", 0)
	r.elect(3, 6)
	r.run(tick)
	expect("with its successor")
}
