package admission

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func gatewaysWindow() Window[int] {
	return NewWindow[int](domain.DefaultLimits().Gateway.InFlight, Unproven)
}

// A leader whose host stalls marks most calls, however few there are.
func TestMarksLeaveALightGatewayRoomForItsNextCalls(t *testing.T) {
	for _, marks := range []int{1, 1000} {
		w := gatewaysWindow()
		for range marks {
			w.Offer(0, 0)
			w.Answered(true)
		}
		sent := 0
		for w.Offer(0, 0) == Send {
			sent++
		}
		if sent != 16 {
			t.Errorf("after %d marks it may send %d calls, want 16", marks, sent)
		}
	}
}

func TestRefusalsShutAGatewaysWindowAndMarksDoNotOpenIt(t *testing.T) {
	w := gatewaysWindow()
	for range Unproven {
		w.Offer(0, 0)
		w.Delay(0, 0)
		w.Next(ParkFor)
	}
	w.Offer(0, ParkFor)
	w.Answered(true)
	if w.Size() != 1 {
		t.Errorf("its window is %d", w.Size())
	}
}
