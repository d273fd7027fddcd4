//go:build knownissue

// Known issue: accepted-loss-forks-feed-and-export

package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

func TestALossThatForgetsAnEarlierOneBeginsAnotherLife(t *testing.T) {
	lifeAt := func(term uint64) domain.Generation {
		s := shard.Load(0, domain.NewTopology([]domain.ShardID{0}), rows.Memory{})
		s.Apply(&shard.Entry{NewLeader: true, Term: term})
		return s.Catalogue.Lives.Current()
	}
	if first, second := lifeAt(domain.TermLeap), lifeAt(2*domain.TermLeap); first == second {
		t.Errorf("both lives are named %d", first)
	}
}
