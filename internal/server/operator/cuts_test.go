package operator

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

var topology = domain.NewTopology([]domain.ShardID{0, 1, 2, 3})

type fakeBackend struct{ Backend }

func (fakeBackend) DescribeCut(number uint64, _ int) *pb.Cut { return &pb.Cut{Number: number} }

// A fakeCaller lets a test answer for the shards.
type fakeCaller struct {
	Caller
	answer func(call.Request) call.Answer
}

func (fakeCaller) ID() domain.TerminalID { return 1 }

func (c fakeCaller) AskAll(request func(call.OnShard) call.Request) (answers []call.Answer, problem *domain.Problem) {
	for shard := range domain.ShardID(topology.Shards()) {
		answer := c.answer(request(call.OnShard{To: shard}))
		if p, failed := answer.(*domain.Problem); failed {
			problem = p
		}
		answers = append(answers, answer)
	}
	return answers, problem
}

// A shard that had reached the number would answer with a part from before the operator asked.
func TestACutIsNewToEveryShard(t *testing.T) {
	reached, down := []uint64{3, 3, 4, 3}, domain.ShardID(2) // a late call has reached one shard
	asker := fakeCaller{answer: func(r call.Request) call.Answer {
		shard := r.Shard(topology)
		if shard == down {
			return domain.Refuse(domain.Unavailable, "no leader")
		}
		if cut, ok := r.(*call.Cut); ok {
			reached[shard] = cut.Number
			return &domain.Done{}
		}
		return &domain.CutNumber{Number: reached[shard]}
	}}
	o := Service{Topology: topology, Backend: fakeBackend{}, Log: slog.New(slog.DiscardHandler)}

	// An operator who tries again and again must not push out the cut that a backup is reading.
	if _, p := o.takeCut(asker); p == nil || !slices.Equal(reached, []uint64{3, 3, 4, 3}) {
		t.Fatalf("with a shard down, the problem is %v and the shards reach %v", p, reached)
	}
	down = 99
	if cut, p := o.takeCut(asker); p != nil || cut.(*pb.Cut).Number != 5 || !slices.Equal(reached, []uint64{5, 5, 5, 5}) {
		t.Fatalf("got cut %v and problem %v, and the shards reach %v", cut, p, reached)
	}
}
