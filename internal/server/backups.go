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
	server *server
}

func (s *server) openBackups() (node.Backups, error) {
	if s.current().Backups.Address == "" {
		return nil, nil
	}
	keeper, err := backup.NewKeeper(s.current(), s.self.Shard)
	return backups{keeper, s}, err
}

// PutBase reads the view as slowly as an operator's backup would.
func (b backups) PutBase(ctx context.Context, view node.CutView) error {
	s, request := b.server, new(pb.ReadCutRequest)
	rows := func() ([]byte, bool, error) {
		chunk, err := readPaced(ctx, s, view, func(v *pacedView) (*pb.CutChunk, error) { return s.part(v).ReadRows(request, chunkSize), nil })
		request.After = store.EachRow(chunk.GetRows(), func(_, _ []byte) {})
		return chunk.GetRows(), chunk.GetLast(), err
	}
	return b.Keeper.PutBase(ctx, rows, func(g *shard.Segment) ([]byte, error) {
		content, _, err := backup.GatherSegment(g, func(offset uint64) (*pb.SegmentPiece, error) {
			return readPaced(ctx, s, view, func(v *pacedView) (*pb.SegmentPiece, error) {
				return s.part(v).ReadSegment(&pb.ReadSegmentRequest{Segment: g.Number, Offset: offset})
			})
		})
		return content, err
	})
}
