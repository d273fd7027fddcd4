//go:build knownissue

// Known issue: suspended-till-kills-ids

package shard_test

import "testing"

func TestASuspendedTillCannotKillIDsThatAreYetToArrive(t *testing.T) {
	suspendedTillTriesToKill(t, false)
}
