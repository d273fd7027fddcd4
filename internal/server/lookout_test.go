package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
)

func TestLeadersWaitForAFreshLookAfterAStartOrAPause(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		var l lookout
		looks := make(chan chan bool, 10)
		go l.run(t.Context(), func(ctx context.Context) bool {
			answer := make(chan bool)
			looks <- answer
			select {
			case marked := <-answer:
				return marked
			case <-ctx.Done():
				return false
			}
		})
		expect := func(when string, holds bool) {
			t.Helper()
			synctest.Wait()
			if l.holds() != holds {
				t.Fatalf("%s, it holds: %v", when, !holds)
			}
		}
		pause := func() {
			synctest.Wait()
			l.last.Store(&vigil{at: time.Now().Add(-2 * missedPause)})
			expect("just after a pause", true)
			time.Sleep(missedPause / 4)
		}

		expect("at the start", true)
		<-looks <- false
		expect("after the first look", false)

		early := <-looks
		time.Sleep(2 * lookWithin)
		expect("while the place hangs", false)
		pause()
		early <- false
		expect("after a look from before the pause", true)
		<-looks <- false
		expect("after a fresh look", false)

		pause()
		time.Sleep(lookWithin)
		expect("when the place has had its time", false)
	})
}
