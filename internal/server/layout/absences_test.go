package layout

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestOnlyAnUnbrokenAbsenceFromALedShardCounts(t *testing.T) {
	seat, heir := []domain.Seat{{Machine: 1}}, []domain.Seat{{Machine: 1, Moves: 2}}
	var a Absences
	look := func(times int, missed []domain.Seat, led, wantDead bool) {
		t.Helper()
		for range times {
			a = a.After(missed, led)
		}
		if dead := a.Lasted(missed, 10*LookEvery); (dead != nil) != wantDead {
			t.Errorf("with %v, %v are dead", a, dead)
		}
	}
	look(10, seat, true, false)
	look(1, nil, true, false)
	look(10, seat, true, false)
	look(100, seat, false, false)
	look(1, seat, true, true)
	look(1, heir, true, false)
}

// With repair_after at one look, it counts the looks until a replica is taken for dead.
func TestAMovedReplicaIsGivenTimeToOpen(t *testing.T) {
	const never, soon, late = 1000, 2, 2 + int(StartsWithin/LookEvery)
	for name, c := range map[string]struct {
		moves           uint32
		runsFrom, stops int
		heard           bool
		deadAt          int
	}{
		"it opens slowly":      {1, 30, never, true, never},
		"it never opens":       {1, never, never, true, late},
		"it opens, and stops":  {1, 3, 5, true, 4 + soon},
		"its server is silent": {1, never, never, false, soon},
		"it has not moved":     {0, never, never, true, soon},
	} {
		seat := []domain.Seat{{Machine: 1, Moves: c.moves}}
		var starts Starts
		var absences Absences
		look := 1
		for ; look < never; look++ {
			var down []domain.Seat
			if look < c.runsFrom || look >= c.stops {
				down = seat
			}
			var missed []domain.Seat
			starts, missed = starts.After(seat, down, func(domain.MachineID) bool { return c.heard })
			absences = absences.After(missed, true)
			if absences.Lasted(down, LookEvery) != nil {
				break
			}
		}
		if look != c.deadAt {
			t.Errorf("%s: it is dead at look %d, not %d", name, look, c.deadAt)
		}
	}
}
