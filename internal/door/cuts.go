package door

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/call"
	"github.com/tollgate-clearing/tollgate/internal/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Cuts is the part of a Backend that audits and backups use.
type Cuts interface {
	// NextCut describes a cut that has yet to be taken.
	NextCut(context.Context) (*pb.Cut, error)

	// These serve the operator's calls of the same names.
	ReadCut(context.Context, *pb.ReadCutRequest) (*pb.CutChunk, error)
	OutlineCut(context.Context, *pb.OutlineCutRequest) (*pb.CutOutline, error)
	SumCut(context.Context, *pb.SumCutRequest) (*pb.CutSums, error)
	SiftCut(context.Context, *pb.SiftCutRequest) (*pb.CutSieve, error)
}

func (d *Door) takeCut(ctx context.Context, c *caller) (proto.Message, *domain.Problem) {
	cut, err := d.Backend.NextCut(ctx)
	if err != nil {
		return nil, problemOf(err)
	}
	d.Log.Info("taking a cut", "operator", c.id, "number", cut.Number)
	return cut, d.changeAll(c, func(s call.OnShard) call.Request { return &call.Cut{OnShard: s, Number: cut.Number} })
}

func served(out proto.Message, err error) (proto.Message, *domain.Problem) {
	return out, problemOf(err)
}
