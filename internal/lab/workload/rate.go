package workload

import (
	"iter"
	"math"
	"time"

	"go.yaml.in/yaml/v3"
)

// A Rate is a number a second that may change over time. It moves in a straight
// line from each point to the next, and is level before the first and after the
// last. Two points at the same time make a step. A file may give a plain number.
type Rate []Point

// A Point is a rate at a time, counted from the end of the warm-up.
type Point struct {
	At        time.Duration `yaml:"at"`
	PerSecond float64       `yaml:"per_second"`
}

// Steady returns a rate that never changes.
func Steady(perSecond float64) Rate { return Rate{{PerSecond: perSecond}} }

// UnmarshalYAML reads a number or a list of points.
func (r *Rate) UnmarshalYAML(unmarshal func(any) error) error {
	var perSecond float64
	if unmarshal(&perSecond) == nil {
		*r = Steady(perSecond)
		return nil
	}
	if err := unmarshal((*[]Point)(r)); err != nil {
		return &yaml.TypeError{Errors: []string{"a rate is a number, or a list like [{at: 10s, per_second: 500}]: " + err.Error()}}
	}
	return nil
}

// At returns the rate at a time.
func (r Rate) At(t time.Duration) float64 {
	if len(r) == 0 {
		return 0
	}
	if t < r[0].At {
		return r[0].PerSecond
	}
	for i, to := range r[1:] {
		if from := r[i]; t < to.At {
			return from.PerSecond + (to.PerSecond-from.PerSecond)*float64(t-from.At)/float64(to.At-from.At)
		}
	}
	return r[len(r)-1].PerSecond
}

// Peak returns the highest rate.
func (r Rate) Peak() float64 {
	peak := 0.0
	for _, p := range r {
		peak = max(peak, p.PerSecond)
	}
	return peak
}

func (r Rate) times(factor float64) Rate {
	scaled := make(Rate, len(r))
	for i, p := range r {
		scaled[i] = Point{p.At, p.PerSecond * factor}
	}
	return scaled
}

// arrivals yields the times of arrivals from from until to, numbered from 0.
//
// It draws candidates at the peak rate and keeps the share that the present rate
// calls for, which follows any change of rate exactly.
func (r Rate) arrivals(kind Arrivals, d rng, from, to time.Duration) iter.Seq2[uint64, time.Duration] {
	return func(yield func(uint64, time.Duration) bool) {
		peak := r.Peak()
		if peak == 0 {
			return
		}
		d := d
		at := float64(from)
		owed := 0.0
		for n := uint64(0); ; {
			gap := float64(time.Second) / peak
			if kind == Poisson {
				gap *= -math.Log(1 - d.fraction())
			}
			at += gap
			if at >= float64(to) {
				return
			}
			share := r.At(time.Duration(at)) / peak
			if kind == Poisson {
				if !d.chance(share) {
					continue
				}
			} else {
				owed += share
				if owed < 1 {
					continue
				}
				owed--
			}
			if !yield(n, time.Duration(at)) {
				return
			}
			n++
		}
	}
}
