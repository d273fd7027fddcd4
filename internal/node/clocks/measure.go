package clocks

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// A monotonic clock is taken to be out by at most one part in mostDrift. That is twice what NTP may slew it.
const mostDrift = 1000

// Measure bounds the time that has passed between two sets of uptimes, beyond what has been counted already.
//
// One machine shows that time has passed. It takes enough to show that no more has, since a clock may have stood still.
func Measure(then, now []domain.UptimeBounds, counted time.Duration, enough int) (gap commit.Gap) {
	var mosts []time.Duration
	for _, was := range then {
		for _, is := range now {
			if is.Machine != was.Machine || is.Boot != was.Boot {
				continue
			}
			least, most := is.Least-was.Most, is.Most-was.Least
			gap.Least = max(gap.Least, least-least/mostDrift-counted)
			mosts = append(mosts, most+most/mostDrift-counted)
		}
	}
	mosts = slices.DeleteFunc(mosts, func(most time.Duration) bool { return most < gap.Least })
	slices.Sort(mosts)
	if len(mosts) >= enough {
		gap.Slack = max(mosts[enough-1]-gap.Least, 1)
	}
	return gap
}
