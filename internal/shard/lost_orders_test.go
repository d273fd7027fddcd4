package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// restore goes back to a backup of which no later answer is recorded, and activates it.
func (s *story) restore(backup []rows.Memory) {
	s.goBack(backup)
	s.activate(call.Recorded{})
}

// goBack restores a backup, at the present date.
func (s *story) goBack(backup []rows.Memory) {
	for _, disk := range backup {
		shard.RestoreHistory(disk, disk, shard.Restoration{First: 1})
	}
	date := s.Now.Wall
	s.Cluster = shardtest.Load(s.t, backup)
	s.Now.Wall = date
	s.Generation = 1
	s.play("election 1s")
}

// order pays one reference, with the id that a name has or else with a new one, and expects an outcome.
func (s *story) order(name, outcome string) {
	s.t.Helper()
	s.play("pay 1.1 "+name+" legs=(a1:-10,b1:10) ref=table once=1m now", "status 1.1 "+name+" => "+outcome)
}

func TestLostOrdersAreJudgedAsTheyWereTheFirstTime(t *testing.T) {
	for name, again := range map[string][]string{
		"in order":   {"tea", "dinner", "supper"},
		"in reverse": {"supper", "dinner", "tea"},
	} {
		t.Run(name, func(t *testing.T) {
			s := storyOfVersion(t, version.This.Newest)
			s.play("advance 1m")
			s.order("lunch", "committed")
			backup := s.Rows()
			for _, meal := range []string{"tea", "dinner", "supper"} {
				s.play("advance 61s")
				s.order(meal, "committed")
			}
			s.play("advance 1s")
			s.order("twice", "duplicate_reference")

			s.restore(backup)
			for _, meal := range again {
				s.order(meal, "committed")
			}
			s.order("twice", "lost")
			s.order("new", "duplicate_reference")
			s.play("order 1.1 b1 ref=table => supper")
		})
	}
}

func TestALostOrderWithAnEarlyIDFollowsOneThatTheBackupHas(t *testing.T) {
	for _, v := range []version.Number{version.Second, version.This.Newest} {
		s := storyOfVersion(t, v)
		s.play("advance 1m", "status 1.1 tea anchor=a1 now => not_found")
		s.order("lunch", "committed")
		backup := s.Rows()
		s.play("advance 61s")
		s.order("tea", "committed")
		s.restore(backup)
		s.order("tea", "committed")
	}
}
