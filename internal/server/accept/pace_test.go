package accept

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
)

// letIn has a crowd come to a port with one thread, and returns how long it is until the last has been dealt with.
func letIn(crowd int, lag time.Duration, gone bool) (took time.Duration, begun int64) {
	p := newPort(Door, ampleFiles)
	p.pace.threads = 1
	p.YieldTo(func() time.Duration { return lag })
	var all sync.WaitGroup
	var count atomic.Int64
	for range crowd {
		all.Go(func() {
			if p.pace.await(p.gate.now, func() bool { return gone }) {
				count.Add(1)
			}
		})
	}
	all.Wait()
	return p.gate.now(), count.Load()
}

func TestHandshakesBeginMoreSlowlyTheLongerCallsWaitAndNeverStop(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		for lag, want := range map[time.Duration]time.Duration{0: 0, 25 * time.Millisecond: 125 * time.Millisecond, 500 * time.Millisecond: 2500 * time.Millisecond} {
			if took, begun := letIn(100, lag, false); took > want || took < want-paceSlack || begun != 100 {
				t.Errorf("with a lag of %v, %d of 100 began in %v, want all in %v", lag, begun, took, want)
			}
		}
	})
}

func TestCallersThatGoWhileTheyWaitHoldNobodyUp(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		if took, begun := letIn(100, time.Second, true); took > time.Second/beginsPerLag || begun != 1 {
			t.Errorf("%d began, in %v", begun, took)
		}
	})
}

func TestNobodyIsEvictedForOneThatWouldOnlyWaitForThePace(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		p := newPort(Door, ampleFiles)
		p.YieldTo(func() time.Duration { return time.Hour })
		fill(p).waitingFrom.Store(1)
		var waiter sync.WaitGroup
		waiter.Go(func() { p.pace.await(p.gate.now, func() bool { return false }) })
		synctest.Wait()
		early := p.enter(&Stranger{}, time.Hour)
		waiter.Wait()
		if early || !p.enter(&Stranger{}, time.Hour) {
			t.Error("a slow caller must make room once nobody waits, and no sooner")
		}
	})
}
