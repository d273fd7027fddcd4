//go:build knownissue

// Known issue: dead-waiter-keeps-a-lock-for-an-outage

package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// The leader sees the same in both of these, so no bound on prolonging passes both.

func TestATurnOutlastsALongCut(t *testing.T) {
	r := rigAtATurnInACut(10*time.Second, mostDoors)
	r.passInSteps(time.Minute)
	if !r.hasClaim(2) {
		t.Error("a waiter that could not be heard has lost its turn")
	}
}

func TestADeadWaiterCostsOnlyItsLeaseInACut(t *testing.T) {
	r := rigAtATurnInACut(10*time.Second, mostDoors)
	r.passInSteps(11 * time.Second)
	if r.hasClaim(2) {
		t.Error("a dead waiter has kept a lock for longer than its lease")
	}
}

// Its call timed out, say, so it is trying the other doors. To the leader it looks like a dead one at a sound door.
func TestAWaiterThatLeavesASoundDoorKeepsItsPlaceInACut(t *testing.T) {
	r, waits := rigWithAWaiter()
	r.Network = darkNetwork{rigNetwork{r}, map[domain.MachineID]bool{2: true, 3: true}}
	r.passInSteps(10 * time.Second)
	if !waits() {
		t.Error("a waiter that could not be heard has lost its place")
	}
}
