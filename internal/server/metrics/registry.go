// Package metrics holds a server's metrics. One call declares a metric, beside the
// code that it measures, and it then appears both on /metrics and in Describe:
//
//	refused := registry.Counter("refused_total", "Requests that this door refused, by reason.", "reason")
//	refused.WithLabelValues("quota").Inc()
//
// State that belongs to the replica's goroutine is reported by node.Describe instead.
package metrics

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tollgate-clearing/tollgate/internal/base/metric"
)

// A Registry is filled while a server is assembled, and only read afterwards.
// Names are as metric.Reading says, without the prefix "tollgate_".
type Registry struct {
	instruments *prometheus.Registry
	readers     []func() metric.Reading
}

// NewRegistry returns an empty registry.
func NewRegistry() *Registry { return &Registry{instruments: prometheus.NewRegistry()} }

// Counter declares a count of events. On a busy path, keep the result of WithLabelValues.
func (r *Registry) Counter(name, help string, labels ...string) *prometheus.CounterVec {
	check(name, help, labels)
	counter := prometheus.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	r.instruments.MustRegister(counter)
	return counter
}

// Gauge declares a whole number that goes up and down.
func (r *Registry) Gauge(name, help string, labels ...string) *prometheus.GaugeVec {
	check(name, help, labels)
	gauge := prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, labels)
	r.instruments.MustRegister(gauge)
	return gauge
}

// Histogram declares a distribution, with its buckets' upper bounds. Times are in seconds.
func (r *Registry) Histogram(name, help string, bounds []float64, labels ...string) *prometheus.HistogramVec {
	check(name, help, labels)
	histogram := prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: name, Help: help, Buckets: bounds}, labels)
	r.instruments.MustRegister(histogram)
	return histogram
}

// Histograms declares distributions that are kept elsewhere, one for each value of a label. Any goroutine may call read.
func (r *Registry) Histograms(name, help, label string, read func() map[string]metric.Histogram) {
	check(name, help, []string{label})
	described := prometheus.NewDesc(name, help, []string{label}, nil)
	r.instruments.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		for value, h := range read() {
			out <- prometheus.MustNewConstHistogram(described, h.Count, h.Sum, h.AtMost, value)
		}
	}))
}

// Func declares a value that is kept elsewhere. Any goroutine may call read.
func (r *Registry) Func(name, help string, read func() int64) {
	check(name, help, nil)
	r.readers = append(r.readers, func() metric.Reading { return metric.Reading{Name: name, Help: help, Value: read()} })
}

// check stops a server as it starts, and so fails every test that starts one.
func check(name, help string, labels []string) {
	if !strings.HasSuffix(help, ".") {
		panic(fmt.Sprintf("the metric %s has the help %q: say in a sentence what it means", name, help))
	}
	if slices.Contains(labels, "server") || slices.Contains(labels, "shard") {
		panic(fmt.Sprintf("the metric %s has the labels %q: the monitor adds server and shard, so choose other names", name, labels))
	}
}
