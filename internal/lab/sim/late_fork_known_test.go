//go:build knownissue

// Known issue: resumed-leader-outlasts-a-deadline

package sim

import "testing"

func TestAShardWhoseLeaderWasResumedDecidesInTime(t *testing.T) {
	if err := Run(501799622000633, nil).Err; err != nil {
		t.Error(err)
	}
}
