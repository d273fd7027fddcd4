package bubbletest

import (
	"sync"
	"testing"
	"time"
)

// With synctest.Test in the place of Run, this crashes the race detector.
func TestManyTimersMayFireAtOnce(t *testing.T) {
	Run(t, func(*testing.T) {
		var all sync.WaitGroup
		for range 8 {
			all.Go(func() {
				for range 5000 {
					<-time.After(0)
				}
			})
		}
		all.Wait()
	})
}
