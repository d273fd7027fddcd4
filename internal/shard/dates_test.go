package shard

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestAClockThatIsSetBackLowersTheBoundUntilItsPostingsAreSealed(t *testing.T) {
	var k Catalogue
	k.dates.note(10, 100, 0)
	k.dates.note(20, 200, 1)
	k.dates.note(30, 50, 1)
	k.dates.note(30, 1, 2) // no posting has this date
	k.dates.note(40, 60, 2)
	for _, step := range []struct {
		sealed   uint64
		from, by domain.WallTime
	}{{0, 50, 200}, {10, 50, 200}, {29, 50, 200}, {30, 60, 60}} {
		k.dates.forget(step.sealed)
		if from, by := k.UnsealedDates(); from != step.from || by != step.by {
			t.Errorf("after posting %d the bounds are %d and %d, want %d and %d", step.sealed, from, by, step.from, step.by)
		}
	}
}
