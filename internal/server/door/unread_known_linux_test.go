//go:build knownissue && !portable

// Known issue: late-answers-after-a-blackout

package door

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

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
