package fallback

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

// keptAfter returns the ages, at their making, of the fallbacks that are left after some time.
func keptAfter(end time.Duration, abreast func(domain.ReplicaID, time.Duration) bool) (ages []time.Duration) {
	const replicas, birth = 9, domain.IDTime(1 << 40)
	var all []store.Fallback
	var last store.Fallback
	for age := time.Duration(0); age <= end; age += Every {
		next := store.Fallback{Made: birth.Add(age), Abreast: map[domain.ReplicaID]domain.IDTime{}}
		for i := range domain.ReplicaID(replicas) {
			if abreast(i+1, age) {
				next.Abreast[i+1] = next.Made
			}
		}
		inherit(&next, last, replicas)
		all = needed(all, next)
		slices.Reverse(all)
		all = append(all, next)
		last = next
	}
	for _, f := range all {
		ages = append(ages, time.Duration(f.Made-birth)*time.Millisecond/time.Second)
	}
	return ages
}

func TestTheTimeAtWhichAReplicaFellBehindIsKeptUntilItHasCaughtUp(t *testing.T) {
	away := func(id domain.ReplicaID, age time.Duration) bool {
		return id != 2 || age <= 10*time.Minute || age > time.Hour
	}
	if got, want := keptAfter(time.Hour, away), []time.Duration{540, 570, 600, 3540, 3570, 3600}; !slices.Equal(got, want) {
		t.Errorf("during the outage it keeps those of seconds %d, and should keep %d", got, want)
	}
	if got, want := keptAfter(2*time.Hour, away), []time.Duration{7140, 7170, 7200}; !slices.Equal(got, want) {
		t.Errorf("after the outage it keeps those of seconds %d, and should keep %d", got, want)
	}
}

func TestAReplicaThatWasNeverSeenKeepsTheFirstFallback(t *testing.T) {
	never := func(id domain.ReplicaID, _ time.Duration) bool { return id != 2 }
	if got, want := keptAfter(time.Hour, never), []time.Duration{0, 3540, 3570, 3600}; !slices.Equal(got, want) {
		t.Errorf("it keeps those of seconds %d, and should keep %d", got, want)
	}
}

func TestFallbacksAreBounded(t *testing.T) {
	oneByOne := func(id domain.ReplicaID, age time.Duration) bool { return age < time.Duration(id)*5*time.Minute }
	if got := keptAfter(time.Hour, oneByOne); len(got) != most || got[most-1] != 3600 {
		t.Errorf("it keeps those of seconds %d", got)
	}
}
