package replay

import (
	"errors"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// regrow lends a shard's share of its forebear's part, once that has taken in every split that the cluster has had since its restore.
func (s Scratch) regrow(config *clusterfile.Config, id domain.ShardID, part backup.Part, use func(backup.Part) error) (err error) {
	now := config.Topology().Sharding()
	if now == config.RestoredSharding() {
		return use(part)
	}
	m, err := s.Load(id, now.Founded, part)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.Close()) }()
	m.Grow(now.Count)
	return use(m.Snapshot())
}
