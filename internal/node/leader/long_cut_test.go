//go:build knownissue

// Known issue: dead-waiter-keeps-a-lock-for-an-outage

package leader

import (
	"testing"
	"time"
)

// The leader sees the same in both of these, so no bound on a turn passes both.

func TestNobodyOvertakesAWaiterInALongCut(t *testing.T) {
	r := rigAtATurnInACut(10*time.Second, mostDoors)
	r.passInSteps(time.Minute)
	if !r.isInTheWay(2) {
		t.Error("a waiter that could not be heard has been passed over")
	}
}

func TestADeadWaiterCostsOnlyItsLeaseInACut(t *testing.T) {
	r := rigAtATurnInACut(10*time.Second, mostDoors)
	r.passInSteps(11 * time.Second)
	if r.isInTheWay(2) {
		t.Error("a dead waiter has kept a lock for longer than its lease")
	}
}
