package bench

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/node/trace"
)

func TestStagesAddUpToTheWaitAtEachQuantile(t *testing.T) {
	const ms = time.Millisecond
	seen, payments := traces{}, []breakdown{}
	for n := range uint64(1000) {
		log := 3 * ms
		if n%50 == 0 {
			log = 40 * ms
		}
		seen[n] = breakdown{atServers + trace.Door: 2 * ms, atServers + trace.Log: log, atServers + trace.Voters: 54 * ms}
		parts, _ := seen.divide(n, Timed{Wait: 19*ms + log, Late: ms, Think: 50 * ms, Acquiring: 7 * ms})
		payments = append(payments, parts)
	}
	want := map[string][2]float64{"generator": {1, 1}, "lease": {7, 7}, "terminal": {5, 5}, "door": {2, 2}, "log": {3, 40}, "voters": {4, 4}}
	for _, s := range newFloor(payments, nil, 0).Stages {
		if got := [2]float64{s.P50MS, s.P99MS}; got != want[s.Name] {
			t.Errorf("%s took %v, want %v", s.Name, got, want[s.Name])
		}
	}
	seen[0] = breakdown{atServers + trace.Door: 2 * ms}
	if _, known := seen.divide(0, Timed{Wait: 15 * ms, Late: ms}); known {
		t.Error("a payment that no leader sampled was divided, so its leader's time would be blamed on its terminal")
	}
}
