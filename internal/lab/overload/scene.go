package overload

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A Span is a stretch of virtual time.
type Span struct{ From, To time.Duration }

func (s Span) holds(at time.Duration) bool { return at >= s.From && at < s.To }

// A Scene is what happens to one shard.
type Scene struct {
	Seed   uint64
	Length time.Duration
	Limits domain.Limits
	Crowds []Crowd
	// Stalled is when the log replicates nothing.
	Stalled Span
}

// A Crowd is some clients of one member, spread over the doors. They start payments
// at random, whatever has become of the earlier ones.
type Crowd struct {
	Member   domain.MemberID
	Clients  int
	Gateways bool
	// Impolite clients ignore the window and every retry hint.
	Impolite  bool
	PerSecond float64 // of all its clients together
	During    Span
	// Aborts is the share of its payments that lack the funds.
	Aborts float64
	// Think, if set, gives every payment a voter, which takes so long on average.
	Think time.Duration
}

// Seen is what a crowd saw.
type Seen struct {
	// These count attempts.
	Refusals, Unanswered int
	SlowestAnswer        time.Duration
	Handshakes           int

	payments []payment
}

type payment struct {
	due, done time.Duration
	outcome   domain.State
}

// Run plays a scene, and returns what each crowd saw. The same scene always gives the same result.
func (s Scene) Run() []*Seen {
	w := &world{random: rand.New(rand.NewPCG(s.Seed, 0))}
	for id := range domain.MachineID(servers) {
		w.doors = append(w.doors, newDoor(w, id+1))
	}
	w.leader = newLeaderLoop(w.doors[0].processor, s.Limits, s.Stalled)

	var seen []*Seen
	first := 1
	for i := range s.Crowds {
		crowd := &s.Crowds[i]
		seen = append(seen, new(Seen))
		for n := range crowd.Clients {
			c := &client{world: w, crowd: crowd, seen: seen[i], limits: s.Limits.Terminal}
			c.id = domain.Terminal(crowd.Member, uint32(first+n))
			c.voter = domain.Terminal(crowd.Member, uint32(first+(n+1)%crowd.Clients))
			if crowd.Gateways {
				c.limits = s.Limits.Gateway
			}
			c.start((first + n) % servers)
		}
		first += crowd.Clients
	}
	w.runUntil(s.Length)
	return seen
}

func (s *Seen) add(due, done time.Duration, outcome domain.State) {
	s.payments = append(s.payments, payment{due, done, outcome})
}

// Together returns what several crowds saw.
func Together(crowds ...*Seen) *Seen {
	all := new(Seen)
	for _, s := range crowds {
		all.Refusals += s.Refusals
		all.Unanswered += s.Unanswered
		all.Handshakes += s.Handshakes
		all.SlowestAnswer = max(all.SlowestAnswer, s.SlowestAnswer)
		all.payments = append(all.payments, s.payments...)
	}
	return all
}

// Rate returns how many payments a second were told to have an outcome, during a span.
func (s *Seen) Rate(outcome domain.State, during Span) float64 {
	n := 0
	for _, p := range s.payments {
		if p.outcome == outcome && during.holds(p.done) {
			n++
		}
	}
	return float64(n) / (during.To - during.From).Seconds()
}

// Never is the wait of a payment that was given up.
const Never = time.Duration(math.MaxInt64)

// Wait returns a quantile of the waits of the payments that were due in a span. Those
// that had not ended when the scene did are left out, so leave time after the span.
func (s *Seen) Wait(quantile float64, due Span) time.Duration {
	var waits []time.Duration
	for _, p := range s.payments {
		switch {
		case !due.holds(p.due):
		case p.outcome == domain.Committed || p.outcome == domain.Aborted:
			waits = append(waits, p.done-p.due)
		default:
			waits = append(waits, Never)
		}
	}
	if len(waits) == 0 {
		return Never
	}
	slices.Sort(waits)
	return waits[min(int(quantile*float64(len(waits))), len(waits)-1)]
}
