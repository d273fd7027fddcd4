package bench

import (
	"math"
	"slices"
	"sort"
	"time"
)

// never is the wait of a clean payment that did not commit.
const never = math.MaxUint32 * time.Microsecond

// neverMS stands for an infinite wait in figures, since JSON has no infinity.
const neverMS = float64(never) / float64(time.Millisecond)

// A sample holds every wait, in microseconds, so that quantiles are exact.
type sample []uint32

func (s *sample) add(wait time.Duration) {
	*s = append(*s, uint32(min(max(wait, 0), never)/time.Microsecond))
}

// quantile returns, in milliseconds, the least wait that the share q of all the
// waits do not exceed. The samples must be sorted. It searches on the value, so
// overlapping windows need no merging.
func quantile(q float64, samples ...sample) float64 {
	total := 0
	for _, s := range samples {
		total += len(s)
	}
	rank := int(math.Ceil(q*float64(total) - 1e-9))
	us := sort.Search(math.MaxUint32, func(us int) bool {
		within := 0
		for _, s := range samples {
			n, _ := slices.BinarySearch(s, uint32(us)+1)
			within += n
		}
		return within >= rank
	})
	return float64(us) / 1000
}

// worstP99 returns the highest p99 of any ten consecutive seconds, or of all if there are fewer.
func worstP99(seconds []sample) float64 {
	width, worst := min(10, len(seconds)), 0.0
	for from := 0; from+width <= len(seconds); from++ {
		worst = max(worst, quantile(0.99, seconds[from:from+width]...))
	}
	return worst
}

// medianP99 returns the median of the seconds' p99s.
func medianP99(seconds []sample) float64 {
	if len(seconds) == 0 {
		return 0
	}
	each := make([]float64, len(seconds))
	for i, second := range seconds {
		each[i] = quantile(0.99, second)
	}
	slices.Sort(each)
	return each[(len(each)-1)/2]
}
