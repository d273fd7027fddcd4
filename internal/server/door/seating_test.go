package door

import (
	"math/rand/v2"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// A door has 2,000 terminals that each make a call a second. A tenth have their standbys at the one other door.
func TestHowManyTerminalsADoorSendsToAnother(t *testing.T) {
	crowded, busy := peer.Load{Used: 1600, Spare: 400}, peer.Load{Used: 1200, Spare: 800}
	door := func(work uint32, drawbacks peer.Drawbacks, load peer.Load) place {
		return place{id: 2, DoorReport: peer.DoorReport{Open: true, Work: work, Drawbacks: drawbacks}, load: load}
	}
	var idle peer.Load
	full, closed := door(5000, 0, idle), door(0, 0, idle)
	full.Full = true
	closed.Open = false
	for name, c := range map[string]struct {
		own, other        place
		swaps, handshakes int
	}{
		"about as busy":              {door(2000, 0, idle), door(1600, 0, idle), 0, 0},
		"far less busy":              {door(2000, 0, idle), door(800, 0, idle), 200, 100},
		"nearer the leaders":         {door(2000, peer.Far, idle), door(5000, peer.Leading, idle), 200, 200},
		"nearer, and short of files": {door(2000, peer.Far, idle), full, 200, 0},
		"nearer, and short of time":  {door(2000, peer.Far, idle), door(5000, 0, busy), 0, 0},
		"further":                    {door(2000, 0, busy), door(0, peer.Far, idle), 0, 0},
		"further, from a crowded":    {door(2000, 0, crowded), door(0, peer.Far, idle), 200, 200},
		"starved, from a crowded":    {door(2000, 0, crowded), door(0, peer.Starved, idle), 0, 0},
		"closed":                     {door(2000, peer.Starved, idle), closed, 0, 0},
	} {
		guests := make([]guest, 2000)
		for i := range guests {
			guests[i] = guest{work: 1, standby: domain.MachineID(2 + i%10)}
		}
		moves := map[bool]int{}
		if offers, budget := offersTo(c.own, []place{c.other}); offers != nil {
			for _, g := range allot(guests, offers, budget, rand.New(rand.NewPCG(1, 1))) {
				moves[g.standby == 2]++
			}
		}
		if moves[true] != c.swaps || moves[false] != c.handshakes {
			t.Errorf("to one that is %s: %d swap and %d shake hands, want %d and %d", name, moves[true], moves[false], c.swaps, c.handshakes)
		}
	}
}
