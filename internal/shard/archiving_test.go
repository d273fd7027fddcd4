package shard_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestOnlyEnoughCopiesOfTheNextSegmentCount(t *testing.T) {
	east, west := shard.Copy{Place: "east", Name: "a"}, shard.Copy{Place: "west", Name: "b"}
	eastAgain, replicated := shard.Copy{Place: "east", Name: "c"}, shard.Copy{Place: "east", Name: "d", Replicated: true}
	disk := rows.Memory{}
	s := shard.Load(0, domain.NewTopology([]domain.ShardID{0}), disk)
	s.Catalogue.Sealed.Number, s.Catalogue.Begun.Number = 2, 2
	limits := domain.DefaultLimits().Shard
	for _, step := range []struct {
		why      string
		number   uint64
		copies   []shard.Copy
		archived uint64
	}{
		{"no copy", 1, nil, 0},
		{"one place", 1, []shard.Copy{east, eastAgain}, 0},
		{"out of turn", 2, []shard.Copy{east, west}, 0},
		{"two places", 1, []shard.Copy{east, west}, 1},
		{"a second word", 1, []shard.Copy{replicated}, 1},
		{"a replicated place", 2, []shard.Copy{replicated}, 2},
		{"not sealed", 3, []shard.Copy{east, west}, 2},
	} {
		s.Apply(&shard.Entry{Version: version.This.Newest, Limits: &limits, Archival: &shard.Archival{Number: step.number, Copies: step.copies}})
		s.Checkpoint(disk)
		if got := shard.CatalogueOf(disk).Archived; got != step.archived {
			t.Errorf("%s: %d segments are archived", step.why, got)
		}
	}
	if got := shard.CopiesOn(disk, 1); !reflect.DeepEqual(got, []shard.Copy{east, west}) {
		t.Errorf("the first segment's copies are %+v", got)
	}
}

func TestEditionsOfASegmentsCopiesCountInOrder(t *testing.T) {
	disk := rows.Memory{}
	s := shard.Load(0, domain.NewTopology([]domain.ShardID{0}), disk)
	s.Catalogue.Sealed.Number, s.Catalogue.Begun.Number = 2, 2
	limits := domain.DefaultLimits().Shard
	for _, step := range []struct {
		name            string
		number, edition uint64
		enough          bool
		want            string
	}{
		{"too early", 1, 1, true, ""},
		{"first", 1, 0, true, "first"},
		{"out of turn", 1, 2, true, "first"},
		{"too few", 1, 1, false, "first"},
		{"second", 1, 1, true, "second"},
		{"late", 1, 1, true, "second"},
		{"third", 1, 2, true, "third"},
	} {
		a := &shard.Archival{Number: step.number, Edition: step.edition, Copies: []shard.Copy{{Place: "east", Name: step.name, Replicated: step.enough}}}
		s.Apply(&shard.Entry{Version: version.This.Newest, Limits: &limits, Archival: a})
		last := s.LastArchival()
		if got, _ := last.In("east"); got.Name != step.want {
			t.Errorf("%s: the copy is %q", step.name, got.Name)
		}
	}
}

// "Querying history" in docs/history.md tells of this, since an export has only what is sealed.
func TestAQuietShardSealsItsPaymentsAndKeepsItsNewestPostings(t *testing.T) {
	const payments, postings, slack = 600, 1 + 2*600, 400
	for _, accounts := range []uint64{2, 500, 2000} {
		c, limits := shardtest.New(t, 1), domain.DefaultLimits().Shard
		c.Open(1, shardtest.Euros(1, payments))
		c.Call(call.Call{Caller: shardtest.Operator, Request: &call.OpenAccounts{Runs: []domain.AccountRun{{First: 2, Count: uint32(accounts - 1), AccountSettings: shardtest.Euros(2, 0)}}}})
		var calls []call.Call
		for n := range uint64(payments) {
			calls = append(calls, shardtest.Transfer(domain.Terminal(1, 1), n, 1, 2, 1))
		}
		c.Apply(0, shard.Entry{Calls: calls})
		for range 30 {
			c.Advance(limits.Window)
		}

		disk := c.Rows()[0]
		begun := shard.CatalogueOf(disk).Begun
		if begun.Below <= shardtest.IDTime || ledger.PostingsOn(disk) != postings {
			t.Fatalf("%d accounts: there are %d postings, and the segment is %+v", accounts, ledger.PostingsOn(disk), begun)
		}
		if kept := postings - begun.Postings; kept < min(accounts, postings) || kept > accounts+slack {
			t.Errorf("a shard with %d accounts keeps %d of %d postings out of its segments", accounts, kept, postings)
		}
	}
}

func TestANewShardTakesNoIDFromBeforeItsFirstWindow(t *testing.T) {
	limits, now := domain.DefaultLimits().Shard, domain.IDTime(1<<40)
	s := shard.Load(0, domain.NewTopology([]domain.ShardID{0}), rows.Memory{})
	s.Apply(&shard.Entry{Version: version.First, NewLeader: true, Limits: &limits, IDClock: now})
	for age, old := range map[time.Duration]bool{limits.Window: false, limits.Window + time.Second: true} {
		id := domain.PaymentID{Maker: domain.Terminal(1, 1), Anchor: 1, Time: now.Add(-age)}
		if got := s.Coordinator.InHistory(id); got != old {
			t.Errorf("an id that is %v old is below the floor: %v", age, got)
		}
	}
}
