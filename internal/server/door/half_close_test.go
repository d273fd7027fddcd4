package door

import (
	"io"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// payAndCloseSend returns once the stream has been promised an outcome, with the function that brings that.
func (r *rig) payAndCloseSend(s stream) (decide func(*domain.Payment)) {
	r.backend.answerWith(hold)
	request := payRequest(1)
	request.GetPay().Wait = true
	s.send(request)
	s.CloseSend()
	r.eventually("the terminal departs", func() bool { return r.backend.saw("arrive", "depart") })
	r.backend.release(payment(paymentID(alice, 1), domain.Pending))
	if got := s.responses(1)[0]; !got.More {
		r.Fatalf("got {%v}", got)
	}
	var watches []func(*domain.Payment)
	r.eventually("the outcome is watched for", func() bool {
		r.backend.with(func() { watches = r.backend.watches })
		return len(watches) > 0
	})
	return watches[0]
}

func TestAHalfClosedStreamGetsTheOutcomeThatItWasPromised(t *testing.T) {
	overBoth(t, func(t *testing.T, r *rig) {
		s := r.connect(alice, true)
		decide := r.payAndCloseSend(s)
		if _, err := s.Recv(); err != nil {
			t.Fatalf("while the payment was pending, the stream ended with %v", err)
		}
		decide(payment(paymentID(alice, 1), domain.Committed))
		if got := s.responses(1)[0]; got.GetPayment().GetState() != pb.State_STATE_COMMITTED {
			t.Errorf("got {%v}", got)
		}
		if err := s.end(); err != io.EOF {
			t.Errorf("the stream ended with %v", err)
		}
	})
}

func TestATerminalThatHasGoneKeepsNoFileForItsOutcome(t *testing.T) {
	r := newRig(t)
	r.frames = true
	s := r.connect(alice, true)
	r.payAndCloseSend(s)
	s.batches.(*framesClient).NetConn().Close()
	r.eventually("its file is free", func() bool { return r.metric("connections") == 0 })
}
