package main

import (
	"fmt"
	"math"
	"strings"
)

const (
	p99LimitMillis = 50
	leastCommitted = 0.999
	lowestRate     = 50
	bisections     = 3 // leaves the best rate and the lowest failure 9% apart
)

// A trial is the result of one rate. Tollgate's is read from the last line of `tollgate bench --json`.
type trial struct {
	Rate float64 `json:"-"`

	CommitShare float64 `json:"clean_commit_share"`
	P50         float64 `json:"p50_ms"`
	P99         float64 `json:"p99_ms"`
	SendLagP99  float64 `json:"send_lag_p99_ms"`
	CPU         float64 `json:"server_cpu_us_per_commit"`
}

func (t trial) swamped() bool { return t.CommitShare < leastCommitted }
func (t trial) passed() bool  { return !t.swamped() && t.P99 < p99LimitMillis }

func (t trial) String() string {
	if t.swamped() {
		return fmt.Sprintf("%.0f/s swamped", t.Rate)
	}
	return fmt.Sprintf("%.0f/s, p50 %.1f ms, p99 %.1f ms, send lag p99 %.1f ms, %.0f us of CPU",
		t.Rate, t.P50, t.P99, t.SendLagP99, t.CPU)
}

// search doubles or halves the rate until it has a pass and a failure, and then closes in.
func search(rate float64, passes func(rate float64) (bool, error)) error {
	var good, bad float64
	for left := bisections; rate >= lowestRate; {
		ok, err := passes(rate)
		if err != nil {
			return err
		}
		if ok {
			good = rate
		} else {
			bad = rate
		}
		switch {
		case bad == 0:
			rate *= 2
		case good == 0:
			rate /= 2
		case left == 0:
			return nil
		default:
			left--
			rate = math.Round(math.Sqrt(good * bad))
		}
	}
	return nil
}

// summarise gives the best passing trial, and then the rate and p99 of each.
func summarise(trials []trial) string {
	var best trial
	var all strings.Builder
	for _, t := range trials {
		if t.passed() && t.Rate > best.Rate {
			best = t
		}
		if t.swamped() {
			fmt.Fprintf(&all, " %.0f:swamped", t.Rate)
		} else {
			fmt.Fprintf(&all, " %.0f:%.0fms", t.Rate, t.P99)
		}
	}
	if best.Rate == 0 {
		return "no rate passed\n    tried" + all.String()
	}
	return best.String() + "\n    tried" + all.String()
}
