package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

func TestARaiseAfterACaptureOwesARequiredFeeOnlyOnWhatItAdds(t *testing.T) {
	storyOfVersion(t, version.This.Newest).play("require 0.1 2 fee=c1:5:1000",
		"pay 2.1 room legs=(a1:-100:1.1,b1:85,c1:15) within=1h", "vote 1.1 room yes", "pay 2.1 night legs=(a1:-30:1.1,b1:15,c1:15) draws=room => committed",
		"pay 2.1 none legs=(a1:-130:1.1,b1:130) within=1h draws=room => requirement_unmet",
		"pay 2.1 twice legs=(a1:-130:1.1,b1:115,c1:15) within=1h draws=room => bad_amount",
		"pay 2.1 same legs=(a1:-70:1.1,b1:70) within=1h draws=room", "vote 1.1 same yes => authorised",
		"pay 2.1 bar legs=(a1:-130:1.1,b1:124,c1:6) within=1h draws=same", "vote 1.1 bar yes => authorised",
		// Those 6 are unpaid, so the next raise owes them too.
		"pay 2.1 short legs=(a1:-220:1.1,b1:211,c1:9) within=1h draws=bar => requirement_unmet",
		"pay 2.1 spa legs=(a1:-220:1.1,b1:205,c1:15) within=1h draws=bar", "vote 1.1 spa yes => authorised",
		"capture 2.1 spa", "account 0.1 c1 => balance=30")
}

func TestARaiseOwesAllOfAFeeThatItsHoldDidNotPay(t *testing.T) {
	storyOfVersion(t, version.This.Newest).play("pay 2.1 room legs=(a1:-100:1.1,b1:100) within=1h", "vote 1.1 room yes", "require 0.1 2 fee=c1:5:0",
		"pay 2.1 night legs=(a1:-30:1.1,b1:30) draws=room => committed", "pay 2.1 none legs=(a1:-130:1.1,b1:130) within=1h draws=room => requirement_unmet",
		"pay 2.1 bar legs=(a1:-130:1.1,b1:125,c1:5) within=1h draws=room", "vote 1.1 bar yes => authorised")
}
