package admission

import (
	"testing"
	"time"
)

// Past its deadline, the router would give it a second one.
func TestAParkedCallIsNotSentAfterItsDeadline(t *testing.T) {
	const left = 100 * time.Millisecond
	w := NewWindow[int](10, 1)
	w.Offer(1, 0)
	w.OfferLate(2, RefuseAfter-left, 0)
	if at, _ := w.Due(0); at != left {
		t.Errorf("it is next seen to after %v", at)
	}
	w.Answered(false)
	if _, step := w.Next(2 * left); step != Refuse {
		t.Errorf("its step is %d", step)
	}
}

func TestACallIsNotRefusedLateBehindOneFromAQuickerConnection(t *testing.T) {
	w := NewWindow[int](10, 1)
	w.Offer(1, 0)
	w.Offer(2, 0)
	w.OfferLate(3, time.Second, 0)
	if item, step := w.Next(RefuseAfter - time.Second); item != 3 || step != Refuse {
		t.Errorf("at its deadline, call %d has step %d", item, step)
	}
}
