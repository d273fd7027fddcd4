package monitor

import (
	"bytes"
	"context"
	"net/http"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/common/expfmt"

	"github.com/tollgate-clearing/tollgate/internal/server/door"
)

func (m *monitor) metrics() http.HandlerFunc {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{m}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	page := shared(func() ([]byte, error) { return render(registry) })
	return func(w http.ResponseWriter, _ *http.Request) {
		text, err := page()
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		w.Header().Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
		w.Header().Set("Content-Length", strconv.Itoa(len(text)))
		w.Write(text)
	}
}

func render(registry *prometheus.Registry) ([]byte, error) {
	families, err := registry.Gather()
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(&text, family); err != nil {
			return nil, err
		}
	}
	return text.Bytes(), nil
}

// A collector turns one Describe into metrics. So there is one list of figures,
// for the command line, the console and Prometheus, and scraping adds nothing to a payment's path.
type collector struct{ monitor *monitor }

// Describe says nothing, because the figures are not known beforehand.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	state, err := c.monitor.describe(context.Background())
	if err != nil {
		out <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	labels := prometheus.Labels{"server": strconv.Itoa(int(state.Server)), "shard": strconv.Itoa(int(state.Shard))}
	desc := func(name, help string) *prometheus.Desc {
		return prometheus.NewDesc("tollgate_"+name, help, nil, labels)
	}
	emit := func(name, help string, value float64) {
		kind := prometheus.GaugeValue
		if strings.HasSuffix(name, "_total") {
			kind = prometheus.CounterValue
		}
		out <- prometheus.MustNewConstMetric(desc(name, help), kind, value)
	}

	emit("leading", "1 if this replica leads its shard.", oneIf(state.Role == "leader"))
	emit("in_service", "1 if this replica leads, or follows a leader.", oneIf(state.Leader != 0 && (state.Role == "leader" || state.Role == "follower")))
	emit("rejoining", "1 if this replica waits to hear from the others before it takes part.", oneIf(state.Role == "rejoining"))
	emit("health_problems", "How many health problems `tollgate status` shows for this server.", float64(len(state.HealthProblems)))
	emit("term", "The Raft term.", float64(state.Term))
	emit("last_index", "The last entry in this replica's log.", float64(state.LastIndex))
	emit("applied_index", "The last entry that this replica has applied.", float64(state.AppliedIndex))
	emit("version", "The version of the rules that this replica applies.", float64(state.Versions.GetCurrent()))
	emit("newest_version", "The newest version that this server's release has.", float64(state.Versions.GetNewest()))
	out <- prometheus.MustNewConstMetric(prometheus.NewDesc("tollgate_build_info", "Always 1. Its label names this server's release.", []string{"release"}, labels),
		prometheus.GaugeValue, 1, state.Versions.GetRelease())
	emit("certificate_expiry_timestamp_seconds", "When this server's certificate expires.", float64(c.monitor.keeper.Current().Expires.Unix()))

	buckets := make(map[float64]uint64)
	inHistogram := map[string]bool{door.WaitCount: true, door.WaitSum: true}
	for _, bound := range door.WaitBounds {
		buckets[bound.Seconds()] = uint64(state.Metrics[door.WaitBucket(bound)])
		inHistogram[door.WaitBucket(bound)] = true
	}
	out <- prometheus.MustNewConstHistogram(desc("wait_seconds", "From a payment's last yes reaching this door to its answer."),
		uint64(state.Metrics[door.WaitCount]), float64(state.Metrics[door.WaitSum])/1e6, buckets)

	for metric, value := range state.Metrics {
		if !inHistogram[metric] {
			name, perUnit := inBaseUnit(metric)
			emit(name, "The figure "+metric+" of Operator.Describe.", float64(value)/perUnit)
		}
	}
}

// inBaseUnit renames a figure of time to seconds, as Prometheus expects.
func inBaseUnit(metric string) (name string, perUnit float64) {
	stem := strings.TrimSuffix(metric, "_total")
	for unit, perSecond := range map[string]float64{"_us": 1e6, "_ms": 1e3} {
		if bare, ok := strings.CutSuffix(stem, unit); ok {
			return bare + "_seconds" + metric[len(stem):], perSecond
		}
	}
	return metric, 1
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
