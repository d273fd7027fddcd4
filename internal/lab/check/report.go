package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// A Rule is one consequence of a promise that a history can break.
type Rule string

// The rules, each under the promise that it follows from.
const (
	OneOutcome     Rule = "atomicity/one-outcome"
	OneTerms       Rule = "atomicity/one-terms"
	EveryYes       Rule = "atomicity/every-yes"
	NoMeansNo      Rule = "atomicity/no-means-no"
	Binding        Rule = "atomicity/binding"
	Captured       Rule = "atomicity/captured"
	Refunded       Rule = "atomicity/refunded"
	Drawn          Rule = "atomicity/drawn"
	NoCause        Rule = "atomicity/effect-without-cause"
	SoundTerms     Rule = "atomicity/sound-terms"
	Floor          Rule = "atomicity/floor"
	Remembered     Rule = "durability/remembered"
	Balance        Rule = "durability/balance"
	Decided        Rule = "termination/decided"
	Answered       Rule = "termination/answered"
	NothingHeld    Rule = "termination/nothing-held"
	OneHolder      Rule = "exclusion/one-holder"
	RisingTokens   Rule = "exclusion/rising-tokens"
	FullTerm       Rule = "exclusion/full-term"
	Fenced         Rule = "exclusion/fenced"
	LeasedAccount  Rule = "exclusion/leased-account"
	Linearizable   Rule = "exclusion/linearizable-value"
	FirstCome      Rule = "fairness/first-come"
	Served         Rule = "fairness/served"
	OnlyTheParties Rule = "trust/only-the-parties"
	Frozen         Rule = "trust/frozen"
	Closed         Rule = "trust/closed"
	Confined       Rule = "trust/confined"
)

// examplesPerRule bounds the breaches that are described. All are counted.
const examplesPerRule = 5

// A Breach is one violation, with the events that show it.
type Breach struct {
	Rule    Rule
	Subject string
	Detail  string
	Events  []string
}

func (b Breach) String() string {
	lines := append([]string{fmt.Sprintf("%s: %s: %s", b.Rule, b.Subject, b.Detail)}, b.Events...)
	return strings.Join(lines, "\n    ")
}

// A Report is the verdict on a history, and what was seen on the way.
type Report struct {
	// KeptIn is the folder of a history that has violations, if whoever made it has kept it.
	KeptIn string `json:"-"`

	Violations int
	Broken     map[Rule]int
	Examples   []Breach
	ClockError time.Duration

	Attempts    int
	Unanswered  int           // the caller waited past the deadline, and got nothing
	LateAnswers int           // answered, past the deadline
	RefusalMax  time.Duration // the slowest answer of refused or unknown

	Committed, Aborted int
	Unresolved         int // may have been logged, and nobody learnt the outcome

	// DecideOverrunMax is the longest from a vote deadline until every shard had
	// the outcome: by the coordinator's own times, or by a later answer of
	// pending, whichever is worse.
	DecideOverrunMax time.Duration

	BalanceReads  int // compared with the payments
	FinalBalances int // accounts whose last read was of the final state

	Leases              int
	PeakHolders         int // of one resource, at one moment, for certain
	PeakWaiters         int
	FencedWrites        int // accepted
	StaleWritesSent     int // under a token that was certainly ended, invented or borrowed
	StaleWritesAccepted int
	ValueOperations     int // checked for linearizability
	ValuesUnchecked     int // on which the search ran out of time
	FIFOInversions      int // waiters that were overtaken
	StarvedWaiters      int
}

