//go:build knownissue

// Known issue: moved-fee-stops-a-full-refund

package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

func TestAFeeThatMovedInVersion2CanBeRefunded(t *testing.T) {
	s := storyOfVersion(t, version.Second)
	s.play("require 0.1 2 fee=c1:2:0", "pay 1.1 float legs=(a1:-2,b1:2)", "pay 1.1 sale legs=(a1:-100,b1:98,c1:2)", "require 0.1 2 fee=c2:2:0 replaces=1")
	s.Version = version.This.Newest
	s.play("pay 2.1 back legs=(b1:-100,a1:100) refunds=sale", "status 2.1 back => committed")
}
