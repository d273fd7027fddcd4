package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// No other replica can take over. The leader stands still in a sync for longer than the grace, and applies that entry before it reads
// the waiters' calls. The oracle sees any that is dropped.
func TestWaitersThatKeepAskingOutlastAPauseOfTheirShard(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 1))
	s.arrange(&call.DeclarePool{OnResource: s.awaitedLock(), Slots: 1, MaxHold: domain.NoMaxHold})
	over := s.keepWaiting()
	s.runFor(2 * time.Second)
	s.servers[0].stalledTo = s.now + spellFor
	s.runFor(spellFor + 5*time.Second)
	over()
}
