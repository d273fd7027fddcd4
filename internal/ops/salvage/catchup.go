package salvage

import (
	"context"

	"github.com/tollgate-clearing/tollgate/internal/server/backup"
)

// CatchUp copies to a mirror, once, what it lacks of its first place.
func CatchUp(ctx context.Context, from, to backup.Place, cluster string) error {
	c := &copying{from: from, to: to, chosen: cluster, copiers: map[backup.Source]*backup.Copier{}}
	c.round(ctx)
	return c.problem
}
