package door

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

const (
	// planEvery is how often a door measures its work, and decides whom to send elsewhere.
	planEvery = time.Second
	// A door asks for no terminals until calmAfter has passed since it started or saw a fault. The fault's own rush comes first.
	calmAfter = 10 * time.Second
	// idleWork is what a stream costs that makes no call, in calls a second.
	idleWork = 0.1
	// A stream that has been sent elsewhere and stays is asked again after askAgainAfter, and after twice as long each time, up to mostDoublings.
	askAgainAfter, mostDoublings = 15 * time.Second, 6
	// A stream's rate of calls is averaged over about rateMemory.
	rateMemory = 3 * time.Second
	// After finding nobody to send, a door waits this long for each of its streams before it looks through them again.
	restEachStream = time.Millisecond
	// An offer is taken once so many plans in a row have found it. Until then it may only be that reports differ in age.
	// Handshakes wait one more, since a terminal's own standby may be about to make an offer too.
	confirmedAfter = 2
)

// An usher sends a door's terminals to where they would do better. Each door reports how much work it
// has and what is wrong with it, and decides by itself what to give to which other. seating.go has the rules.
type usher struct {
	door   *Door
	mesh   *peer.Mesh
	random *rand.Rand

	plannedAt, planAt   time.Duration
	requests, takeOvers int64                    // the door's counts at plannedAt
	offered             map[domain.MachineID]int // in how many plans in a row
	calmAt, lookAt      time.Duration
	absence             peer.Absence // since it last sent terminals away for being starved
	moves               []guest      // yet to be told
}

// A seat is what an usher knows of a stream.
type seat struct {
	calls atomic.Uint32 // since countedAt
	asked atomic.Uint32 // how often it has been sent elsewhere, since it last changed its role

	// Once the session has joined, only the usher uses these.
	countedAt, askAt time.Duration
	rate             float64
}

// work returns the stream's, in calls a second.
func (s *seat) work(now time.Duration) float64 {
	if elapsed := now - s.countedAt; elapsed > 0 {
		s.rate += (float64(s.calls.Swap(0))/elapsed.Seconds() - s.rate) * min(elapsed.Seconds()/rateMemory.Seconds(), 1)
		s.countedAt = now
	}
	return s.rate + idleWork
}

func (d *Door) newUsher(mesh *peer.Mesh) *usher {
	now, random := d.now(), rand.New(rand.NewPCG(uint64(d.Server), 0))
	// Doors plan at different moments, so that each sees some of what the others have done.
	return &usher{door: d, mesh: mesh, random: random, plannedAt: now, planAt: now + planEvery + time.Duration(random.Int64N(int64(planEvery))), calmAt: now + calmAfter}
}

func (u *usher) tick(now time.Duration) {
	if now >= u.planAt {
		u.plan(now)
	}
	n := min(len(u.moves), toldEachTick)
	for _, g := range u.moves[:n] {
		seat := &g.session.seat
		seat.askAt = now + askAgainAfter<<min(seat.asked.Add(1)-1, mostDoublings)
		g.session.out.post(func(m *mail) { m.moveTo = g.sentTo.address })
	}
	u.door.counts.moves.Add(int64(n))
	u.moves = slices.Delete(u.moves, 0, n)
}

func (u *usher) plan(now time.Duration) {
	d := u.door
	others := u.otherDoors()
	own := u.assess(others, now)
	u.mesh.SetDoor(own.DoorReport)
	u.plannedAt, u.planAt = now, now+planEvery
	u.moves = nil
	offers, budget := offersTo(own, others)
	offers = u.confirm(offers)
	if len(offers) == 0 || now < u.lookAt || d.Leaving() || d.reach.Load() != nil {
		return
	}
	u.moves = allot(u.guests(float64(own.Work), now), offers, budget, u.random)
	switch {
	case len(u.moves) == 0:
		u.lookAt = now + restEachStream*time.Duration(d.counts.sessions.Load())
	case own.Drawbacks&peer.Starved != 0:
		if now >= u.absence.Until {
			d.Log.Warn("this machine is much slower than most; sending terminals elsewhere", "fitness", own.fitness)
		}
		u.absence.Begin(now)
	}
}

// confirm returns the offers that have lasted.
func (u *usher) confirm(offers []*offer) (lasting []*offer) {
	before := u.offered
	u.offered = map[domain.MachineID]int{}
	for _, o := range offers {
		plans := before[o.id] + 1
		u.offered[o.id] = plans
		if plans == confirmedAfter {
			o.handshakes = 0
		}
		if plans >= confirmedAfter {
			lasting = append(lasting, o)
		}
	}
	return lasting
}

// otherDoors returns those that terminals can tell from this one, which they cannot behind a balancer.
func (u *usher) otherDoors() (others []place) {
	d := u.door
	addresses := d.Addresses(false)
	unwanted := d.Unwanted != nil && d.Unwanted(false) // so the address that it lists for itself is another's
	for _, id := range d.Topology.Machines() {
		if id == d.Server || int(id) > len(addresses) || !unwanted && addresses[id-1] == addresses[d.Server-1] {
			continue
		}
		if health, report := u.mesh.DoorHealth(id); health.Alive && report.Drawbacks&peer.Unwanted == 0 {
			report.Open = report.Open && health.Lateness == 0
			others = append(others, place{report, id, addresses[id-1], health.Fitness, health.Load})
		}
	}
	return others
}

// assess returns what this door should say of itself.
func (u *usher) assess(others []place, now time.Duration) place {
	d, c := u.door, &u.door.counts
	requests, takeOvers := c.requests.Load(), c.takeOvers.Load()
	if takeOvers != u.takeOvers || d.reach.Load() != nil || now-u.planAt >= planEvery { // the last is a pause of its own
		u.calmAt = now + calmAfter
	}
	health, _ := u.mesh.DoorHealth(d.Server)
	own := place{id: d.Server, fitness: health.Fitness, load: health.Load}
	own.Work = uint32(float64(requests-u.requests)/(now-u.plannedAt).Seconds() + idleWork*float64(max(c.sessions.Load()-c.standbys.Load(), 0)))
	u.requests, u.takeOvers = requests, takeOvers
	own.Open = now >= max(u.calmAt, u.absence.Until) && !d.Leaving()
	own.Full = d.filesOver(fullAt) || u.mesh.Busy() > fullWhenBusy
	for drawback, has := range map[peer.Drawbacks]bool{
		peer.Leading:  own.load.Leads > 0 && meanWork(append(others, own)) >= leastWork,
		peer.Far:      u.mesh.DistanceToLeaders() >= domain.Far,
		peer.Starved:  isStarved(own, others),
		peer.Unwanted: d.Unwanted != nil && d.Unwanted(false),
	} {
		if has {
			own.Drawbacks |= drawback
		}
	}
	return own
}

// guests returns the streams that may be sent elsewhere. It divides the door's present work
// among all by their rates, since those may have been taken over a long and quiet time.
func (u *usher) guests(work float64, now time.Duration) (guests []guest) {
	sum := 0.0
	for _, s := range u.door.sessions((*session).inUse) {
		g := guest{session: s, work: s.seat.work(now), standby: domain.MachineID(s.standbyAt.Load())}
		sum += g.work
		if now >= s.seat.askAt && !s.conn.caller().id.Operator() {
			guests = append(guests, g)
		}
	}
	for i := range guests {
		guests[i].work *= work / sum
	}
	return guests
}
