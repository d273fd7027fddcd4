//go:build knownissue

// Known issue: slower-voter-stays-behind

package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Neither of these voters ever has a queue. Member 10 offers 100 payments a second.
func TestAVoterThatThinksForFarLongerIsNotRefused(t *testing.T) {
	t.Run("a minute after it has gradually come to take 5 s", func(t *testing.T) {
		m := newMarket(0)
		m.think = func(*domain.Invitation) time.Duration { return 500*time.Millisecond + m.growth(4500*time.Millisecond) }
		m.run(changesAt+time.Minute, 100)
		wantNoRefusal(t, m.run(30*time.Second, 100))
	})
	t.Run("when it always takes 3 s, and the load triples after another member's votes have slowed", func(t *testing.T) {
		m := newMarket(0)
		m.think = func(i *domain.Invitation) time.Duration {
			if i.ID.Member() == 11 {
				return m.growth(2500 * time.Millisecond)
			}
			return 3 * time.Second
		}
		m.run(changesAt+8*time.Second, 100, 200)
		wantNoRefusal(t, m.run(40*time.Second, 300))
	})
}
