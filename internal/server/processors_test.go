package server

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

func TestWhatAMachineReportsOfItsProcessors(t *testing.T) {
	for name, c := range map[string]struct {
		second  processorTimes
		threads int
		want    peer.Processors
	}{
		"alone":             {processorTimes{own: 1, busy: 1.5, idle: 2.5}, 4, peer.Processors{Used: 1500, Spare: 2500}},
		"with a quota":      {processorTimes{own: 1.5, busy: 2, idle: 30}, 2, peer.Processors{Used: 1500, Spare: 500}},
		"beside others":     {processorTimes{own: 0.25, busy: 31, idle: 1}, 4, peer.Processors{Used: 500, Spare: 1000}},
		"starved":           {processorTimes{own: 1, busy: 1, stolen: 1, idle: 2}, 4, peer.Processors{Used: 2000, Spare: 2000, Withheld: 49}},
		"with little to do": {processorTimes{busy: 0.01, stolen: 0.01, idle: 4}, 2, peer.Processors{Spare: 2000, Withheld: 1}},
	} {
		var meter processorMeter
		var got peer.Processors
		for n := 1.0; n <= 20; n++ {
			got = meter.take(processorTimes{meter.last.at.Add(time.Second), n * c.second.own, n * c.second.busy, n * c.second.idle, n * c.second.stolen, 0, 0}, c.threads)
		}
		if got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestBusyProcessorsCountAtOnceAndAreForgottenSlowly(t *testing.T) {
	began := time.Now()
	m := processorMeter{last: processorTimes{at: began}}
	m.take(processorTimes{at: began.Add(time.Second), idle: 28, allowedBusy: 4}, 4)
	full := m.busy
	m.take(processorTimes{at: began.Add(2 * time.Second), idle: 60, allowedBusy: 4, allowedIdle: 4}, 4)
	if full != 1 || m.busy != 0.75 {
		t.Errorf("they were %v busy, and after an idle second %v", full, m.busy)
	}
}