// Figures returns the report under the names that bench and drills print.
func (r *Report) Figures() map[string]any {
	ms := func(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
	return map[string]any{
		"violations":            r.Violations,
		"attempts":              r.Attempts,
		"unanswered":            r.Unanswered,
		"late_answers":          r.LateAnswers,
		"refusal_max_ms":        ms(r.RefusalMax),
		"committed":             r.Committed,
		"aborted":               r.Aborted,
		"unresolved":            r.Unresolved,
		"decide_overrun_max_ms": ms(r.DecideOverrunMax),
		"balance_reads":         r.BalanceReads,
		"final_balances":        r.FinalBalances,
		"leases":                r.Leases,
		"peak_holders":          r.PeakHolders,
		"peak_waiters":          r.PeakWaiters,
		"fenced_writes":         r.FencedWrites,
		"stale_writes_sent":     r.StaleWritesSent,
		"stale_writes_accepted": r.StaleWritesAccepted,
		"value_operations":      r.ValueOperations,
		"values_unchecked":      r.ValuesUnchecked,
		"fifo_inversions":       r.FIFOInversions,
		"starved_waiters":       r.StarvedWaiters,
	}
}

func (r *Report) String() string {
	var b strings.Builder
	for _, example := range r.Examples {
		fmt.Fprintln(&b, example)
	}
	for _, rule := range slices.Sorted(maps.Keys(r.Broken)) {
		fmt.Fprintf(&b, "%s: %d\n", rule, r.Broken[rule])
	}
	if r.KeptIn != "" {
		fmt.Fprintln(&b, "The history is kept in", r.KeptIn)
	}
	fmt.Fprintf(&b, "%d violations in %d attempts: %d payments committed, %d aborted, %d unresolved; %d final balances; %d leases",
		r.Violations, r.Attempts, r.Committed, r.Aborted, r.Unresolved, r.FinalBalances, r.Leases)
	if r.ValuesUnchecked > 0 {
		fmt.Fprintf(&b, "; %d operations on values could not be checked in time", r.ValuesUnchecked)
	}
	return b.String()
}

// breach counts a violation, and describes it if it is among its rule's first.
func (r *Report) breach(rule Rule, subject fmt.Stringer, events []*event, format string, args ...any) {
	if r.Broken == nil {
		r.Broken = map[Rule]int{}
	}
	r.Violations++
	r.Broken[rule]++
	if r.Broken[rule] > examplesPerRule {
		return
	}
	b := Breach{Rule: rule, Subject: subject.String(), Detail: fmt.Sprintf(format, args...)}
	const shown = 24
	for _, e := range events[:min(len(events), shown)] {
		if e != nil {
			b.Events = append(b.Events, e.String())
		}
	}
	if len(events) > shown {
		b.Events = append(b.Events, fmt.Sprintf("and %d more", len(events)-shown))
	}
	r.Examples = append(r.Examples, b)
}

func (r *Report) merge(o *Report) {
	if r.Broken == nil {
		r.Broken = map[Rule]int{}
	}
	shown := maps.Clone(r.Broken)
	for _, example := range o.Examples {
		shown[example.Rule]++
		if shown[example.Rule] <= examplesPerRule {
			r.Examples = append(r.Examples, example)
		}
	}
	for rule, count := range o.Broken {
		r.Broken[rule] += count
	}
	r.Violations += o.Violations
	r.Attempts += o.Attempts
	r.Unanswered += o.Unanswered
	r.LateAnswers += o.LateAnswers
	r.RefusalMax = max(r.RefusalMax, o.RefusalMax)
	r.Committed += o.Committed
	r.Aborted += o.Aborted
	r.Unresolved += o.Unresolved
	r.DecideOverrunMax = max(r.DecideOverrunMax, o.DecideOverrunMax)
	r.BalanceReads += o.BalanceReads
	r.FinalBalances += o.FinalBalances
	r.Leases += o.Leases
	r.PeakHolders = max(r.PeakHolders, o.PeakHolders)
	r.PeakWaiters = max(r.PeakWaiters, o.PeakWaiters)
	r.FencedWrites += o.FencedWrites
	r.StaleWritesSent += o.StaleWritesSent
	r.StaleWritesAccepted += o.StaleWritesAccepted
	r.ValueOperations += o.ValueOperations
	r.ValuesUnchecked += o.ValuesUnchecked
	r.FIFOInversions += o.FIFOInversions
	r.StarvedWaiters += o.StarvedWaiters
}
