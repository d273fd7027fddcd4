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
		sealed uint64
		from   domain.WallTime
	}{{0, 50}, {10, 50}, {29, 50}, {30, 60}} {
		k.dates.forget(step.sealed)
		if k.UnsealedFrom() != step.from || k.dates.latest != 200 {
			t.Errorf("after posting %d the bounds are %d and %d, want %d and 200", step.sealed, k.UnsealedFrom(), k.dates.latest, step.from)
		}
	}
}
