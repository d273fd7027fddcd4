package door

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// These are the rules for which terminals a door sends where. Work, in calls a second, flows to doors with
// lesser drawbacks for as long as those have room, and doors with the same drawbacks even theirs out.

const (
	// Doors even their work out once one differs from the mean by the share uneven, and by leastWork. Less is not worth a move.
	uneven, leastWork = 0.15, 300
	// A door gives away at most this share of its work in one plan, or leastWork, so that the takers are measured again before they get much more.
	stride = 0.2
	// A door with over this share of its files in use takes only those that have a standby there.
	fullAt = 0.75
	// So does one whose processors are over this many per cent busy, with any program. Otherwise: doors share a host; each
	// counts the same idle processors as its own; the handshakes of their moves take them all; payments wait for seconds.
	fullWhenBusy = 75
	// handshakesEachPlan is how many terminals all doors together send to one, of those that have no standby there.
	handshakesEachPlan = 1000
)

// A place is a door, as the doors know it.
type place struct {
	peer.DoorReport
	id      domain.MachineID
	address string
	fitness peer.Fitness
	load    peer.Load
}

// An offer is how much one door may send to another in one plan.
type offer struct {
	place
	room       float64
	handshakes int
	heaviest   float64 // a guest with more work would leave the two as uneven the other way
}

// A guest is a stream that could be sent elsewhere.
type guest struct {
	session *session
	work    float64
	standby domain.MachineID
	sentTo  *offer
}

func meanWork(doors []place) float64 {
	sum := 0.0
	for _, door := range doors {
		sum += float64(door.Work)
	}
	return sum / float64(len(doors))
}

// isStarved reports whether most doors are much fitter than one. So under half can ever be.
func isStarved(own place, others []place) bool {
	fitter := 0
	own.fitness.Distance = 0 // that is from its mates, which a door's calls do not go to
	for _, other := range others {
		other.fitness.Distance = 0
		if other.fitness.Fitter(own.fitness) {
			fitter++
		}
	}
	return 2*fitter > len(others)+1
}

// offersTo returns what the other doors would take from one, and the most that it should give in all.
func offersTo(own place, others []place) (offers []*offer, budget float64) {
	equals := []place{own}
	for _, other := range others {
		if other.Open && other.Drawbacks == own.Drawbacks {
			equals = append(equals, other)
		}
	}
	work, mean, allSurplus := float64(own.Work), meanWork(equals), 0.0
	for _, door := range equals {
		allSurplus += max(float64(door.Work)-mean, 0)
	}
	surplus := work - mean
	for _, other := range others {
		o := &offer{place: other, heaviest: math.Inf(1)}
		if !other.Full {
			o.handshakes = max(handshakesEachPlan/len(others), 1)
		}
		switch lack := mean - float64(other.Work); {
		case !other.Open || !other.load.Roomy():
		case other.Drawbacks < own.Drawbacks, other.Drawbacks < peer.Starved && own.load.Crowded() && work >= leastWork:
			o.room = max(stride*work, leastWork)
			budget = o.room
		case other.Drawbacks == own.Drawbacks && min(surplus, lack) > 0 && max(surplus, lack) > max(uneven*mean, leastWork):
			// All that have a surplus fill this lack together. They fill half, since reports are up to a plan old.
			o.room = lack / 2 * surplus / allSurplus
			budget = max(budget, min(surplus, max(stride*work, leastWork)))
			o.heaviest = (surplus + lack) * 2 / 3
		}
		if o.room > 0 {
			offers = append(offers, o)
		}
	}
	return offers, budget
}

// allot returns the guests that are to move. It takes the busiest first, so that few need to, and of the rest those that can do so without a handshake.
func allot(guests []guest, offers []*offer, budget float64, random *rand.Rand) (moving []guest) {
	slices.SortStableFunc(guests, func(a, b guest) int { return cmp.Compare(b.work, a.work) })
	random.Shuffle(len(offers), func(i, j int) { offers[i], offers[j] = offers[j], offers[i] })
	send := func(g *guest, to *offer) {
		g.sentTo = to
		to.room -= g.work
		budget -= g.work
		if g.standby != to.id {
			to.handshakes--
		}
		moving = append(moving, *g)
	}

	// A gateway may be more than any one plan can give. So it goes by lot, as often as it would take plans to give as much.
	// It goes to the emptier of two, since all doors would choose the same emptiest.
	emptier := slices.MinFunc(offers[:min(len(offers), 2)], func(a, b *offer) int { return cmp.Compare(a.Work, b.Work) })
	if i := slices.IndexFunc(guests, emptier.admits); i >= 0 && guests[i].work > min(emptier.room, budget) {
		if guests[i].work*random.Float64() < min(emptier.room, budget) {
			send(&guests[i], emptier)
		}
	}
	for _, byHandshake := range []bool{false, true} {
		for i := range guests {
			g := &guests[i]
			if g.sentTo != nil || g.work > budget {
				continue
			}
			for n := range offers {
				if o := offers[(i+n)%len(offers)]; (byHandshake || g.standby == o.id) && g.work <= o.room && o.admits(*g) {
					send(g, o)
					break
				}
			}
		}
	}
	return moving
}

func (o *offer) admits(g guest) bool {
	return g.work <= o.heaviest && (g.standby == o.id || o.handshakes > 0)
}
