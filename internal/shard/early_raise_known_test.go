//go:build knownissue

// Known issue: raised-order-is-paid-twice

package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

func TestAnOldRaiseWithoutItsReferenceHasItsOrder(t *testing.T) {
	s := storyOfVersion(t, version.Second)
	s.play("pay 2.1 room legs=(a1:-10:1.1,b1:10) within=9h ref=7 once=1m", "vote 1.1 room yes", "pay 2.1 bar legs=(a1:-20:1.1,b1:20) within=9h draws=room", "vote 1.1 bar yes",
		"advance 2h", "advance 2h")
	s.Version = version.This.Newest
	s.play("advance 2m", "capture 2.1 bar", "order 2.1 b1 ref=7 => bar")
}
