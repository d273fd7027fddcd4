package bench

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/exactjson"
	"github.com/tollgate-clearing/tollgate/internal/lab/check"
)

// A Result is what a run showed.
type Result struct {
	Figures
	// Workload is the workload file with every default and flag filled in.
	Workload string `json:"workload"`
	// Origin is the end of the warm-up, from which Seconds count.
	Origin  time.Time     `json:"origin"`
	Seconds []Second      `json:"seconds"`
	Report  *check.Report `json:"-"`
}

// Save writes the result to a file, as JSON.
func (r *Result) Save(file string) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(file, append(exactjson.Quote(text), '\n'), 0o644)
}

// Figures sum up a run. workloads/README.md defines each.
type Figures struct {
	Violations int `json:"violations"`
	Committed  int `json:"committed"`

	OfferedPerS      float64 `json:"offered_per_s"`
	CommittedPerS    float64 `json:"committed_per_s"`
	TimelyPerS       float64 `json:"timely_per_s"`
	CleanCommitShare float64 `json:"clean_commit_share"`
	Waits
	Worst10sP99MS     float64 `json:"worst_10s_p99_ms"`
	MedianSecondP99MS float64 `json:"median_second_p99_ms"`
	SendLagP99MS      float64 `json:"send_lag_p99_ms"`
	SendLagMaxMS      float64 `json:"send_lag_max_ms"`

	ServerCPUUSPerCommit      float64 `json:"server_cpu_us_per_commit"`
	PacketsPerCommit          float64 `json:"packets_per_commit"`
	SyncsPerCommit            float64 `json:"syncs_per_commit"`
	MessagesPerCommit         float64 `json:"messages_per_commit"`
	Plain2PCMessagesPerCommit float64 `json:"plain_2pc_messages_per_commit"`
	ServerRSSMaxMB            float64 `json:"server_rss_max_mb"`
	ServerCores               float64 `json:"server_cores"`

	GeneratorCPUUSPerCommit float64 `json:"generator_cpu_us_per_commit"`
	GeneratorCores          float64 `json:"generator_cores"`

	// Previews marks a run whose voters asked for them, and whose waits are therefore not those of default clients.
	Previews bool `json:"previews,omitzero"`

	WarmupS   float64 `json:"warmup_s"`
	DurationS float64 `json:"duration_s"`
	// Clean counts the timed payments that were clean, and CleanFailed those of them that did not commit.
	Clean       int `json:"clean"`
	CleanFailed int `json:"clean_failed"`
	// Unclean counts the other timed payments, by reason.
	Unclean map[string]int `json:"unclean"`
	// Lies counts what misbehaving terminals really did, by lie.
	Lies         map[string]int     `json:"lies"`
	P99MSByClass map[string]float64 `json:"p99_ms_by_class"`
	Floor        *Floor             `json:"floor,omitempty"`
}

// Waits are quantiles of the wait of clean payments. An infinite one is neverMS.
type Waits struct {
	P50MS  float64 `json:"p50_ms"`
	P99MS  float64 `json:"p99_ms"`
	P999MS float64 `json:"p999_ms"`
}

func waitsOf(samples ...sample) Waits {
	return Waits{quantile(0.5, samples...), quantile(0.99, samples...), quantile(0.999, samples...)}
}

// A Second describes the payments that were due in one second of a run.
type Second struct {
	Second  int `json:"second"`
	Offered int `json:"offered"`
	Clean   int `json:"clean"`
	// Failed counts the clean ones that never committed.
	Failed int `json:"failed"`
	Waits
	// Next10sP999MS is of the payments due in this second and the nine after, as a fault's target is.
	Next10sP999MS float64 `json:"next_10s_p999_ms"`
	// These are about the second itself, whenever the payments were due.
	Committed      int     `json:"committed"`
	Timely         int     `json:"timely"`
	ServerCores    float64 `json:"server_cores"`
	ServerRSSMaxMB float64 `json:"server_rss_max_mb"`
}

