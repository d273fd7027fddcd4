package server

import (
	"context"
	"iter"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/cutpart"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	// A reader waits for a replica to reach a cut until it has applied nothing for cutWithin, and at most for longestLag.
	cutWithin, longestLag = 5 * time.Second, time.Minute
	// Readers of cuts take turns to work for readSlice, and after each turn all
	// rest for as long again. So together they use at most half of one core for each replica.
	readSlice = 2 * time.Millisecond
	// chunkSize is roughly how much of the live state one call returns.
	chunkSize = 2 << 20
)

func (s *server) DescribeCut(number uint64, shards int) *pb.Cut {
	config := s.current()
	cut := &pb.Cut{Number: number, Cluster: s.keeper.Cluster(), Origin: config.Origin(), Founded: uint32(s.topology.Sharding().Founded)}
	for _, r := range config.Replicas {
		if int(r.Shard) >= shards { // it was unborn
			break
		}
		cut.Servers = append(cut.Servers, &pb.CutHolder{Shard: uint32(r.Shard), Server: uint32(r.Machine), Address: config.Server(r.Machine).Door})
	}
	return cut
}

func (s *server) ReadCut(ctx context.Context, in *pb.ReadCutRequest) (*pb.CutChunk, error) {
	return readCut(ctx, s, in.Cut, in.Part, func(view *pacedView) (*pb.CutChunk, error) {
		return view.part().ReadRows(in, chunkSize), nil
	})
}

func (s *server) SummariseCut(ctx context.Context, in *pb.SummariseCutRequest) (*pb.CutSummary, error) {
	return readCut(ctx, s, in.Cut, in.Part, func(view *pacedView) (*pb.CutSummary, error) { return view.part().Summary(), nil })
}

func (s *server) SumCut(ctx context.Context, in *pb.SumCutRequest) (*pb.CutSums, error) {
	return readCut(ctx, s, in.Cut, in.Part, func(view *pacedView) (*pb.CutSums, error) { return view.part().Sum(in) })
}

func (s *server) ChecksumCut(ctx context.Context, in *pb.ChecksumCutRequest) (*pb.CutChecksums, error) {
	return readCut(ctx, s, in.Cut, in.Part, func(view *pacedView) (*pb.CutChecksums, error) { return view.part().RangeChecksums(in) })
}

func (s *server) CheckSegment(ctx context.Context, in *pb.CheckSegmentRequest) (*pb.SegmentCheck, error) {
	return readCut(ctx, s, in.Cut, in.Part, func(view *pacedView) (*pb.SegmentCheck, error) { return view.part().CheckSegment(in) })
}

func (s *server) ReadSegment(ctx context.Context, in *pb.ReadSegmentRequest) (*pb.SegmentPiece, error) {
	return readCut(ctx, s, in.Cut, in.Part, func(view *pacedView) (*pb.SegmentPiece, error) { return view.part().ReadSegment(in) })
}

func (s *server) ReleaseCut(_ context.Context, in *pb.ReleaseCutRequest) (*pb.Done, error) {
	for _, r := range s.node.Replicas() {
		r.ReleaseCut(in.Cut)
	}
	return new(pb.Done), nil
}

func (v *pacedView) part() cutpart.Part {
	return cutpart.Part{Shard: v.of.Shard, Topology: shard.LineageOf(v).In(v.of.server.topology), Disk: v, Lender: v.Segments, Sources: v.Sources, Pause: v.pause}
}

// readCut runs read on the caller's goroutine, once the replica has the cut.
func readCut[T any](ctx context.Context, s *server, number uint64, part *uint32, read func(*pacedView) (*T, error)) (*T, error) {
	h, problem := s.replicaOf(part)
	if problem != nil {
		return nil, problem
	}
	for waiting := beginLagWatch(); ; time.Sleep(10 * time.Millisecond) {
		r := h.running.Load()
		if r == nil {
			return nil, h.notRunning()
		}
		passed := r.HasPassed(number)
		if view, err := r.Cut(number); err == nil {
			return readPaced(ctx, h, view, read)
		}
		if passed || !waiting.goesOn(r.ProgressTowards(number)) || ctx.Err() != nil {
			return nil, domain.Refuse(domain.NotFound, "server %d does not hold cut %d: it lags, has restarted or has let it go, so take a new one", s.self.ID, number)
		}
	}
}

// A lagWatch follows a replica that has yet to reach a cut.
type lagWatch struct {
	began, movedAt time.Time
	progress       uint64
}

func beginLagWatch() *lagWatch { return &lagWatch{began: time.Now(), movedAt: time.Now()} }

func (w *lagWatch) goesOn(progress uint64) bool {
	if progress > w.progress {
		w.progress = progress
		w.movedAt = time.Now()
	}
	return time.Since(w.movedAt) < cutWithin && time.Since(w.began) < longestLag
}

func readPaced[T any](ctx context.Context, h *hosted, view node.CutView, read func(*pacedView) (*T, error)) (_ *T, err error) {
	defer store.Recover(&err)
	paced := &pacedView{CutView: view, of: h, ctx: ctx, turn: &h.readingCut}
	paced.begin()
	defer paced.rest()
	return read(paced)
}

// A pacedView is read slowly, and only while its caller waits.
type pacedView struct {
	node.CutView
	of    *hosted
	ctx   context.Context
	turn  *sync.Mutex
	began time.Time
	rows  int
}

func (v *pacedView) begin() {
	v.turn.Lock()
	v.began = time.Now()
}

func (v *pacedView) rest() {
	// A turn that seems very long was spent paused, not working.
	time.Sleep(min(time.Since(v.began), time.Second))
	v.turn.Unlock()
}

// pause rests if the turn is over. It fails once the caller has gone.
func (v *pacedView) pause() error {
	if time.Since(v.began) < readSlice {
		return nil
	}
	v.rest()
	v.begin()
	return v.ctx.Err()
}

func (v *pacedView) countRow() {
	v.rows++
	if v.rows%32 != 0 {
		return
	}
	if err := v.pause(); err != nil {
		panic(rows.Failure{Err: err})
	}
}

func (v *pacedView) Scan(prefix []byte, visit func(key, value []byte)) {
	v.View.Scan(prefix, func(key, value []byte) {
		visit(key, value)
		v.countRow()
	})
}

func (v *pacedView) Range(r rows.Range) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range v.View.Range(r) {
			if !yield(key, value) {
				return
			}
			v.countRow()
		}
	}
}
