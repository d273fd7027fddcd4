package client

import (
	"testing"
	"time"
)

func TestAVoteIsNotForgottenWhileTheClientIsPaused(t *testing.T) {
	var timers []func()
	pause := func() { // on waking, every timer that was set runs before the sockets are read
		due := timers
		timers = nil
		for _, fire := range due {
			fire()
		}
	}
	var votes voteStates
	key := voteKey{digest: "terms"}
	votes.take(key)
	votes.mark(key, true)
	votes.finish(key, func(_ time.Duration, fire func()) *time.Timer {
		timers = append(timers, fire)
		return nil
	})
	pause()
	if votes.take(key) != votedYes {
		t.Error("a repeat that lay unread through a pause would ask the handler again")
	}
	pause()
	if len(votes.of) != 0 {
		t.Error("the vote is never forgotten")
	}
}
