//go:build knownissue

// Known issue: voter-that-slows-is-refused

package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestAVoterThatComesToThinkSixSecondsLongerIsRefusedNothing(t *testing.T) {
	t.Parallel()
	m := newMarket(0)
	m.think = func(*domain.Invitation) time.Duration { return 500*time.Millisecond + m.growth(6*time.Second) }
	wantNoRefusal(t, m.run(changesAt+30*time.Second, 100))
}
