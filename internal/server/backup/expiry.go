package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/shipper"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// longestBase is how long a base may take. Rows that no base names are kept for that long.
const longestBase = 7 * 24 * time.Hour

// Expire keeps the base from which the whole cluster can be restored to the start of its retention, and all that follows.
//
// Invariant (durability): it never removes what the newest cut needs. If another shard has shipped nothing for weeks, that cut is weeks old.
func (k *Keeper) Expire(ctx context.Context, now shipper.Standing) error {
	bases, err := k.place.Bases(ctx, k.like.Cluster)
	if err != nil {
		return err
	}
	horizon := k.horizon(bases, now)
	plan, err := k.place.planBelow(ctx, bases, slices.DeleteFunc(setsOf(bases), func(set Plan) bool { return set.clock() > horizon }), horizon)
	if errors.Is(err, ErrNoPlan) || err == nil && int(k.like.Shard) >= len(plan.Shards) { // or it was born since
		return nil
	} else if err != nil {
		return err
	}
	oldest := plan.Shards[k.like.Shard].At
	own := slices.DeleteFunc(bases, func(b *Base) bool { return b.Shard != k.like.Shard })
	return k.place.expireBefore(ctx, k.like.Source, own, oldest, dateOf(oldest).Add(-longestBase))
}

// expireBefore is Trim, given the shard's bases.
func (p Place) expireBefore(ctx context.Context, of Source, bases []*Base, oldest shard.Point, strays time.Time) error {
	needed := map[Object]bool{}
	for _, b := range bases {
		for _, o := range append([]Object{b.Object}, b.Rows...) {
			if b.At.Clock >= oldest.Clock {
				needed[o] = true
			} else if err := p.Remove(ctx, o.Name); err != nil {
				return err
			}
		}
	}
	return errors.Join(p.removeBefore(ctx, of.folder("logs"), of.logsFrom(oldest.Clock), nil), p.removeBefore(ctx, of.folder("rows"), of.rowsAt(strays), needed))
}

// horizon returns a time that the id clock had reached at the start of the retention, or 0.
// It goes by lease time, so neither a wall clock that jumps nor a week in which the cluster is off makes a backup old.
func (k *Keeper) horizon(bases []*Base, now shipper.Standing) (t domain.IDTime) {
	for _, b := range bases {
		if beyond := now.Lease.Sub(b.Lease) - k.settings.Retention(); b.Shard == k.like.Shard && b.Life == now.Life && beyond > 0 {
			t = b.At.Clock.Add(beyond)
		}
	}
	return t
}

// callsAtOnce lets hours of logs be removed, or checked, within minutes.
const callsAtOnce = 8

func (p Place) removeBefore(ctx context.Context, folder, limit string, spared map[Object]bool) error {
	group, removing := errgroup.WithContext(ctx)
	group.SetLimit(callsAtOnce)
	for o, err := range p.objects(removing, folder, "") {
		if err != nil {
			return cmp.Or(group.Wait(), err)
		}
		if o.Name >= limit {
			break
		}
		if !spared[o] {
			group.Go(func() error { return p.Remove(removing, o.Name) })
		}
	}
	return group.Wait()
}
