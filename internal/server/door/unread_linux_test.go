//go:build !portable

package door

import (
	"testing"
	"time"
)

func TestTheBackendIsToldHowLongACallLayUnread(t *testing.T) {
	const stall = 300 * time.Millisecond
	r := newRig(t)
	r.frames = true
	s := r.connect(alice, false)
	stalled, sent := make(chan struct{}), make(chan struct{})
	r.door.Poller.Deferred(func() {
		close(stalled)
		<-sent
		time.Sleep(stall)
	}).Wake()
	<-stalled
	s.send(payRequest(1))
	close(sent)
	s.responses(1)
	r.backend.with(func() {
		if r.backend.waited < stall {
			t.Errorf("a call lay unread for over %v, and was said to have waited %v", stall, r.backend.waited)
		}
	})
}
