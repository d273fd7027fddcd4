package server

import (
	"syscall"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
)

func TestAReplicaThatCannotCloseEndsItsServerOnceNoOtherRuns(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		s := &server{ended: make(chan error, 1)}
		hung, other := &hosted{server: s}, &hosted{server: s}
		s.hosted.Store(&[]*hosted{hung, other})
		hung.failure.Store(new("the disk is full"))
		go hung.awaitClosing(t.Context(), make(chan struct{}), syscall.ENOSPC)

		time.Sleep(time.Hour)
		if len(s.ended) > 0 {
			t.Fatal("the server ended while a replica ran")
		}
		other.failure.Store(new("the disk is full"))
		if cause := <-s.ended; cause != syscall.ENOSPC {
			t.Errorf("the server ended with %v", cause)
		}
	})
}
