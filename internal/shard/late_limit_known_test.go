//go:build knownissue

// Known issue: wrong-clock-moves-the-day

package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// The shard sees the same as in TestClocksThatAreAheadAtAnElectionBeginNoDay.
func TestALimitRenewsAtOnceAfterABlackoutAcrossMidnight(t *testing.T) {
	storyOfVersion(t, version.This.Newest).play("daily 1.1 a1 limit=100", "pay 1.1 all legs=(a1:-100,b1:100)",
		"election 24h", "pay 1.1 again legs=(a1:-100,b1:100) now", "account 1.1 a1 => balance=800")
}
