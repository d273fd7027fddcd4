package server

import (
	"context"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

func (b backups) EndOfBases(ctx context.Context, life domain.Generation, since domain.IDTime) (end shard.Point, err error) {
	err = b.mounted(ctx, func(keeper *backup.Keeper) (err error) {
		end, err = keeper.EndOfBases(ctx, life, since)
		return err
	})
	return end, err
}
