package operator

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Cuts is the part of a Backend that audits and backups use.
type Cuts interface {
	// DescribeCut says whose a cut is, and where it can be read.
	DescribeCut(number uint64, shards int) *pb.Cut

	// These serve the operator's calls of the same names.
	ReadCut(context.Context, *pb.ReadCutRequest) (*pb.CutChunk, error)
	SummariseCut(context.Context, *pb.SummariseCutRequest) (*pb.CutSummary, error)
	SumCut(context.Context, *pb.SumCutRequest) (*pb.CutSums, error)
	ChecksumCut(context.Context, *pb.ChecksumCutRequest) (*pb.CutChecksums, error)
	CheckSegment(context.Context, *pb.CheckSegmentRequest) (*pb.SegmentCheck, error)
	ReadSegment(context.Context, *pb.ReadSegmentRequest) (*pb.SegmentPiece, error)
	ReleaseCut(context.Context, *pb.ReleaseCutRequest) (*pb.Done, error)
}

// takeCut numbers a cut only after every shard has said that it has not reached that
// number. So each part is taken after the operator asked, and has all that anyone had
// been told by then. This server's own replica may lag, and would name an old cut.
// Two operators who choose the same number share a cut that is new to both.
func (o *Service) takeCut(c Caller) (proto.Message, *domain.Problem) {
	answers, p := c.AskAll(func(s call.OnShard) call.Request { return &call.LastCut{OnShard: s} })
	if p != nil {
		return nil, p
	}
	var number uint64
	for _, answer := range answers {
		number = max(number, answer.(*domain.CutNumber).Number+1)
	}
	o.Log.Info("taking a cut", "operator", c.ID(), "number", number)
	return o.Backend.DescribeCut(number, len(answers)), changeAll(c, func(s call.OnShard) call.Request {
		s.Among = len(answers) // so it is refused if a shard has split meanwhile
		return &call.Cut{OnShard: s, Number: number}
	})
}

// readCut serves a call that no shard sees, and so none would refuse to a revoked operator.
func readCut[In, Out proto.Message](ctx context.Context, o *Service, c Caller, read func(context.Context, In) (Out, error), in In) (proto.Message, *domain.Problem) {
	if err := o.Backend.ConfirmOperator(ctx, c.ID()); err != nil {
		return nil, problemOf(err)
	}
	out, err := read(ctx, in)
	return out, problemOf(err)
}
