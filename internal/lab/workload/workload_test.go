package workload

import (
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func load(t testing.TB, name string) *Plan {
	t.Helper()
	w, err := Load(filepath.Join("../../../workloads", name))
	if err != nil {
		t.Fatal(err)
	}
	return NewPlan(w)
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance {
		t.Errorf("%s = %.4f, want %.4f ± %v", what, got, want, tolerance)
	}
}

func TestPeakIsTheReferenceMix(t *testing.T) {
	const n = 200_000
	plan := load(t, "peak.yaml")
	size := &plan.Size
	share := map[string]float64{}
	count := func(what string, is bool) {
		if is {
			share[what] += 1.0 / n
		}
	}
	var thinks []time.Duration
	for i := range uint64(n) {
		pay := plan.Payment(i)
		credits := func(p place) bool {
			return slices.ContainsFunc(pay.Legs(), func(l Leg) bool { return l.Account == size.account(p) })
		}
		count("by gateway", size.IsGateway(pay.Proposer))
		count("by payee", pay.Legs()[0].Signer != pay.Proposer)
		count("two payers", pay.Legs()[1].Amount < 0)
		count("fee", credits(feePlace))
		count("busiest merchant", credits(size.merchant(0)))
		count("busiest business", pay.Payer() == size.account(size.business(0)))
		count("leased", pay.Leased)
		count("no voter", len(pay.Voters()) == 0)
		count("one voter", len(pay.Voters()) == 1)
		count("more voters", len(pay.Voters()) > 1)
		count("liar", plan.Lie(Party(size.Gateways+int(i))) != Honest)
		think, _ := plan.Vote(i, 7)
		thinks = append(thinks, think)
	}
	for what, want := range map[string]float64{
		"by gateway": 0.5, "by payee": 0.3, "two payers": 0.1, "fee": 0.5, "leased": 0.02, "liar": 0.01,
		"no voter": 0.3, "one voter": 0.6, "more voters": 0.1,
		// One over the sum of k^-0.99, for k up to 200,000 and up to 10,000.
		"busiest merchant": 1 / 13.56, "busiest business": 0.1 / 10.22,
	} {
		near(t, what, share[what], want, 0.001+want/50)
	}
	slices.Sort(thinks)
	near(t, "median think time", thinks[n/2].Seconds(), 0.05, 0.001)
	near(t, "longest think time", thinks[n-1].Seconds(), 2, 0)
}

func TestEveryShippedWorkloadPlansValidPayments(t *testing.T) {
	paths, _ := filepath.Glob("../../../workloads/*.yaml")
	if len(paths) == 0 {
		t.Fatal("no workloads found")
	}
	for _, path := range paths {
		plan := load(t, filepath.Base(path))
		runs := plan.Size.Runs()
		for n := range uint64(5000) {
			pay := plan.Payment(n)
			sum, seen := int64(0), map[domain.AccountID]bool{}
			for _, leg := range pay.Legs() {
				run := runs[plan.Size.Terminal(leg.Signer).Member()-1]
				owned := leg.Account >= run.First && leg.Account < run.First+domain.AccountID(run.Count)
				if leg.Amount == 0 || seen[leg.Account] || leg.Amount < 0 && !owned || int(leg.Account) > plan.Size.Accounts {
					t.Fatalf("%s: bad leg %+v in %+v", path, leg, pay)
				}
				sum += leg.Amount
				seen[leg.Account] = true
			}
			back, ok := plan.Size.Party(plan.Size.Terminal(pay.Proposer))
			if sum != 0 || plan.Proposer(n) != pay.Proposer || !ok || back != pay.Proposer {
				t.Fatalf("%s: bad payment %+v", path, pay)
			}
		}

		text, _ := plan.Text()
		again, err := Parse(text)
		if err != nil {
			t.Fatalf("%s does not survive being written out: %v", path, err)
		}
		if a, b := plan.Payment(9), NewPlan(again).Payment(9); !reflect.DeepEqual(a, b) {
			t.Errorf("%s written out plans %+v, not %+v", path, b, a)
		}
	}
}

func TestArrivalsFollowTheRate(t *testing.T) {
	for _, kind := range []string{"poisson", "even"} {
		w, err := Parse([]byte(`
warmup: 1s
duration: 3s
payments:
  arrivals: ` + kind + `
  rate: [{at: 0s, per_second: 10000}, {at: 1s, per_second: 30000}, {at: 2s, per_second: 30000}, {at: 2s, per_second: 0}]`))
		if err != nil {
			t.Fatal(err)
		}
		var got [4]float64
		for _, at := range NewPlan(w).PaymentTimes() {
			got[(at+time.Second)/time.Second]++
		}
		for second, want := range []float64{10_000, 20_000, 30_000, 0} {
			near(t, kind+" arrivals", got[second], want, want/30)
		}
	}
}

func TestSetRateKeepsTheMix(t *testing.T) {
	w := load(t, "peak.yaml").Workload
	w.SetRate(4000)
	near(t, "payments", w.Payments.Rate.At(0), 4000, 1e-6)
	near(t, "status reads", w.Reads.Status.At(0), 200, 1e-6)
}

func TestMistakesAreExplained(t *testing.T) {
	for text, want := range map[string]string{
		"payments: {by_payee: 30}":                 "payments.by_payee is 30: a share is from 0 to 1",
		"payments: {rte: 5}":                       "line 1: field rte not found",
		"payments: {rate: fast}":                   "a rate is a number, or a list",
		"payments: {by_gateway: 0.5}":              "size.gateways is 0: each of the 4 members needs one",
		"voters: {shares: [0.5, 0.4]}":             "add up to 0.9",
		"liars: {lies: [cheat]}":                   `no lie is called "cheat": choose from`,
		"size: {accounts: 50}":                     "size.accounts is 50: it must be at least 203",
		"reads: {status: [{at: 2s}, {at: 1s}]}":    "put them in order",
		"voters: {think: {median: 1s, sigma: 1}} ": "voters.think.max is 0s",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s\n got: %v\nwant: %s", text, err, want)
		}
	}
}

func BenchmarkPayment(b *testing.B) {
	plan := load(b, "peak.yaml")
	for n := uint64(0); b.Loop(); n++ {
		plan.Payment(n)
	}
}

func BenchmarkProposer(b *testing.B) {
	plan := load(b, "peak.yaml")
	for n := uint64(0); b.Loop(); n++ {
		plan.Proposer(n)
	}
}

func TestTheDocumentedDefaultsAreTheDefaults(t *testing.T) {
	doc, err := os.ReadFile("../../../workloads/README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, text, _ := strings.Cut(string(doc), "```yaml")
	text, _, _ = strings.Cut(text, "```")
	got, err := Parse([]byte(text))
	want := Default()
	want.Payments.Rate = Steady(0)
	want.Pools.Rate = Steady(0)
	want.Reads = Reads{Steady(0), Steady(0)}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("documented: %+v, %v\n   default: %+v", got, err, want)
	}
}

func TestASmallWorkloadHasItsShareOfEachLie(t *testing.T) {
	for share, want := range map[float64][5]int{0.01: {594, 2, 2, 1, 1}, 1.0 / 3: {400, 50, 50, 50, 50}, 1: {0, 150, 150, 150, 150}} {
		w := Default()
		w.Size.Terminals = 600
		w.Liars.Terminals = share
		var got [5]int
		for p := range Party(600) {
			got[w.Lie(p)]++
		}
		if got != want {
			t.Errorf("a share of %v gives %v honest terminals and liars, not %v", share, got, want)
		}
	}
}
