//go:build knownissue

// Known issue: pause-forgets-a-vote

package client

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
)

func TestTheHandlerIsNotAskedAgainHoweverLateARepeatComes(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		var votes voteStates
		key := voteKey{digest: "terms"}
		votes.take(key)
		votes.mark(key, true)
		votes.finish(key, time.AfterFunc)
		time.Sleep(time.Minute)
		if votes.take(key) != votedYes {
			t.Error("a repeat that was held up for a minute would ask the handler again")
		}
	})
}
