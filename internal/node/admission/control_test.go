package admission

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

type defaultBudgets struct{}

func (defaultBudgets) Of(domain.MemberID) domain.Budget { return domain.DefaultLimits().Budget }
func (defaultBudgets) Total() domain.TotalBudget        { return domain.DefaultLimits().Total }

// An operator's bulk reads come twice as fast as they can be served.
func TestAnOperatorsFloodIsServedInTimeOrRefused(t *testing.T) {
	q, marked := NewQueue[time.Duration](defaultBudgets{}), 0
	for now := time.Duration(0); now < 5*time.Second; now += 10 * time.Millisecond {
		for range 200 {
			q.Add(now, Work{Class: call.Control, Cost: 1}, now)
		}
		q.Take(now, 100, func(arrived time.Duration, verdict Verdict) {
			if verdict != Dropped && now-arrived > dropAfter {
				t.Fatalf("a call was served after %v, when its door may have given it up", now-arrived)
			}
			if verdict == Marked {
				marked++
			}
		})
	}
	if marked == 0 {
		t.Error("nothing told the operator to send less")
	}
}

func TestAnOperatorsLoneCallIsServedHoweverLate(t *testing.T) {
	q := NewQueue[int](defaultBudgets{})
	q.Add(0, Work{Class: call.Control, Cost: 1}, 0)
	got := Dropped
	q.Take(time.Minute, 100, func(_ int, verdict Verdict) { got = verdict })
	if got != Served {
		t.Errorf("its verdict was %d", got)
	}
}
