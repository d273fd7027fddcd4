// Package metric lets code that the simulator runs report metrics without linking Prometheus.
package metric

// A Reading is one metric's value at one moment.
type Reading struct {
	// Name ends in _total if the value only counts up. A time has _ms or _us
	// before that, and Prometheus is given it in seconds.
	Name string
	// Help says what the value means, to an operator who has not read the code.
	Help  string
	Value int64
	// Labels tell apart the readings that share a name. They may be nil.
	Labels map[string]string
}

// A Histogram is a distribution of times, in seconds.
type Histogram struct {
	Count  uint64
	Sum    float64
	AtMost map[float64]uint64 // how many were within each bound
}
