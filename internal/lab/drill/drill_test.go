package drill

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// TestDrills asserts safety, and progress in the end. It never asserts speed.
func TestDrills(t *testing.T) {
	if testing.Short() {
		t.Skip("drills take minutes")
	}
	for _, d := range All {
		t.Run(d.Name, func(t *testing.T) {
			t.Parallel()
			result, err := Run(t.Context(), d.Name, Options{Seed: 1, Untimed: true, Binary: localtest.Binary(t), Log: t.Output()})
			if err != nil {
				t.Fatal(err)
			}
			t.Logf("\n%s", result)
			if err := result.Err(); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestADrillThatShowsNothingFails(t *testing.T) {
	for _, result := range []Result{{Committed: 1}, {Injected: 1}, {Injected: 1, Committed: 1, Violations: 1}} {
		if result.Err() == nil {
			t.Errorf("%+v passed", result)
		}
	}
}

func TestTimelineFindsAnOutageAndItsRecovery(t *testing.T) {
	const step = 10 * time.Millisecond
	stalled := span{2 * time.Second, 3500 * time.Millisecond}
	var payments timeline
	for due := time.Duration(0); due < 10*time.Second; due += step {
		done := due
		if stalled.holds(due) {
			done = stalled.to
		}
		payments = append(payments, payment{due: due, done: done, wait: done - due, committed: true})
	}
	if got := payments.outage(span{0, 10 * time.Second}); got != 1500*time.Millisecond+step {
		t.Errorf("the outage was %v", got)
	}
	if got := payments.recovery(span{stalled.from, 10 * time.Second}, 100*time.Millisecond); got != 1500*time.Millisecond {
		t.Errorf("recovery took %v", got)
	}
	if got := payments.recovery(span{0, 5 * time.Second}, 100*time.Millisecond); got != 5*time.Second {
		t.Errorf("with no three calm seconds, recovery took %v", got)
	}
}
