//go:build knownissue

// Known issue: order-outlasts-its-time-after-an-outage

package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

func TestAnOrdersTimeIncludesAnOutage(t *testing.T) {
	storyOfVersion(t, version.This.Newest).play("pay 1.1 sweep legs=(a1:-1,b1:1) ref=7 once=1h", "election 2h", "order 1.1 b1 ref=7 => not_found")
}
