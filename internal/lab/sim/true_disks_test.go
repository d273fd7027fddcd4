package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

// One replica's disk is replaced by a copy that lacks nothing. Another's is emptied, the third reboots, and a witness loses its disk.
// To put the first disk back later would be to send that replica back in time, beyond what the scene has drawn.
func TestACopyThatLackedNothingIsTheTrueDiskFromThenOn(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	leader, followers := s.cast(0)
	pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
	s.expect("committed", s.once(s.alice, leader, pay))
	s.runFor(time.Second)

	m, witnesses := s.newMishap(), s.witnessesOf(0)
	m.incarnations[leader] = leader.status().Incarnation
	leader.kill()
	rebooting := slices.Concat(followers, witnesses[:2])
	forEach(rebooting, (*server).powerOff)
	m.replaceDisk(leader, leader.disk.image())
	m.replaceDisk(followers[0], nil)
	witnesses[0].spoilDisk(nil)
	leader.start()
	forEach(rebooting, (*server).start)
	s.throughout(3*time.Second, "the shard waits", func() bool { return s.leaderOf(0) == nil })

	m.bringTrueDisksBack(0)
	healed := func() bool { return count(s.replicasOf(0), (*server).takesPart) == 3 } // the other shard has lost a disk too, and may need a vouch
	s.within(recoverWithin, "the shard heals with no operator", healed)
	if now := leader.status().Incarnation; now != m.incarnations[leader] {
		t.Errorf("the replica that had forgotten nothing is now incarnation %d, not %d", now, m.incarnations[leader])
	}
	s.expect("committed", s.alice.await(&call.Status{ID: pay.ID}))
	s.end()
}
