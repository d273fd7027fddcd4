package throttle

import (
	"testing"
	"time"
)

func TestAFewDeadServersCostNothing(t *testing.T) {
	s := Search{Limit: time.Second}
	for range freeFailures {
		if pause := s.Failed(false, true); pause != 0 || s.Limit != time.Second {
			t.Fatalf("a pause of %v and a limit of %v", pause, s.Limit)
		}
	}
}

func TestAfterAnOutageClientsExpectAQueueAndTheIdleGoLast(t *testing.T) {
	const outage = 5 * time.Second
	for idle, within := range map[bool][2]time.Duration{false: {maxBusyPause / 2, maxBusyPause}, true: {maxIdlePause / 2, maxIdlePause}} {
		s := Search{Limit: time.Second}
		var pause time.Duration
		for waited := pause; waited < outage; waited += pause {
			pause = s.Failed(false, idle)
		}
		if pause < within[0] || pause > within[1] || s.Limit != maxQueueTime {
			t.Errorf("idle %t: a pause of %v and a limit of %v", idle, pause, s.Limit)
		}
	}
}
