package backup

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

func TestExpiryHoldsOnlyOneListOfSegments(t *testing.T) {
	const shards, basesEach, segments = 8, 8, 1000
	place, err := OpenPlace(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for id := range domain.ShardID(shards) {
		var history []Object
		for n := range segments {
			history = append(history, Object{Name: fmt.Sprintf("history/%d/%0100d", id, n)})
		}
		for n := range basesEach {
			b := &Base{Source: Source{"c", id}, Shards: shards, At: shard.Point{Clock: domain.IDTime(n + 1)}, History: history[:segments-basesEach+n]}
			if err := place.publish(t.Context(), b); err != nil {
				t.Fatal(err)
			}
		}
	}
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := live()
	bases, err := (&Keeper{place: place, like: Base{Source: Source{"c", 0}}}).clustersBases(t.Context())
	if took := live() - before; took > 2000*segments {
		t.Errorf("they take %d bytes, and one shard has %d segments", took, segments)
	}
	if len(bases) != shards*basesEach || len(bases[0].History) != segments-basesEach {
		t.Errorf("it has %d bases, and error %v", len(bases), err)
	}
}
