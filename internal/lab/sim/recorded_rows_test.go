package sim

import "testing"

// A draw ends before a restored shard is activated, which leaves a row of recorded answers, and the replica then restarts.
func TestAReplicasRecordedAnswersAreComparedWithTheLogs(t *testing.T) {
	if err := Run(6000449905500011, nil).Err; err != nil {
		t.Error(err)
	}
}
