package trace

import (
	"math"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/metric"
)

// A histogram's bounds go from 125 µs to 4.096 s, with two for each doubling.
const firstBound, bounds = 125 * time.Microsecond, 31

// A histogram is kept under the Recorder's lock. Prometheus's own would take four atomic operations for each of a payment's stages.
type histogram struct {
	counts  [bounds + 1]uint64 // the last is of those above every bound
	seconds float64
}

// observe leaves out a stage that took no time, since it did not happen.
func (h *histogram) observe(took time.Duration) {
	if took <= 0 {
		return
	}
	ratio := float64(took) / float64(firstBound)
	fraction, bucket := math.Frexp(ratio * ratio) // which doubles from one bound to the next
	if fraction == 0.5 {                          // it is just at a bound
		bucket--
	}
	h.counts[min(max(bucket, 0), bounds)]++
	h.seconds += float64(took) / float64(time.Second)
}

// Histograms returns each stage's, by its name.
func (r *Recorder) Histograms() map[string]metric.Histogram {
	r.mu.Lock()
	kept := r.histograms
	r.mu.Unlock()
	all := map[string]metric.Histogram{}
	for s, h := range kept {
		out := metric.Histogram{Sum: h.seconds, AtMost: map[float64]uint64{}}
		for bucket, count := range h.counts[:bounds] {
			out.Count += count
			out.AtMost[firstBound.Seconds()*math.Pow(2, float64(bucket)/2)] = out.Count
		}
		out.Count += h.counts[bounds]
		all[Stages[s].Name] = out
	}
	return all
}
