package server

import "testing"

func TestGarbageFollowsTheCollectorsWork(t *testing.T) {
	for name, c := range map[string]struct {
		liveMB, scannedMB uint64
		percent           int
	}{
		"a start":                  {0, 0, 100},
		"one replica":              {170, 20, 100},
		"eight replicas":           {1200, 100, 25},
		"a door with many callers": {2000, 1200, 100},
		"nothing but accounts":     {100_000, 1, 5},
	} {
		if got := garbagePercent(c.liveMB<<20, c.scannedMB<<20); got != c.percent {
			t.Errorf("%s may have %d%% of garbage, not %d%%", name, got, c.percent)
		}
	}
}
