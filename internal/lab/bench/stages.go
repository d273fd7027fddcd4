package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/floor"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	"github.com/tollgate-clearing/tollgate/internal/node/trace"
)

// A breakdown divides a wait into parts that add up to it: the three below, and then the servers' stages.
type breakdown [atServers + trace.Answer + 1]time.Duration

const (
	generatorLate = iota
	acquiring     // a lease, before the proposal
	toDoor        // and back: whatever no server saw
	atServers
)

func stageName(part int) string {
	if part < atServers {
		return [...]string{"generator", "lease", "terminal"}[part]
	}
	return trace.Stages[part-atServers].Name
}

func breakdownOfProbe(t floor.Times) breakdown {
	return breakdown{toDoor: t.Terminal, atServers + trace.Door: t.Door, atServers + trace.Log: t.Log, atServers + trace.Voters: t.Voters,
		atServers + trace.VoteLog: t.VoteLog, atServers + trace.Prepare: t.Prepare, atServers + trace.Deliver: t.Deliver}
}

func (b *breakdown) total() (sum time.Duration) {
	for _, part := range b {
		sum += part
	}
	return sum
}

// around returns the mean, in milliseconds, of each part of the waits that rank nearest to a quantile. Unlike
// the quantiles of the parts, these add up. The waits must be sorted.
func around(q float64, waits []breakdown) (mean [len(breakdown{})]float64) {
	spread, count := min(0.05, (1-q)/2), float64(len(waits))
	near := waits[int((q-spread)*count):int(math.Ceil((q+spread)*count))]
	for part := range mean {
		var sum time.Duration
		for _, wait := range near {
			sum += wait[part]
		}
		mean[part] = ratio(sum.Seconds()*1000, float64(len(near)))
	}
	return mean
}

// A Stage is one part of the wait of the payments near the p50 and the p99, and of the floor's probes near theirs.
type Stage struct {
	Name       string  `json:"name"`
	P50MS      float64 `json:"p50_ms"`
	P99MS      float64 `json:"p99_ms"`
	FloorP50MS float64 `json:"floor_p50_ms"`
	FloorP99MS float64 `json:"floor_p99_ms"`
}

// A Floor is the wait of bare probes, and an account of the payments' wait beside theirs.
type Floor struct {
	Waits
	Probes int `json:"probes"`
	// Lost counts the further probes that a station did not answer.
	Lost int `json:"lost"`
	// Traced counts the clean payments whose stages are known.
	Traced int     `json:"traced"`
	Stages []Stage `json:"stages"`
}

func newFloor(payments, probes []breakdown, lost int) *Floor {
	for _, waits := range [][]breakdown{payments, probes} {
		slices.SortFunc(waits, func(a, b breakdown) int { return cmp.Compare(a.total(), b.total()) })
	}
	var totals sample
	for _, probe := range probes {
		totals.add(probe.total())
	}
	f := &Floor{Waits: waitsOf(totals), Probes: len(probes), Lost: lost, Traced: len(payments)}
	p50, p99 := around(0.5, payments), around(0.99, payments)
	floorP50, floorP99 := around(0.5, probes), around(0.99, probes)
	for part := range p50 {
		f.Stages = append(f.Stages, Stage{stageName(part), p50[part], p99[part], floorP50[part], floorP99[part]})
	}
	return f
}

// table shows each stage, and how much of it is above the floor.
func (f *Floor) table() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%-22s %7s %7s %7s  %7s %7s %7s\n", "stages      in ms, near", "p50", "floor", "above", "p99", "floor", "above")
	row := func(s Stage) {
		fmt.Fprintf(&b, "%11s %-11s %7.1f %7.1f %7.1f  %7.1f %7.1f %7.1f\n", "", s.Name,
			s.P50MS, s.FloorP50MS, s.P50MS-s.FloorP50MS, s.P99MS, s.FloorP99MS, s.P99MS-s.FloorP99MS)
	}
	all := Stage{Name: "all"}
	for _, s := range f.Stages {
		row(s)
		all = Stage{all.Name, all.P50MS + s.P50MS, all.P99MS + s.P99MS, all.FloorP50MS + s.FloorP50MS, all.FloorP99MS + s.FloorP99MS}
	}
	row(all)
	return b.String()
}

// traces are the servers' stages of the sampled payments, by number.
type traces map[uint64]breakdown

const fetchSamplesEvery = 2 * time.Second

// fetchTraces gathers every server's samples until ctx ends, and then once more. Servers are asked at different moments,
// and one that does not answer leaves a gap.
func (l *Load) fetchTraces(ctx context.Context) traces {
	var (
		all     = traces{}
		mu      sync.Mutex
		servers sync.WaitGroup
	)
	take := func(page io.Reader) error {
		var samples []trace.Sample
		err := json.NewDecoder(page).Decode(&samples)
		mu.Lock()
		defer mu.Unlock()
		for _, s := range samples {
			known := all[workload.Number(s.Key)]
			for stage, took := range s.Stages {
				known[atServers+stage] = max(known[atServers+stage], took)
			}
			all[workload.Number(s.Key)] = known
		}
		return err
	}
	present := l.target.Config.Present()
	for i, server := range present {
		fetch := func() {
			ctx, cancel := context.WithTimeout(context.Background(), fetchSamplesEvery)
			defer cancel()
			_ = localcluster.Fetch(ctx, l.target.Operator, server.Monitor, "/debug/payments", take) // the gap shows in the count of those traced
		}
		servers.Go(func() {
			fetch()
			pause := fetchSamplesEvery * time.Duration(i+1) / time.Duration(len(present))
			for ctx.Err() == nil {
				select {
				case <-ctx.Done():
				case <-time.After(pause):
				}
				fetch()
				pause = fetchSamplesEvery
			}
		})
	}
	servers.Wait()
	return all
}

// divide returns the parts of a payment's wait, if both its door and its leader sampled it.
func (t traces) divide(number uint64, seen Timed) (b breakdown, known bool) {
	b = t[number]
	if b[atServers+trace.Door] == 0 || b[atServers+trace.Log] == 0 {
		return b, false
	}
	b[generatorLate] = seen.Late
	b[acquiring] = seen.Acquiring
	b[atServers+trace.Voters] -= seen.Think
	b[toDoor] = seen.Wait - b.total()
	return b, true
}
