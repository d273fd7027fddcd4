package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

// The leader keeps its disk, and every machine that loses power is back at once.
func TestTwoLostDisksNeedAVouchOnlyIfTheRestOfAQuorumHasRebooted(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		replicas, lost, rebooted, rebootedWitnesses int
		waits                                       bool
	}{
		{5, 2, 3, 5, true}, // a blackout
		{5, 2, 1, 3, true},
		{5, 2, 3, 2, false},
		{5, 2, 0, 5, false},
		{5, 1, 4, 5, false},
		{3, 2, 1, 3, true},
		{3, 2, 0, 2, true},
		{3, 2, 1, 1, false},
		{3, 1, 2, 3, false},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, calm(2, c.replicas))
			leader, followers := s.cast(0)
			pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
			s.expect("committed", s.once(s.alice, leader, pay))
			struck := slices.Concat(append(followers, leader)[:c.lost+c.rebooted], s.witnessesOf(0)[:c.rebootedWitnesses])
			forEach(struck, (*server).powerOff)
			for _, lost := range followers[:c.lost] {
				lost.spoilDisk(nil)
			}
			forEach(struck, (*server).start)

			if c.waits {
				s.throughout(5*time.Second, "the lost disks wait", func() bool { return !slices.ContainsFunc(followers[:c.lost], (*server).takesPart) })
				if !s.says(followers[0], "tollgate vouch") {
					t.Fatalf("no vouch is advised: %+v", followers[0].status())
				}
			} else {
				s.within(recoverWithin, "the shard heals with no operator", s.allTakePart)
			}
			s.awaitRecovery()
			s.expect("committed", s.alice.await(&call.Status{ID: pay.ID}))
			s.end()
		})
	}
}
