package bench

import (
	"maps"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/check"
	"github.com/tollgate-clearing/tollgate/internal/lab/load"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
)

const milli = time.Millisecond

// pretend returns the result of a made-up run, in which every payment commits 5 ms
// after its last vote unless edit changes its record or returns false to lose it.
func pretend(t *testing.T, file string, edit func(*load.Record) bool, more ...load.Record) *Result {
	t.Helper()
	w, err := workload.Parse([]byte(file))
	if err != nil {
		t.Fatal(err)
	}
	plan, dir := workload.NewPlan(w), t.TempDir()
	records, err := load.NewRecorder(dir)
	if err != nil {
		t.Fatal(err)
	}
	for n, due := range plan.PaymentTimes() {
		pay := plan.Payment(n)
		think, _ := plan.Think(&pay)
		r := load.Record{Number: n, Due: due, Sent: due, Done: due + think.Truncate(time.Microsecond) + 5*milli + time.Microsecond}
		if edit == nil || edit(&r) {
			records.Add(r)
		}
	}
	for _, r := range more {
		records.Add(r)
	}
	if err := records.Close(); err != nil {
		t.Fatal(err)
	}
	tally, err := newTally(plan, domain.NewTopology([]domain.ShardID{0}), dir, w.Duration, nil)
	if err != nil {
		t.Fatal(err)
	}
	return newResult(tally, new(meter), new(check.Report))
}

const steady = "duration: 30s\npayments: {rate: 100, arrivals: even}\n"

func within(r *load.Record, from, to time.Duration) bool { return r.Due >= from && r.Due < to }

func TestOnlyTheLongestThinkTimeIsSubtracted(t *testing.T) {
	r := pretend(t, steady+"voters: {shares: [0, 0, 1], think: {median: 50ms, sigma: 1, max: 2s}}", func(r *load.Record) bool {
		r.Sent += 3 * milli // the generator's lateness is part of the wait
		return true
	})
	if r.P50MS != 5 || r.P999MS > 5.001 || r.SendLagP99MS != 3 || r.OfferedPerS != 100 || r.CleanCommitShare != 1 {
		t.Errorf("want every wait 5 ms, a lag of 3 ms and 100/s:\n%s", &r.Figures)
	}
}

func TestTheWorstTenSecondsCannotHideInTheRun(t *testing.T) {
	// Twelve slow payments in 3,000, on either side of a multiple of ten seconds.
	r := pretend(t, steady, func(r *load.Record) bool {
		if within(r, 9940*milli, 10060*milli) || within(r, -time.Second, 0) {
			r.Done = r.Due + 700*milli
		}
		return true
	})
	if r.P99MS > 6 || r.Worst10sP99MS != 700 {
		t.Errorf("want a p99 of 5 ms, and of 700 ms in the worst 10 s:\n%s", &r.Figures)
	}
}

func TestCleanPaymentsThatDoNotCommitWaitForEver(t *testing.T) {
	for name, spoil := range map[string]func(*load.Record) bool{
		"aborted":    func(r *load.Record) bool { r.Result = load.Failed; return true },
		"unanswered": func(r *load.Record) bool { r.Result = load.Unknown; return true },
		"unrecorded": func(*load.Record) bool { return false },
	} {
		r := pretend(t, steady, func(r *load.Record) bool { return !within(r, time.Second, 1600*milli) || spoil(r) })
		if r.CleanFailed != 60 || r.CleanCommitShare != 0.98 || r.P99MS != neverMS || r.OfferedPerS != 100 {
			t.Errorf("%s: want 60 of 3,000 to wait for ever:\n%s", name, &r.Figures)
		}
	}
}

func TestABacklogIsNotThroughput(t *testing.T) {
	r := pretend(t, steady+"warmup: 0s", func(r *load.Record) bool {
		r.Done = 2 * r.Due
		return true
	})
	if r.CommittedPerS < 49 || r.CommittedPerS > 50 {
		t.Errorf("a cluster at half the pace committed %v/s, not 50", r.CommittedPerS)
	}
}

func TestOnlyCommitsWithinASecondAreTimely(t *testing.T) {
	// Everyone thinks for 2 s. The payments of ten seconds wait 0.9 s more, and those of another ten 1.1 s.
	r := pretend(t, steady+"warmup: 5s\nvoters: {shares: [0, 1], think: {median: 2s, sigma: 0, max: 2s}, timeout: 10s}", func(r *load.Record) bool {
		if within(r, 0, 10*time.Second) {
			r.Done += 900 * milli
		} else if within(r, 10*time.Second, 20*time.Second) {
			r.Done += 1100 * milli
		}
		return true
	})
	if late := 30 * (r.CommittedPerS - r.TimelyPerS); r.CommittedPerS != 100 || late < 999 || late > 1001 {
		t.Errorf("want 100 commits a second, and 1,000 that were not timely:\n%s", &r.Figures)
	}
}

func TestALeaseExcusesOnlyThePaymentsThatItMeets(t *testing.T) {
	// One payment leases the only payer from 1 s to 1.5 s. It meets those due from 0.9 s to 1.5 s.
	r := pretend(t, "duration: 3s\nsize: {businesses: 1}\npayments: {rate: 100, arrivals: even, from_business: 1}", func(r *load.Record) bool {
		if r.Due == time.Second {
			r.Leased = 500 * milli
		}
		return true
	})
	if want := map[string]int{"met_lease": 60}; !maps.Equal(r.Unclean, want) {
		t.Errorf("not clean: %v, want %v", r.Unclean, want)
	}
}

func TestALiarIsExcusedOnlyWhileItLies(t *testing.T) {
	r := pretend(t, steady+"size: {members: 1, terminals: 1}", nil,
		load.Record{Kind: load.Change, Due: 2 * time.Second, Result: load.Failed},
		load.Record{Kind: load.Change, Due: 3 * time.Second, Result: load.Succeeded})
	if want := map[string]int{"liar": 110}; !maps.Equal(r.Unclean, want) {
		t.Errorf("not clean: %v, want %v", r.Unclean, want)
	}
}
