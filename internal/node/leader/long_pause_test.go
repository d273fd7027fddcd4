//go:build knownissue

// Known issue: turn-runs-out-during-a-pause

package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

// The shard cannot tell whether its answer left before the pause, so the lease must count as held.
func TestATurnOutlastsAPauseThatBeginsAsItIsAccepted(t *testing.T) {
	r := rigAtATurnInACut(10*time.Second, nil)
	r.ask(call.Call{Caller: honest, Request: &call.Await{OnResource: onAccount, Ticket: 2, Wait: true}}, time.Second)
	r.time += tickEvery
	accepting := r.Propose()
	r.time += 12 * time.Second
	r.Applied(r.shard.Apply(accepting))
	r.passInSteps(tickEvery)
	if !r.hasClaim(2) {
		t.Error("a live waiter's lease has run out before it could hear of it")
	}
}
