// Package bubbletest runs a test in a bubble of testing/synctest, in a way that is safe under the race detector.
package bubbletest

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// Run is synctest.Test on one processor, so the test must not be parallel.
//
// A bubble's timers share one context of the race detector's. If two fire on two threads at once,
// the detector itself may crash (golang/go#78156). It finds races on one processor too.
func Run(t *testing.T, test func(*testing.T)) {
	// This panics in a parallel test, where the first bubble to end would give the others every processor.
	t.Setenv("TOLLGATE_TEST_BUBBLE", "1")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}
