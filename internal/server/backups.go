package server

import (
	"context"

	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// backups is the place of the backups, as the node uses it.
type backups struct {
	*backup.Keeper
	replica *hosted
}

func (h *hosted) openBackups() (node.Backups, error) {
	if h.server.config.Backups.Address == "" {
		return nil, nil
	}
	keeper, err := backup.NewKeeper(h.server.config, h.Shard)
	return backups{keeper, h}, err
}

// PutBase reads the view as slowly as an operator's backup would.
func (b backups) PutBase(ctx context.Context, view node.CutView) error {
	h, request := b.replica, new(pb.ReadCutRequest)
	rows := func() ([]byte, bool, error) {
		chunk, err := readPaced(ctx, h, view, func(v *pacedView) (*pb.CutChunk, error) { return v.part().ReadRows(request, chunkSize), nil })
		request.After = store.EachRow(chunk.GetRows(), func(_, _ []byte) {})
		return chunk.GetRows(), chunk.GetLast(), err
	}
	return b.Keeper.PutBase(ctx, rows, func(g *shard.Segment) ([]byte, error) {
		content, _, err := backup.GatherSegment(g, func(offset uint64) (*pb.SegmentPiece, error) {
			return readPaced(ctx, h, view, func(v *pacedView) (*pb.SegmentPiece, error) {
				return v.part().ReadSegment(&pb.ReadSegmentRequest{Segment: g.Number, Offset: offset})
			})
		})
		return content, err
	})
}
