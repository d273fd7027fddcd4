package server

import (
	"context"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/shipper"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// backups is the place of the backups, as the node uses it. It fails while that is a folder that is not mounted.
type backups struct {
	keeper  *backup.Keeper
	mount   *backup.Mount
	replica *hosted
}

func (h *hosted) openBackups() (node.Backups, error) {
	if h.server.config.Backups.Address == "" {
		return nil, nil
	}
	keeper, err := backup.NewKeeper(h.server.config, h.Shard)
	if err != nil {
		return nil, err
	}
	register, err := backup.OpenRegister(h.server.config.Backups.Address, h.server.config.AuthorityID())
	return backups{keeper, &backup.Mount{Register: register, Recollection: h.server.recollection()}, h}, err
}

func (s *server) recollection() *backup.Recollection {
	return &backup.Recollection{Data: s.Data, Shipped: func() bool { return slices.ContainsFunc(s.node.Replicas(), (*node.Replica).HasShipped) }}
}

// backupSettings are those that the server started with, but for new keys, which count as soon as it hears of them.
// Otherwise: encryption is published while a server is down; it starts, and takes the lead; it ships its shards in the clear.
func (b *bundle) backupSettings() clusterfile.Backups {
	settings, now := b.config.Backups, b.read.Load()
	if newest := now.config.Backups.Recipients; len(newest) > 0 {
		settings.Recipients = newest
	} else if len(now.earlierKeys) > 0 {
		settings.Recipients = now.earlierKeys
	}
	return settings
}

func (b backups) withKeys(use func(*backup.Keeper) error) error {
	keeper, err := b.keeper.For(b.replica.server.backupSettings().Recipients)
	if err != nil {
		return err
	}
	return use(keeper)
}

// mounted uses the place, and fails unless that was the shared one both before and after.
func (b backups) mounted(ctx context.Context, use func(*backup.Keeper) error) error {
	return b.replica.server.whileMounted(ctx, b.mount, func() error { return b.withKeys(use) })
}

func (s *server) whileMounted(ctx context.Context, m *backup.Mount, use func() error) error {
	if err := m.Check(ctx, s.current(), s.self.ID); err != nil {
		return err
	}
	if err := use(); err != nil {
		return err
	}
	return m.Check(ctx, s.current(), s.self.ID)
}

func (b backups) EndOfLogs(ctx context.Context, life domain.Generation, since domain.IDTime) (end shard.Point, err error) {
	err = b.mounted(ctx, func(keeper *backup.Keeper) (err error) {
		end, err = keeper.EndOfLogs(ctx, life, since)
		return err
	})
	return end, err
}

func (b backups) Survey(ctx context.Context, now shipper.Standing) (found shipper.Holdings, err error) {
	err = b.mounted(ctx, func(keeper *backup.Keeper) (err error) {
		found, err = keeper.Survey(ctx, now)
		return err
	})
	return found, err
}

func (b backups) PutLog(ctx context.Context, piece *shipper.Piece) error {
	return b.mounted(ctx, func(keeper *backup.Keeper) error { return keeper.PutLog(ctx, piece) })
}

func (b backups) Expire(ctx context.Context, now shipper.Standing) error {
	return b.keeper.Expire(ctx, now) // which needs no keys
}

// PutBase reads the view as slowly as an operator's backup would.
func (b backups) PutBase(ctx context.Context, view node.CutView) error {
	h, request := b.replica, new(pb.ReadCutRequest)
	rows := func() ([]byte, bool, error) {
		chunk, err := readPaced(ctx, h, view, func(v *pacedView) (*pb.CutChunk, error) { return v.part().ReadRows(request, chunkSize), nil })
		request.After = store.EachRow(chunk.GetRows(), func(_, _ []byte) {})
		return chunk.GetRows(), chunk.GetLast(), err
	}
	segments := func(g *shard.Segment) ([]byte, error) {
		content, _, err := backup.GatherSegment(g, func(offset uint64) (*pb.SegmentPiece, error) {
			return readPaced(ctx, h, view, func(v *pacedView) (*pb.SegmentPiece, error) {
				return v.part().ReadSegment(&pb.ReadSegmentRequest{Segment: g.Number, Offset: offset})
			})
		})
		return content, err
	}
	return b.mounted(ctx, func(keeper *backup.Keeper) error { return keeper.PutBase(ctx, rows, segments) })
}
