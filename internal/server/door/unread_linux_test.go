//go:build !portable

package door

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/proto/frame"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const pollerStall = 300 * time.Millisecond

// leaveUnread keeps the poller from reading while send runs, and for pollerStall after.
func (r *rig) leaveUnread(send func()) {
	stalled, sent := make(chan struct{}), make(chan struct{})
	r.door.Poller.Deferred(func() {
		close(stalled)
		<-sent
		time.Sleep(pollerStall)
	}).Wake()
	<-stalled
	send()
	close(sent)
}

func TestTheBackendIsToldHowLongACallLayUnread(t *testing.T) {
	r := newRig(t)
	r.frames = true
	s := r.connect(alice, false)
	r.leaveUnread(func() { s.send(payRequest(1)) })
	s.responses(1)
	r.backend.with(func() {
		if r.backend.waited < pollerStall {
			t.Errorf("a call lay unread for over %v, and was said to have waited %v", pollerStall, r.backend.waited)
		}
	})
}

// Two batches leave the socket in one read. The door rests between them, and meanwhile a third comes.
func TestACallKeepsItsAgeThroughARest(t *testing.T) {
	r := newRig(t)
	r.frames = true
	s := r.connect(alice, false)
	var waited []time.Duration
	r.backend.answerWith(func(c call.Call) call.Answer {
		waited = append(waited, r.backend.waited)
		if len(waited) == 1 {
			s.send(payRequest(3))
			r.door.caller(alice.Terminal).inDebt.Store(true) // which makes it rest
		}
		return commitAll(c)
	})
	var both []byte
	for n := range 2 {
		both = frame.Append(both, frame.Batch, must(proto.Marshal(&pb.ClientBatch{Requests: []*pb.Request{payRequest(n + 1)}})))
	}
	r.leaveUnread(func() { must(s.batches.(*framesClient).Write(both)) })
	s.responses(3)
	r.backend.with(func() {
		if waited[1] < pollerStall {
			t.Errorf("the second call lay unread for over %v, and was said to have waited %v", pollerStall, waited[1])
		}
	})
}

// A caller writes more than the door's socket takes, so the rest waits in its own kernel until the door reads.
// That shows only if the door empties its socket before more has come, as it does in about half of the tries.
func TestACallThatAFullSocketHeldBackKeepsItsAge(t *testing.T) {
	for try := 0; try < 20 && !t.Failed(); try++ {
		t.Run("", overfillSocket)
	}
}

func overfillSocket(t *testing.T) {
	const batches, each = 40, 100
	r := newRig(t)
	r.frames = true
	s := r.connect(alice, false)
	least := time.Hour
	r.backend.answerWith(func(c call.Call) call.Answer {
		least = min(least, r.backend.waited)
		return commitAll(c)
	})
	r.leaveUnread(func() {
		s.batches.(*framesClient).SetWriteDeadline(time.Now().Add(10 * time.Second)) // in case its own kernel takes too little
		for range batches {
			s.send(payRequests(each)...)
		}
	})
	s.responses(batches * each)
	r.backend.with(func() {
		if least < pollerStall {
			t.Errorf("every call was written over %v before the door read, and one was said to have waited %v", pollerStall, least)
		}
	})
}
