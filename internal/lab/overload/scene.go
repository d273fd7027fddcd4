package overload

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A Span is a stretch of virtual time.
type Span struct{ From, To time.Duration }

func (s Span) holds(at time.Duration) bool { return at >= s.From && at < s.To }

// A Scene is what happens to a cluster.
type Scene struct {
	Seed   uint64
	Length time.Duration
	Shards int // at least one
	Doors  int // further servers that are only doors, and then take all the terminals
	// Balanced doors share one address, which leads to any of them at random.
	Balanced bool
	// If it is Unadvertised, doors name their own addresses, and terminals keep to the balancer's.
	Unadvertised bool
	// With HealthChecks, it leaves out a door that has had no leader in reach for 2 s.
	HealthChecks bool
	Limits       domain.Limits
	Faults       []Fault
	// Outside the spans of its Uplinks, terminals have all the bandwidth that they want.
	Uplinks []Uplink
	// Reset, unless zero, is when every terminal loses its connections.
	Reset  time.Duration
	Crowds []Crowd
	// Stalled is when the log replicates nothing.
	Stalled Span
	// SlowLog adds to the time that each entry takes, as slow disks or distant replicas do.
	SlowLog struct {
		During Span
		By     time.Duration
	}
}

// A Crowd is some clients of one member, spread over the doors. They start payments
// at random, whatever has become of the earlier ones.
type Crowd struct {
	Member   domain.MemberID
	Clients  int
	Gateways bool
	Standby  bool
	// Shard has its accounts. Doors are where its clients start, if not at all of them.
	Shard domain.ShardID
	Doors []domain.MachineID
	// Aside is the share of its payments that are on the last shard instead. Seen has none of their waits.
	Aside float64
	// With a Fee, its payments also credit an account on the last shard.
	Fee bool
	// Patience, if set, is how long a payment may wait to be sent.
	Patience time.Duration
	// In a crowd with IdleVoters, every second client only votes.
	IdleVoters bool
	// Staggered clients do not all make a payment at the first instant.
	Staggered bool
	// Deaf clients keep within the window, but do not hear how far behind a door is, or what it reaches.
	Deaf bool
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
	Pings                int
	// Hanging counts the payments that had not ended when the scene did.
	Hanging int
	// EndedAt counts its clients by the server that they used last.
	EndedAt map[domain.MachineID]int

	handshakes []time.Duration
	payments   []payment
}

type payment struct {
	due, done time.Duration
	outcome   domain.State
}

// begin starts the servers, and runs them until the scene begins.
func (s *Scene) begin() *world {
	w := &world{scene: s, now: -head, random: rand.New(rand.NewPCG(s.Seed, 0))}
	var shardOf []domain.ShardID
	for i := range max(s.Shards, 1) * replicas {
		shardOf = append(shardOf, domain.ShardID(i/replicas))
	}
	w.layOut(domain.OneEach(shardOf))
	for id := range domain.ShardID(w.topology.Shards()) {
		w.shards = append(w.shards, shard.Load(id, w.topology, rows.Memory{}))
	}
	for _, id := range w.topology.Machines() {
		w.boot(id, 0)
	}
	for _, f := range s.Faults {
		w.plan(f)
	}
	if s.Reset != 0 {
		w.at(s.Reset, func() {
			for _, server := range w.servers {
				for _, c := range server.connections {
					c.reset()
				}
			}
		})
	}

	w.runUntil(0)
	w.now = 0
	return w
}

// Run plays a scene, and returns what each crowd saw. The same scene always gives the same result.
func (s Scene) Run() []*Seen {
	w := s.begin()
	var seen []*Seen
	var clients []*client
	first := 1
	for i := range s.Crowds {
		crowd := &s.Crowds[i]
		seen = append(seen, &Seen{EndedAt: map[domain.MachineID]int{}})
		doors := crowd.Doors
		if doors == nil {
			doors = w.doors
		}
		for n := range crowd.Clients {
			c := &client{world: w, crowd: crowd, seen: seen[i], identity: identity.Terminal(domain.Terminal(crowd.Member, uint32(first+n)))}
			c.voter = domain.Terminal(crowd.Member, uint32(first+(n+1)%crowd.Clients))
			if crowd.Gateways {
				c.identity.Role = identity.RoleGateway
			}
			c.start(doors[(first+n)%len(doors)])
			if crowd.PerSecond > 0 && (n%2 == 0 || !crowd.IdleVoters) {
				c.at(crowd.During.From, c.arrive)
			}
			clients = append(clients, c)
		}
		first += crowd.Clients
	}
	w.runUntil(s.Length)
	for _, c := range clients {
		c.seen.EndedAt[domain.MachineID(c.core.Welcome().GetServer())]++
	}
	return seen
}

// layOut adds the scene's doors to a layout.
func (w *world) layOut(l domain.Layout) {
	w.doors = l.Machines
	for range w.scene.Doors {
		l.Machines = append(l.Machines, domain.MachineID(len(l.Machines)+1))
		l.Doors = append(l.Doors, domain.MachineID(len(l.Machines)))
		w.doors = l.Doors
	}
	for i, id := range l.Machines {
		if !slices.Contains(w.doors, id) {
			id = w.doors[i%len(w.doors)]
		}
		if w.scene.Balanced && !w.scene.Unadvertised {
			id = 0
		}
		w.addresses = append(w.addresses, strconv.Itoa(int(id)))
	}
	w.layout = l
	w.topology = must(domain.TopologyOf(l))
	w.servers = make([]*server, len(l.Machines))
}

func (s *Seen) add(due, done time.Duration, outcome domain.State) {
	s.payments = append(s.payments, payment{due, done, outcome})
}

// Together returns what several crowds saw.
func Together(crowds ...*Seen) *Seen {
	all := &Seen{EndedAt: map[domain.MachineID]int{}}
	for _, s := range crowds {
		for id, n := range s.EndedAt {
			all.EndedAt[id] += n
		}
		all.Refusals += s.Refusals
		all.Unanswered += s.Unanswered
		all.Pings += s.Pings
		all.Hanging += s.Hanging
		all.handshakes = append(all.handshakes, s.handshakes...)
		all.SlowestAnswer = max(all.SlowestAnswer, s.SlowestAnswer)
		all.payments = append(all.payments, s.payments...)
	}
	return all
}

// Handshakes returns how many connections reached a server during a span.
func (s *Seen) Handshakes(during Span) (n int) {
	for _, at := range s.handshakes {
		if during.holds(at) {
			n++
		}
	}
	return n
}

// Failed returns how many payments ended without committing.
func (s *Seen) Failed() (n int) {
	for _, p := range s.payments {
		if p.outcome != domain.Committed {
			n++
		}
	}
	return n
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

// Timely returns how many payments a second committed within a second of being due, during a span.
func (s *Seen) Timely(during Span) float64 {
	n := 0
	for _, p := range s.payments {
		if p.outcome == domain.Committed && during.holds(p.done) && p.done-p.due <= time.Second {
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
