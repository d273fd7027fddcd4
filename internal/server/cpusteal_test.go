package server

import (
	"testing"

	"github.com/prometheus/procfs"
)

func TestCPUStealIsAShareOfTheTimeWanted(t *testing.T) {
	from := procfs.CPUStat{User: 100, Idle: 500, Steal: 10}
	for want, to := range map[uint8]procfs.CPUStat{
		50: {User: 101, System: 1, Idle: 508, Steal: 12},
		8:  {User: 100, Idle: 512, Steal: 10.0625}, // idle
		0:  {User: 103, Idle: 509, Steal: 0},       // moved to another host
	} {
		if got := cpuSteal(from, to); got != want {
			t.Errorf("%+v: got %d%%, want %d%%", to, got, want)
		}
	}
}
