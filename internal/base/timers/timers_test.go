package timers

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/randtest"
)

func init() { randtest.SeedRapid() }

func TestQueueMatchesASortedList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var q Queue[*Timer]
		timers, running := make([]*Timer, 12), map[*Timer]domain.LeaseTime{}
		for i := range timers {
			timers[i] = &Timer{Arrival: uint64(i)}
		}
		inOrder := func(a, b *Timer) int {
			return cmp.Or(cmp.Compare(running[a], running[b]), cmp.Compare(a.Arrival, b.Arrival))
		}
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				timer := rapid.SampledFrom(timers).Draw(t, "timer")
				running[timer] = domain.LeaseTime(rapid.IntRange(0, 4).Draw(t, "due")) // few, so that many tie
				q.Set(timer, running[timer])
			},
			"stop": func(t *rapid.T) {
				timer := rapid.SampledFrom(timers).Draw(t, "timer")
				delete(running, timer)
				q.Stop(timer)
			},
			"": func(t *rapid.T) {
				want := slices.SortedFunc(maps.Keys(running), inOrder)
				if got := slices.SortedFunc(q.All(), inOrder); !slices.Equal(got, want) {
					t.Fatalf("it holds %v, want %v", got, want)
				}
				if first, ok := q.First(); ok != (len(want) > 0) || ok && first != want[0] {
					t.Fatalf("the first is %v of %v", first, want)
				}
			},
		})
	})
}
