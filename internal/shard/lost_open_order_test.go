package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

func TestALostOrderFollowsOneThatWaitsForItsVoter(t *testing.T) {
	const lunch = "pay 1.1 lunch legs=(a1:-10,b1:10) ref=table once=1m voters=5.1 now"
	s := storyOfVersion(t, version.This.Newest)
	s.play("advance 1m")
	backup := s.Rows()
	s.play(lunch, "vote 5.1 lunch yes", "advance 1s")
	s.order("twice", "duplicate_reference")
	s.play("advance 61s")
	s.order("tea", "committed")

	s.restore(backup)
	s.play(lunch)
	s.order("twice", "lost")
	s.order("tea", "committed")
	s.play("vote 5.1 lunch yes", "status 1.1 lunch => committed")
	s.order("new", "duplicate_reference")
	s.play("order 1.1 b1 ref=table => tea")
}

func TestALostOrderFollowsOneThatWaitsOnItsOwnShard(t *testing.T) {
	const terms = " legs=(a1:-10,b1:10) ref=table once=1m now"
	s := storyOfVersion(t, version.This.Newest)
	s.play("advance 1m")
	backup := s.Rows()
	s.play("pay 1.1 lunch anchor=b1 voters=5.1"+terms, "vote 5.1 lunch yes", "advance 61s", "pay 1.1 tea anchor=b1"+terms, "status 1.1 tea => committed")
	s.restore(backup)
	s.play("pay 1.1 lunch voters=5.1"+terms, "pay 1.1 tea"+terms, "status 1.1 tea => committed", "vote 5.1 lunch yes", "status 1.1 lunch => committed")
}
