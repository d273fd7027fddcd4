package monitor

import (
	"bytes"
	"context"
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/common/expfmt"

	"github.com/tollgate-clearing/tollgate/internal/base/metric"
	"github.com/tollgate-clearing/tollgate/internal/server/metrics"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func (m *monitor) metricsPage() http.HandlerFunc {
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

// A collector measures the server once for each scrape, and adds the prefix and labels that all its metrics share.
type collector struct{ monitor *monitor }

// Describe says nothing, because the metrics are not known beforehand.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	state, view, err := c.monitor.measure(context.Background())
	if err != nil {
		out <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	labels := prometheus.Labels{"server": strconv.Itoa(int(state.Server))}
	fields := c.serverReadings(state)
	if len(state.Replicas) == 1 { // then all is about its shard, and the server's problems include the replica's
		labels["shard"] = strconv.Itoa(int(state.Shard))
		fields = append(fields, replicaReadings(state.Replicas[0])...)
	}
	fromFields := metrics.NewRegistry().View(fields...)
	for _, r := range state.Replicas {
		if len(state.Replicas) > 1 {
			fromFields.AddReplica(r.Shard, replicaReadings(r))
		}
	}
	for _, v := range []metrics.View{view, fromFields} {
		prometheus.WrapCollectorWith(labels, prometheus.WrapCollectorWithPrefix("tollgate_", v)).Collect(out)
	}
}

// serverReadings and replicaReadings return as metrics what Describe gives as fields.
func (c collector) serverReadings(state *pb.ServerState) []metric.Reading {
	return []metric.Reading{
		{Name: "health_problems", Value: int64(len(problemsOf(state))),
			Help: "How many problems `tollgate status` shows for this server and its replicas."},
		{Name: "version", Value: int64(state.Versions.GetCurrent()),
			Help: "The version of the rules that this server applies."},
		{Name: "newest_version", Value: int64(state.Versions.GetNewest()),
			Help: "The newest version that this server's release has."},
		{Name: "build_info", Value: 1, Labels: map[string]string{"release": state.Versions.GetRelease()},
			Help: "Always 1. Its label names this server's release."},
		{Name: "certificate_expiry_timestamp_seconds", Value: c.monitor.keeper.Current().Expires.Unix(),
			Help: "When this server's certificate expires."},
	}
}

func replicaReadings(r *pb.ReplicaState) []metric.Reading {
	return []metric.Reading{
		{Name: "leading", Value: oneIf(r.Role == "leader"),
			Help: "1 if this replica leads its shard."},
		{Name: "in_service", Value: oneIf(whyNotInService(r) == ""),
			Help: "1 if this replica leads, or follows a leader."},
		{Name: "rejoining", Value: oneIf(r.Role == "rejoining"),
			Help: "1 if this replica waits to hear from the others before it takes part."},
		{Name: "term", Value: int64(r.Term),
			Help: "This replica's Raft term. It rises with each election."},
		{Name: "last_index", Value: int64(r.LastIndex),
			Help: "The last entry in this replica's log."},
		{Name: "applied_index", Value: int64(r.AppliedIndex),
			Help: "The last entry that this replica has applied."},
	}
}

func oneIf(b bool) int64 {
	if b {
		return 1
	}
	return 0
}
