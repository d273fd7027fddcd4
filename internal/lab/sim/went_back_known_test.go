//go:build knownissue

// Known issue: all-disks-go-back

package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

func TestAShardOfOldDisksAnswersNoMemberThoughWhatItLostWasNeverShipped(t *testing.T) {
	t.Parallel()
	s := newShippingStory(t, 1)
	s.place(backupPlace).down = true
	s.runFor(2 * time.Second)
	s.forgetShipped()
	s.place(backupPlace).down = false
	s.startShard(0)
	s.runFor(10 * time.Second)
	s.expect("unknown", s.once(s.prober, s.servers[0], &call.GetAccount{OnAccount: call.OnAccount{Account: s.account(0, 1)}}))
}
