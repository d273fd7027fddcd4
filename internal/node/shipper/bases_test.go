package shipper

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

type stillClock struct{ domain.Clock }

func (stillClock) Now() time.Duration { return time.Hour }

func TestNoPointIsRestorableBeyondAShardThatIsBehind(t *testing.T) {
	s, end := New(Config{Clock: stillClock{}}), shard.Point{Entries: 9, Clock: 90_000}
	leading := &term{shipped: shard.Shipment{To: end, Restorable: end.Clock}}
	survey := func(found Holdings) {
		s.surveyed(leading, nil, found, end, time.Millisecond)
		leading.bases.surveyAt = 2 * time.Hour
		s.tendBases(leading, new(shard.Shard))
	}
	survey(Holdings{From: 1000, End: end, BaseDueIn: time.Hour, Behind: []domain.ShardID{3}, Shared: 20_000})
	if err := leading.bases.failure; leading.shipped.Restorable != 20_000 || err == nil || !strings.Contains(err.Error(), "shard 3") {
		t.Errorf("it can be restored to %d: %v", leading.shipped.Restorable, err)
	}
	survey(Holdings{From: 1000, End: end, BaseDueIn: time.Hour})
	if err := leading.bases.failure; leading.shipped.Restorable != end.Clock || err != nil {
		t.Errorf("once that shard has caught up, it can be restored to %d: %v", leading.shipped.Restorable, err)
	}
}

// A lockedPlace refuses to remove anything, the first few times.
type lockedPlace struct {
	Place
	refusals int
}

func (p *lockedPlace) Expire(context.Context, Standing) error {
	p.refusals--
	if p.refusals >= 0 {
		return errors.New("locked")
	}
	return nil
}

type atOnce struct{ store.Scheduler }

func (atOnce) Go(work func()) { work() }

func TestAFailedExpiryIsTriedAgainBeforeTheNextBackup(t *testing.T) {
	place, disk := &lockedPlace{refusals: 2}, new(store.Store)
	disk.Scheduler = atOnce{}
	s := New(Config{Place: place, Clock: stillClock{}, Store: disk, Wake: func() {}, Log: slog.New(slog.DiscardHandler),
		BeginBase: func() func(context.Context) error { return func(context.Context) error { return nil } }})
	leading, state := new(term), shardtest.New(t, 1).Shard(0)
	for i, due := range []time.Duration{0, time.Hour, time.Hour, time.Hour} {
		s.surveyed(leading, state, Holdings{BaseDueIn: due}, shard.Point{}, time.Millisecond)
		s.basing.collect()
		if (s.unexpired != nil) != (i < 2) {
			t.Errorf("after survey %d the problem is %v", i+1, s.unexpired)
		}
	}
	if place.refusals != -1 {
		t.Errorf("it expired %d times, and three were enough", 2-place.refusals)
	}
}
