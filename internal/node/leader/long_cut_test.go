//go:build knownissue

// Known issue: dead-waiter-keeps-a-lock-for-an-outage

package leader

import (
	"testing"
	"time"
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
