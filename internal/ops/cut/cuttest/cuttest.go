// Package cuttest serves a cut from rows in memory.
package cuttest

import (
	"context"
	"errors"
	"maps"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut"
	"github.com/tollgate-clearing/tollgate/internal/server/cutpart"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const chunkSize = 256

// A Server holds one replica's part.
type Server struct {
	Rows rows.Memory
	// Files is empty at first, so Rows must have the sealed rows too.
	Files *history.Files
	// CallsLeft is how many calls it answers before it dies. Negative is for ever.
	CallsLeft int

	pb.OperatorClient
	part cutpart.Part
	mu   sync.Mutex
}

// New returns a cut with a copy of each shard's rows on each of its replicas.
// The servers are in order, so shard 0 has the first ones.
func New(shards []rows.Memory, replicas int) (*cut.Cut, []*Server) {
	var shardOf []domain.ShardID
	for i := range len(shards) * replicas {
		shardOf = append(shardOf, domain.ShardID(i/replicas))
	}
	topology := shard.LineageOf(shards[0]).In(domain.NewTopology(shardOf))
	var servers []*Server
	for _, shard := range shardOf {
		disk := maps.Clone(shards[shard])
		files := &history.Files{FS: vfs.NewMem(), Dir: "/" + history.Folder}
		part := cutpart.Part{Shard: shard, Topology: topology, Disk: disk, Lender: files.Read, Pause: func() error { return nil }}
		servers = append(servers, &Server{Rows: disk, Files: files, CallsLeft: -1, part: part})
	}
	return &cut.Cut{Number: 1, Cluster: "test", Topology: topology,
		Replica: func(id domain.MachineID, _ domain.ShardID) pb.OperatorClient { return servers[id-1] }}, servers
}

func answer[T any](s *Server, work func() (*T, error)) (_ *T, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.CallsLeft == 0 {
		return nil, errors.New("it is down")
	} else if s.CallsLeft > 0 {
		s.CallsLeft--
	}
	defer store.Recover(&err)
	return work()
}

func (s *Server) ReadCut(_ context.Context, in *pb.ReadCutRequest, _ ...grpc.CallOption) (*pb.CutChunk, error) {
	return answer(s, func() (*pb.CutChunk, error) { return s.part.ReadRows(in, chunkSize), nil })
}

func (s *Server) CheckSegment(_ context.Context, in *pb.CheckSegmentRequest, _ ...grpc.CallOption) (*pb.SegmentCheck, error) {
	return answer(s, func() (*pb.SegmentCheck, error) { return s.part.CheckSegment(in) })
}

func (s *Server) ReadSegment(_ context.Context, in *pb.ReadSegmentRequest, _ ...grpc.CallOption) (*pb.SegmentPiece, error) {
	return answer(s, func() (*pb.SegmentPiece, error) { return s.part.ReadSegment(in) })
}

func (s *Server) SummariseCut(context.Context, *pb.SummariseCutRequest, ...grpc.CallOption) (*pb.CutSummary, error) {
	return answer(s, func() (*pb.CutSummary, error) { return s.part.Summary(), nil })
}

func (s *Server) SumCut(_ context.Context, in *pb.SumCutRequest, _ ...grpc.CallOption) (*pb.CutSums, error) {
	return answer(s, func() (*pb.CutSums, error) { return s.part.Sum(in) })
}

func (s *Server) ChecksumCut(_ context.Context, in *pb.ChecksumCutRequest, _ ...grpc.CallOption) (*pb.CutChecksums, error) {
	return answer(s, func() (*pb.CutChecksums, error) { return s.part.RangeChecksums(in) })
}

// Audit audits shards of one replica each.
func Audit(shards []rows.Memory) *cut.AuditReport {
	c, _ := New(shards, 1)
	return c.Audit(context.Background())
}
