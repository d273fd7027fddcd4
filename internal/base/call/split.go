package call

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Split asks a shard to bear a child that the cluster file lists. It is refused as busy, with what it waits for, until
// that has happened, and is then answered with a *domain.Done. The child is copied only while someone keeps asking.
type Split struct {
	OnShard
	Child domain.ShardID
}

func (r *Split) Check(caller domain.TerminalID) *domain.Problem { return operatorsOnly(caller) }

func (r *Split) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	codec.Uint(c, &r.Child)
}
