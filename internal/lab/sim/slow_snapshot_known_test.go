//go:build knownissue

// Known issue: snapshot-outlasts-a-deadline

package sim

import "testing"

func TestAMajorityWhoseFollowerNeedsASnapshotDecidesInTime(t *testing.T) {
	if err := Run(8001799605000194, nil).Err; err != nil {
		t.Error(err)
	}
}
