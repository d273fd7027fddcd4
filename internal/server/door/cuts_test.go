package door

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func (b *fakeBackend) DescribeCut(number uint64) *pb.Cut { return &pb.Cut{Number: number} }

// A shard that had reached the number would answer with a part from before the operator asked.
func TestACutIsNewToEveryShard(t *testing.T) {
	reached, down := []uint64{3, 3, 4, 3}, domain.ShardID(2) // a late call has reached one shard
	backend := &fakeBackend{answer: func(c call.Call) call.Answer {
		shard := c.Request.Shard(topology)
		if shard == down {
			return domain.Refuse(domain.Unavailable, "no leader")
		}
		if cut, ok := c.Request.(*call.Cut); ok {
			reached[shard] = cut.Number
			return &domain.Done{}
		}
		return &domain.CutNumber{Number: reached[shard]}
	}}
	d := &Door{started: time.Now(), stopping: t.Context(), shedder: newShedder(topology.Shards())}
	d.Topology, d.Backend, d.Log = topology, backend, slog.New(slog.DiscardHandler)
	asker := &caller{id: operator.Terminal, limits: domain.DefaultLimits().Gateway}

	// An operator who tries again and again must not push out the cut that a backup is reading.
	if _, p := d.takeCut(asker); p == nil || !slices.Equal(reached, []uint64{3, 3, 4, 3}) {
		t.Fatalf("with a shard down, the problem is %v and the shards reach %v", p, reached)
	}
	down = 99
	if cut, p := d.takeCut(asker); p != nil || cut.(*pb.Cut).Number != 5 || !slices.Equal(reached, []uint64{5, 5, 5, 5}) {
		t.Fatalf("got cut %v and problem %v, and the shards reach %v", cut, p, reached)
	}
}
