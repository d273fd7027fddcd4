//go:build knownissue

// Known issue: mirror-still-follows-a-fork

package salvage_test

import "testing"

func TestAMirrorStopsAtAForkThatNoLogStraddles(t *testing.T) { expectMirrorToStop(t, false) }
