package metrics

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/tollgate-clearing/tollgate/internal/base/metric"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A View is all of a server's metrics, for one scrape or one Describe. It is a prometheus.Collector.
type View struct {
	instruments *prometheus.Registry
	readings    []metric.Reading
	byShard     map[uint32][]metric.Reading // of a server with several replicas
}

// View returns the registry's metrics together with readings that were taken elsewhere.
func (r *Registry) View(readings ...metric.Reading) View {
	readings = slices.Clone(readings)
	for _, read := range r.readers {
		readings = append(readings, read())
	}
	return View{r.instruments, readings, map[uint32][]metric.Reading{}}
}

// AddReplica adds the readings of one of several replicas. They are labelled with its shard.
func (v View) AddReplica(shard uint32, readings []metric.Reading) { v.byShard[shard] = readings }

// Describe says nothing, because the readings are not known beforehand.
func (View) Describe(chan<- *prometheus.Desc) {}

// Collect sends every metric.
func (v View) Collect(out chan<- prometheus.Metric) {
	v.instruments.Collect(out)
	collect(out, v.readings)
	for shard, readings := range v.byShard {
		labels := prometheus.Labels{"shard": fmt.Sprint(shard)}
		prometheus.WrapCollectorWith(labels, NewRegistry().View(readings...)).Collect(out)
	}
}

func collect(out chan<- prometheus.Metric, readings []metric.Reading) {
	for _, r := range readings {
		kind := prometheus.GaugeValue
		if strings.HasSuffix(r.Name, "_total") {
			kind = prometheus.CounterValue
		}
		name, perUnit := inBaseUnit(r.Name)
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, r.Help, nil, r.Labels), kind, float64(r.Value)/perUnit)
	}
}

// inBaseUnit renames a metric of time to seconds, as Prometheus expects.
func inBaseUnit(metric string) (name string, perUnit float64) {
	stem := strings.TrimSuffix(metric, "_total")
	for unit, perSecond := range map[string]float64{"_us": 1e6, "_ms": 1e3} {
		if bare, ok := strings.CutSuffix(stem, unit); ok {
			return bare + "_seconds" + metric[len(stem):], perSecond
		}
	}
	return metric, 1
}

// Fill sets a state's metrics and histograms.
func (v View) Fill(state *pb.ServerState) error {
	families, err := v.instruments.Gather()
	if err != nil {
		return fmt.Errorf("gather the metrics: %w", err)
	}
	state.Metrics = map[string]int64{}
	state.Histograms = map[string]*pb.Histogram{}
	for _, r := range v.readings {
		state.Metrics[key(r.Name, r.Labels)] = r.Value
	}
	for _, replica := range state.Replicas {
		replica.Metrics = map[string]int64{}
		for _, r := range v.byShard[replica.Shard] {
			replica.Metrics[key(r.Name, r.Labels)] = r.Value
			if strings.HasSuffix(r.Name, "_total") {
				state.Metrics[key(r.Name, r.Labels)] += r.Value
			}
		}
	}
	for _, family := range families {
		for _, m := range family.Metric {
			labels := map[string]string{}
			for _, label := range m.Label {
				labels[label.GetName()] = label.GetValue()
			}
			name := key(family.GetName(), labels)
			switch family.GetType() {
			case dto.MetricType_COUNTER:
				state.Metrics[name] = int64(m.Counter.GetValue())
			case dto.MetricType_GAUGE:
				state.Metrics[name] = int64(math.Round(m.Gauge.GetValue()))
			case dto.MetricType_HISTOGRAM:
				state.Histograms[name] = histogramOut(m.Histogram)
			}
		}
	}
	if len(state.Replicas) == 1 {
		state.Replicas[0].Metrics = state.Metrics
	}
	return nil
}

// key spells a series as Prometheus does: name{a="x",b="y"}.
func key(name string, labels map[string]string) string {
	if len(labels) == 0 {
		return name
	}
	var pairs []string
	for _, label := range slices.Sorted(maps.Keys(labels)) {
		pairs = append(pairs, fmt.Sprintf("%s=%q", label, labels[label]))
	}
	return name + "{" + strings.Join(pairs, ",") + "}"
}

func histogramOut(h *dto.Histogram) *pb.Histogram {
	out := &pb.Histogram{Count: h.GetSampleCount(), Sum: h.GetSampleSum()}
	for _, bucket := range h.Bucket {
		out.Buckets = append(out.Buckets, &pb.Bucket{UpperBound: bucket.GetUpperBound(), Count: bucket.GetCumulativeCount()})
	}
	return out
}
