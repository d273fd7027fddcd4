package client

import (
	"context"
	"slices"
	"strings"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Waits say where payments' time has gone at one server. `tollgate slow --help` explains the stages.
type Waits struct {
	// Stages are by name, and count from the server's start.
	Stages map[string]Histogram
	// Slowest are of the last 30 to 60 s, in no order.
	Slowest []SlowPayment
}

// A SlowPayment is what one server saw of a payment, as its door or as its leader.
type SlowPayment struct {
	ID     PaymentID `json:"id"`
	Server uint32    `json:"server"`
	Ended  time.Time `json:"ended"`
	// WaitUS is the sum of the stages, without the one called "voters". Both are in microseconds.
	WaitUS   int64            `json:"wait_us"`
	StagesUS map[string]int64 `json:"stages_us"`
	// LastVoter is nil if there was no vote.
	LastVoter *Terminal `json:"last_voter,omitempty"`
	// AwaitedShards are those that it waited for longest. At a door, it is the coordinator.
	AwaitedShards []uint32 `json:"awaited_shards,omitempty"`
}

// Waits asks the server where payments' time has gone.
func (s *Server) Waits(ctx context.Context) (Waits, error) {
	m, err := pb.NewOperatorClient(s.channel).Describe(ctx, &pb.DescribeRequest{})
	if err != nil {
		return Waits{}, s.explain(err)
	}
	waits := Waits{Stages: map[string]Histogram{}}
	for series, h := range m.Histograms {
		if stage, ok := strings.CutPrefix(series, `stage_seconds{stage="`); ok {
			waits.Stages[strings.TrimSuffix(stage, `"}`)] = histogramFrom(h)
		}
	}
	for _, p := range m.SlowPayments {
		slow := SlowPayment{ID: idFrom(p.Id), Server: m.Server, Ended: time.UnixMicro(p.EndedAtUs),
			WaitUS: p.WaitUs, StagesUS: p.StagesUs, AwaitedShards: p.AwaitedShards}
		if p.LastVoter != nil {
			slow.LastVoter = new(terminalFrom(p.LastVoter))
		}
		waits.Slowest = append(waits.Slowest, slow)
	}
	return waits, nil
}

// A Histogram is a distribution of times, in seconds. Its zero value is empty.
type Histogram struct {
	bounds []float64
	atMost []uint64 // how many times were within each bound
	count  uint64
	sum    float64
}

func histogramFrom(m *pb.Histogram) Histogram {
	return Histogram{each(m.Buckets, (*pb.Bucket).GetUpperBound), each(m.Buckets, (*pb.Bucket).GetCount), m.Count, m.Sum}
}

// Plus adds another server's histogram of the same stage. One with other bounds, from another release, is left out.
func (h Histogram) Plus(other Histogram) Histogram {
	if h.count == 0 {
		return other
	}
	if !slices.Equal(h.bounds, other.bounds) {
		return h
	}
	sum := Histogram{h.bounds, slices.Clone(h.atMost), h.count + other.count, h.sum + other.sum}
	for i, n := range other.atMost {
		sum.atMost[i] += n
	}
	return sum
}

// Since returns what the same server has counted since an earlier reading, or since a restart that shows in the counts.
func (h Histogram) Since(earlier Histogram) Histogram {
	if h.count < earlier.count || !slices.Equal(h.bounds, earlier.bounds) {
		return h
	}
	growth := Histogram{h.bounds, slices.Clone(h.atMost), h.count - earlier.count, h.sum - earlier.sum}
	for i, n := range earlier.atMost {
		if n > h.atMost[i] {
			return h
		}
		growth.atMost[i] -= n
	}
	return growth
}

// Count returns how many times there are.
func (h Histogram) Count() uint64 { return h.count }

// Mean is exact. It is zero for an empty histogram.
func (h Histogram) Mean() float64 { return h.sum / float64(max(h.count, 1)) }

// Quantile interpolates within a bucket, as Prometheus does. It is at most the last bound, and zero for an empty histogram.
func (h Histogram) Quantile(q float64) float64 {
	if h.count == 0 {
		return 0
	}
	rank := q * float64(h.count)
	var lower, below float64
	for i, upper := range h.bounds {
		within := float64(h.atMost[i])
		if within >= rank && within > below {
			return lower + (upper-lower)*(rank-below)/(within-below)
		}
		lower = upper
		below = within
	}
	return lower
}
