//go:build knownissue

// Known issue: replayed-order-shuts-out-its-successor

package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// No log or disk has either answer.
func TestALostOrderWithAnEarlyIDFollowsOneThatWasLostToo(t *testing.T) {
	s := storyOfVersion(t, version.This.Newest)
	s.play("advance 1m", "status 1.1 tea anchor=a1 now => not_found")
	backup := s.Rows()
	s.order("lunch", "committed")
	s.play("advance 61s")
	s.order("tea", "committed")
	s.restore(backup)
	s.order("lunch", "committed")
	s.order("tea", "committed")
}
