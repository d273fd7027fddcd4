package admission

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A Measure is one way in which a caller costs the cluster something.
type Measure uint8

// The measures.
const (
	WorkServed  Measure = iota // in small payments
	Refusals                   // calls
	KeptBytes                  // by calls that committed nothing
	Invitations                // that it caused
	measures
)

// weights say how many kept bytes count for as much as one of each measure.
var weights = [measures]int{WorkServed: 64, Refusals: 64, KeptBytes: 1, Invitations: 64}

const (
	// period is how long one tally lasts. Rates are taken over the last whole one and the present one.
	period = 10 * time.Second
	// A tally has 2^setBits sets of so many ways, whatever the number of callers.
	setBits, ways = 9, 4
)

// A Meter finds the members and terminals that have cost most lately. It only reports, and decides nothing.
type Meter struct {
	members, terminals [2]tally // for the present period, and the one before
	present            int
	began, turned      time.Duration // the earlier period, and the present one
}

// A tally keeps the heaviest callers in each set, by the algorithm of Misra and Gries.
// Invariant: a caller that has more than a fifth of its set's weight is in the set, and
// no count is too high. A count is exact unless more than four callers have met in its set.
type tally [1 << setBits][ways]counted

type counted struct {
	who    domain.TerminalID
	margin int // its weight, less what others that found no room have cancelled; at zero its place is free
	counts [measures]int
}

// NewMeter returns a meter that has counted nothing.
func NewMeter(now time.Duration) *Meter { return &Meter{began: now, turned: now} }

// Add counts n against a terminal and its member. Operators are not counted.
func (m *Meter) Add(caller domain.TerminalID, measure Measure, n int) {
	if n > 0 && caller.Member() != 0 {
		m.terminals[m.present].add(caller, measure, n)
		m.members[m.present].add(domain.Terminal(caller.Member(), 0), measure, n)
	}
}

func (t *tally) add(who domain.TerminalID, measure Measure, n int) {
	const golden = 0x9e3779b97f4a7c15 // spreads consecutive numbers evenly
	set, weight := &t[uint64(who)*golden>>(64-setBits)], n*weights[measure]
	weakest := &set[0]
	for i := range set {
		if set[i].who == who {
			set[i].margin += weight
			set[i].counts[measure] += n
			return
		}
		if set[i].margin < weakest.margin {
			weakest = &set[i]
		}
	}
	cancelled := min(weight, weakest.margin)
	for i := range set {
		set[i].margin -= cancelled
	}
	if weight > cancelled {
		*weakest = counted{who: who, margin: weight - cancelled}
		weakest.counts[measure] = n
	}
}

// Age forgets what is old. Call it before Add, unless it has been called within the last moment.
func (m *Meter) Age(now time.Duration) {
	switch lasted := now - m.turned; {
	case lasted >= 2*period:
		*m = Meter{began: now - period, turned: now}
	case lasted >= period:
		m.present = 1 - m.present
		clear(m.members[m.present][:])
		clear(m.terminals[m.present][:])
		m.began = m.turned
		m.turned = now
	}
}

// A Rate is what a terminal has cost in a second. If its number is zero, it is a whole member's.
type Rate struct {
	Who       domain.TerminalID
	PerSecond [measures]float64
}

// Rates returns parts of rates, in no order. It only copies, so that the adding up and sorting can be done elsewhere, by Costliest.
func (m *Meter) Rates(now time.Duration) []Rate {
	m.Age(now)
	seconds := max(now-m.began, time.Second).Seconds()
	rates := make([]Rate, 0, 4*ways<<setBits)
	for _, t := range []*tally{&m.members[0], &m.members[1], &m.terminals[0], &m.terminals[1]} {
		for i := range t {
			for _, c := range &t[i] {
				if c.who != 0 {
					rates = append(rates, c.rate(seconds))
				}
			}
		}
	}
	return rates
}

func (c *counted) rate(seconds float64) Rate {
	rate := Rate{Who: c.who}
	for measure, n := range c.counts {
		rate.PerSecond[measure] = float64(n) / seconds
	}
	return rate
}

// Add adds another rate to r.
func (r *Rate) Add(other Rate) {
	for measure, n := range other.PerSecond {
		r.PerSecond[measure] += n
	}
}

// Costliest adds up the parts for each member and each terminal, and returns those that are among the first n by any
// measure, in order of number. So a caller that only leaves bytes behind is not hidden by the honest ones that do most work.
func Costliest(parts []Rate, n int) (members, terminals []Rate) {
	sums := map[domain.TerminalID]Rate{}
	for _, part := range parts {
		part.Add(sums[part.Who])
		sums[part.Who] = part
	}
	for _, sum := range sums {
		if sum.Who.Number() == 0 {
			members = append(members, sum)
		} else {
			terminals = append(terminals, sum)
		}
	}
	return firstByAny(members, n), firstByAny(terminals, n)
}

func firstByAny(rates []Rate, n int) []Rate {
	first := map[domain.TerminalID]Rate{}
	for measure := range measures {
		slices.SortFunc(rates, func(a, b Rate) int {
			return cmp.Or(cmp.Compare(b.PerSecond[measure], a.PerSecond[measure]), cmp.Compare(a.Who, b.Who))
		})
		for _, rate := range rates[:min(n, len(rates))] {
			if rate.PerSecond[measure] > 0 {
				first[rate.Who] = rate
			}
		}
	}
	return slices.SortedFunc(maps.Values(first), func(a, b Rate) int { return cmp.Compare(a.Who, b.Who) })
}