func newResult(t *tally, m *meter, report *check.Report) *Result {
	r := &Result{Seconds: t.seconds, Report: report}
	var offered, committed, inTime, messages float64
	var servers usage
	for i := range r.Seconds {
		s := &r.Seconds[i]
		var used usage
		s.Second = i
		s.Waits = waitsOf(t.waits[i])
		s.Next10sP999MS = quantile(0.999, t.waits[i:min(i+10, len(t.waits))]...)
		for _, g := range m.gauges {
			used = used.plus(1, g.used[i])
			s.ServerRSSMaxMB = max(s.ServerRSSMaxMB, float64(g.rss[i]>>20))
		}
		s.ServerCores = ratio(used.cpuUS, 1e6)
		offered += float64(s.Offered)
		committed += float64(s.Committed)
		inTime += float64(s.Timely)
		servers = servers.plus(1, used)
		r.Clean += s.Clean
		r.CleanFailed += s.Failed
	}
	for _, g := range m.gauges {
		messages += float64(g.messages)
		for _, rss := range g.rss {
			r.ServerRSSMaxMB = max(r.ServerRSSMaxMB, float64(rss>>20))
		}
	}

	r.Previews = t.plan.Previews
	r.Violations = report.Violations
	r.Committed = report.Committed
	r.WarmupS = t.plan.Warmup.Seconds()
	r.DurationS = t.end.Seconds()
	r.OfferedPerS = ratio(offered, r.DurationS)
	r.CommittedPerS = ratio(committed, r.DurationS)
	r.TimelyPerS = ratio(inTime, r.DurationS)
	r.CleanCommitShare = float64(r.Clean-r.CleanFailed) / float64(max(r.Clean, 1))
	r.Waits = waitsOf(t.waits...)
	r.Worst10sP99MS = worstP99(t.waits)
	r.MedianSecondP99MS = medianP99(t.waits)
	r.SendLagP99MS = quantile(0.99, t.lag)
	r.SendLagMaxMS = quantile(1, t.lag)
	r.ServerCPUUSPerCommit = ratio(servers.cpuUS, committed)
	r.PacketsPerCommit = ratio(servers.packets, committed)
	r.SyncsPerCommit = ratio(servers.syncs, committed)
	r.ServerCores = ratio(servers.cpuUS/1e6, r.DurationS)
	r.GeneratorCPUUSPerCommit = ratio(float64(t.generatorCPU.Microseconds()), committed)
	r.GeneratorCores = ratio(t.generatorCPU.Seconds(), r.DurationS)
	r.MessagesPerCommit = ratio(messages, float64(r.Committed))
	r.Plain2PCMessagesPerCommit = ratio(float64(t.plainMessages), float64(r.Committed))
	r.Unclean = t.unclean
	r.Lies = t.lies
	r.P99MSByClass = map[string]float64{}
	for name, class := range t.classes {
		r.P99MSByClass[name] = quantile(0.99, *class)
	}
	return r
}

// ratio divides, to three decimal places. It gives zero when there is nothing to divide by.
func ratio(a, b float64) float64 {
	if b <= 0 {
		return 0
	}
	return math.Round(1000*a/b) / 1000
}

// String sums up the run for people.
func (f *Figures) String() string {
	var b strings.Builder
	line := func(name, format string, args ...any) {
		fmt.Fprintf(&b, "%-11s %s\n", name, fmt.Sprintf(format, args...))
	}
	count := func(n int) string { return fmt.Sprint(n) }
	line("payments", "%.0f/s offered, %.0f/s committed, over %.4g s after %.4g s of warm-up", f.OfferedPerS, f.CommittedPerS, f.DurationS, f.WarmupS)
	if f.TimelyPerS < f.CommittedPerS {
		line("timely", "%.0f/s committed within %v of being due, less thinking", f.TimelyPerS, timely)
	}
	if f.Previews {
		line("previews", "voters asked for them, so these are not the waits of default clients")
	}
	line("clean", "%d, of which %d did not commit (%.3f%% did)", f.Clean, f.CleanFailed, 100*f.CleanCommitShare)
	line("not clean", "%s", list(f.Unclean, count))
	line("lies told", "%s", list(f.Lies, count))
	line("wait", "p50 %s, p99 %s, p99.9 %s; p99 in the worst 10 s %s, and in the median second %s", ms(f.P50MS), ms(f.P99MS), ms(f.P999MS), ms(f.Worst10sP99MS), ms(f.MedianSecondP99MS))
	if floor := f.Floor; floor != nil {
		line("floor", "p50 %s, p99 %s, in %d bare probes; %d more were lost. The stages are of those and of %d payments",
			ms(floor.P50MS), ms(floor.P99MS), floor.Probes, floor.Lost, floor.Traced)
		b.WriteString(floor.table())
	}
	line("p99 of", "%s", list(f.P99MSByClass, ms))
	line("servers", "%.2f cores; a commit took %.0f µs, %.2f packets and %.2f syncs; the largest took %.0f MiB",
		f.ServerCores, f.ServerCPUUSPerCommit, f.PacketsPerCommit, f.SyncsPerCommit, f.ServerRSSMaxMB)
	line("messages", "%.2f a commit; plain two-phase commit would send %.2f", f.MessagesPerCommit, f.Plain2PCMessagesPerCommit)
	line("generator", "%.1f cores, %.0f µs a commit; p99 send lag %s", f.GeneratorCores, f.GeneratorCPUUSPerCommit, ms(f.SendLagP99MS))
	return b.String()
}

func ms(wait float64) string {
	if wait >= neverMS {
		return "never"
	}
	return fmt.Sprintf("%.1f ms", wait)
}

func list[V any](m map[string]V, show func(V) string) string {
	if len(m) == 0 {
		return "none"
	}
	var items []string
	for _, name := range slices.Sorted(maps.Keys(m)) {
		items = append(items, name+" "+show(m[name]))
	}
	return strings.Join(items, ", ")
}
