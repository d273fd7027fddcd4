package door

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/proto/frame"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestACallerIsToldThatItsBatchIsStillComingIn(t *testing.T) {
	r := newRig(t)
	r.frames = true
	c := r.connect(alice, false).batches.(*framesClient)
	go func() {
		for _, b := range frame.Append(nil, frame.Batch, make([]byte, 10_000)) {
			if _, err := c.Write([]byte{b}); err != nil {
				return
			}
			time.Sleep(20 * time.Millisecond)
		}
	}()
	c.SetReadDeadline(time.Now().Add(30 * time.Second))
	for {
		got, err := c.Recv()
		if err != nil || got.Window != 0 {
			t.Fatalf("it got {%v}, and the error %v", got, err)
		}
		if got.BehindMs >= 300 {
			return
		}
	}
}

func TestAnOverlongListIsNotParked(t *testing.T) {
	r := newRig(t)
	r.backend.answerWith(hold)
	s := r.connect(alicesGateway, false)
	s.send(payRequests(int(s.welcome.Window))...)
	got := s.do(&pb.Request{Body: &pb.Request_SetInviters{SetInviters: &pb.SetInvitersRequest{Members: make([]uint32, 10_000)}}})
	wantRefusal(t, got.GetProblem(), pb.Code_CODE_TOO_LARGE)
}
