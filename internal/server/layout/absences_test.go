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
