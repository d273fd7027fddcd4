//go:build knownissue

// Known issue: full-shared-line-stays-full

package overload

import "testing"

func TestTillsRecoverOnASharedUplinkThatOnlyHadRoomForTheirPayments(t *testing.T) {
	wantRecoveryOnALine(t, 120_000, true)
}
