package metrics

import (
	"maps"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/metric"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestEveryKindOfMetricReachesDescribe(t *testing.T) {
	r := NewRegistry()
	r.Counter("refused_total", "Refusals.", "reason", "class").WithLabelValues("quota", "new").Add(3)
	r.Gauge("queued", "Calls.").WithLabelValues().Set(-4)
	r.Func("cpu_us_total", "Time.", func() int64 { return 5 })
	waits := r.Histogram("wait_seconds", "Waits.", []float64{1, 2}).WithLabelValues()
	for _, seconds := range []float64{1, 1.5, 9} {
		waits.Observe(seconds)
	}

	state := new(pb.ServerState)
	if err := r.View(metric.Reading{Name: "leases", Value: 6, Labels: map[string]string{"kind": "pool"}}).Fill(state); err != nil {
		t.Fatal(err)
	}
	values := map[string]int64{`refused_total{class="new",reason="quota"}`: 3, "queued": -4, "cpu_us_total": 5, `leases{kind="pool"}`: 6}
	if !maps.Equal(state.Metrics, values) {
		t.Errorf("the metrics are %v", state.Metrics)
	}
	histogram := &pb.Histogram{Count: 3, Sum: 11.5, Buckets: []*pb.Bucket{{UpperBound: 1, Count: 1}, {UpperBound: 2, Count: 2}}}
	if !proto.Equal(state.Histograms["wait_seconds"], histogram) {
		t.Errorf("the histograms are %v", state.Histograms)
	}
}

// A metric with labels is on no page until it is first used, so a scrape could not show these faults.
func TestBadDeclarationsPanic(t *testing.T) {
	for name, declare := range map[string]func(*Registry){
		"a counter with no help":   func(r *Registry) { r.Counter("a_total", "", "reason") },
		"a gauge with no help":     func(r *Registry) { r.Gauge("a", "") },
		"a histogram with no help": func(r *Registry) { r.Histogram("a", "", nil) },
		"a function with no help":  func(r *Registry) { r.Func("a", "", nil) },
		"the monitor's label":      func(r *Registry) { r.Gauge("a", "Calls.", "shard") },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("it was accepted")
				}
			}()
			declare(NewRegistry())
		})
	}
}
