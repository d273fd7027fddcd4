package shipper

import (
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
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
