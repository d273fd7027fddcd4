//go:build knownissue

// Known issue: all-disks-old-serves-stale

package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestAShardOfOldDisksAnswersNothingWhileTheOthersAreDown(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	stale := s.putBack(1)
	for _, server := range s.replicasOf(0) {
		server.kill()
	}
	for _, server := range s.replicasOf(1) {
		server.start()
	}
	s.runFor(5 * time.Second)
	if account, ok := s.once(s.alice, s.replicasOf(1)[0], stale).(*domain.Account); ok {
		t.Errorf("it answered %+v, which lacks three payments", account)
	}
}
