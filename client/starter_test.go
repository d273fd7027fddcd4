package client

import (
	"runtime"
	"sync"
	"testing"
	"time"
)

// A slower host only makes the tasks longer.
func TestTasksThatComputeForLongAreBegunAFewAtATime(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var s starter
	var all sync.WaitGroup
	all.Add(largestBatch)
	s.startAll(largestBatch, func(int) func() {
		return func() {
			defer all.Done()
			for began := time.Now(); time.Since(began) < batchLasts/2; {
			}
		}
	})
	all.Wait()
	if got := s.perThread.Load(); got != smallestBatch {
		t.Errorf("the next batch would have %d", got)
	}
}
