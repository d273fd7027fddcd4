//go:build knownissue

// Known issue: hung-gateway-keeps-an-invitation

package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

func TestAGatewayThatReconnectsIsAskedInPlaceOfOneThatHangs(t *testing.T) {
	for when, away := range map[string]struct {
		wasAsked bool
		length   time.Duration
	}{
		"with the invitation":                {true, 100 * time.Millisecond},
		"just as another is due to be asked": {false, askAnotherAfter + 100*time.Millisecond},
	} {
		b := newBank()
		b.propose()
		sound := b.asked[0]
		if !away.wasAsked {
			sound = sibling(sound)
		}
		b.hear(doorOf(sound), &peer.Presence{Departed: []domain.TerminalID{sound}})
		b.passInSteps(away.length)
		b.asked = nil
		b.arrive(sound)
		b.passInSteps(5 * time.Second)
		if b.timesAsked(sound) == 0 {
			t.Errorf("a gateway that lost its connection %s was not asked in the 5 s after it came back", when)
		}
	}
}
