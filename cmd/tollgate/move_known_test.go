//go:build knownissue

// Known issue: move-leaves-a-replica-short

package main

import "testing"

func TestAShardOutlivesALostDiskThoughTheNewServerReboots(t *testing.T) {
	t.Parallel()
	outlivesALossAndAStart(t, true)
}
