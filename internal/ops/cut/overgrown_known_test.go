//go:build knownissue

// Known issue: all-disks-old-serves-stale

package cut_test

import "testing"

// Nothing has shown the loss, and the shard has made more postings since than it lost.
func TestABackupAfterAnUnnoticedLossAndMorePaymentsLeavesTheEarlierOne(t *testing.T) {
	dir, c := wentBack(t)
	payWithin(c, 10, 5)
	refuses(t, backUpAgain(t, c, dir), "name a new folder")
}
