package drill

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// inject counts a fault that has just been delivered.
func (r *run) inject(format string, args ...any) {
	r.say(format, args...)
	r.count(1)
}

// count adds faults or lies that are too many to tell one by one.
func (r *run) count(injected int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Injected += injected
}

// violate records a broken promise that the history alone would not show.
func (r *run) violate(format string, args ...any) {
	r.say("VIOLATION: "+format, args...)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Violations++
	r.result.Breaches = append(r.result.Breaches, fmt.Sprintf(format, args...))
}

// figure reports a number, to three decimal places.
func (r *run) figure(key string, value float64) {
	if r.sayFigures {
		r.say("%s is %.3f", key, value)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Figures[key] = math.Round(1000*value) / 1000
}

// atMost and atLeast report a figure that has a target.
func (r *run) atMost(key string, value, target float64) {
	r.target(key, value, value <= target, "at most", target)
}

func (r *run) atLeast(key string, value, target float64) {
	r.target(key, value, value >= target, "at least", target)
}

// promised reports a figure that breaks a promise if it is over its limit. Each can
// be missed just by being slow, so in an untimed run it is only a target.
func (r *run) promised(key string, value, limit float64) {
	if r.Untimed || value <= limit {
		r.atMost(key, value, limit)
		return
	}
	r.figure(key, value)
	r.violate("%s is %v, and the promise is at most %v", key, value, limit)
}

// validUpTo reports a figure of the load's own. Over its limit, a timed run shows nothing about time.
func (r *run) validUpTo(key string, value, limit float64) {
	r.atMost(key, value, limit)
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.Untimed && value > limit {
		r.result.Invalid = append(r.result.Invalid, fmt.Sprintf("%s is %v, over %v", key, r.result.Figures[key], limit))
	}
}

func (r *run) target(key string, value float64, met bool, bound string, target float64) {
	r.figure(key, value)
	r.mu.Lock()
	defer r.mu.Unlock()
	if !met {
		r.result.Missed = append(r.result.Missed, fmt.Sprintf("%s is %v, and should be %s %v", key, r.result.Figures[key], bound, target))
	}
}

func ms(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

// quantile sorts the durations and returns one of them, or zero if there are none.
func quantile(durations []time.Duration, q float64) time.Duration {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[max(0, int(math.Ceil(q*float64(len(durations))))-1)]
}
