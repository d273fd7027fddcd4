//go:build knownissue

// Known issue: slower-voter-stays-behind

package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// None of these voters ever has a queue. Member 10 offers 100 payments a second.
func TestAVoterThatOnlyThinksForLongerIsNotRefused(t *testing.T) {
	const changesAt = 10 * time.Second
	growth := func(m *market) time.Duration { return min(max(m.time-changesAt, 0)/2, 2500*time.Millisecond) }

	t.Run("a minute after it has gradually come to take 3 s", func(t *testing.T) {
		m := newMarket(0)
		m.think = func(*domain.Invitation) time.Duration { return 500*time.Millisecond + growth(m) }
		m.run(changesAt+time.Minute, 100)
		wantNoRefusal(t, m.run(30*time.Second, 100))
	})
	t.Run("when it suddenly takes 1 to 5 s", func(t *testing.T) {
		for seed := range uint64(10) {
			m := newMarket(seed)
			m.think = func(*domain.Invitation) time.Duration { return 500 * time.Millisecond }
			m.run(changesAt, 100)
			m.think = func(*domain.Invitation) time.Duration { return time.Second + time.Duration(m.random.Int64N(4e9)) }
			wantNoRefusal(t, m.run(30*time.Second, 100))
		}
	})
	t.Run("when it always takes 3 s, and the load triples after another member's votes have slowed", func(t *testing.T) {
		m := newMarket(0)
		m.think = func(i *domain.Invitation) time.Duration {
			if i.ID.Member() == 11 {
				return growth(m)
			}
			return 3 * time.Second
		}
		m.run(changesAt+8*time.Second, 100, 200)
		wantNoRefusal(t, m.run(40*time.Second, 300))
	})
}

func wantNoRefusal(t *testing.T, got trade) {
	t.Helper()
	if got.refused[10] > 0 {
		t.Errorf("%+v", got)
	}
}
