//go:build knownissue

// Known issue: slow-election-misses-the-deadline

package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Nobody dies. The leader's syncs begin to take 900 ms just before a deadline, and then its followers' do.
func TestAShardThatElectsWhileSyncsAreSlowDecidesInTime(t *testing.T) {
	s := newStory(t, calm(1, 3))
	s.oracle.termination.start(s.oracle)
	leader, followers := s.cast(0)
	pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
	pay.Terms.Voters = []domain.TerminalID{s.bob.id}
	pay.Wait = false
	s.expect("pending", s.once(s.alice, leader, pay))
	slow := func(servers ...*server) {
		for _, server := range servers {
			server.slowness = 900 * time.Millisecond
			server.quickFolders = true
		}
	}
	s.runFor(pay.Terms.VoteTimeout - 300*time.Millisecond)
	slow(leader)
	s.runFor(300 * time.Millisecond)
	slow(followers...)
	s.runFor(20 * time.Second)
}
