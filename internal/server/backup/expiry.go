package backup

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/shipper"
)

// longestBase is how long a base may take. Rows that no base names are kept for that long.
const longestBase = 7 * 24 * time.Hour

// Expire keeps the base from which the whole cluster can be restored to the start of its retention, and all that follows.
//
// Invariant (durability): it never removes what the newest cut needs. If another shard has shipped nothing for weeks, that cut is weeks old.
func (k *Keeper) Expire(ctx context.Context, now shipper.Standing) error {
	bases, err := k.clustersBases(ctx)
	if err != nil {
		return err
	}
	own := slices.DeleteFunc(slices.Clone(bases), func(b *Base) bool { return b.Shard != k.like.Shard })
	kept, damaged, err := k.oldestNeeded(ctx, bases, own, k.horizon(bases, now))
	if kept != nil {
		err = k.place.expireWithin(ctx, k.like.Source, own, Stretch{To: kept.At.Clock}, dateOf(kept.At).Add(-longestBase))
	}
	if err == nil && damaged { // a segment that every later base has would keep the earlier ones for ever
		return k.place.CheckHistory(ctx, own[len(own)-1], sharedHistory(own[0], own[len(own)-1]))
	}
	return err
}

// clustersBases returns every shard's, and the History of only this one's.
func (k *Keeper) clustersBases(ctx context.Context) ([]*Base, error) {
	bases, _, err := k.place.readBases(ctx, path.Join("bases", k.like.Cluster), func(b *Base) bool { return b.Shard == k.like.Shard })
	return bases, err
}

// oldestNeeded returns the shard's base in the newest cut below a time, or nil. It also says whether it has passed over a damaged one.
//
// Invariant (durability): no base is removed unless a later one has just been read, as far as it takes that one's place.
func (k *Keeper) oldestNeeded(ctx context.Context, bases, own []*Base, horizon domain.IDTime) (_ *Base, damaged bool, _ error) {
	// A backup that was taken by hand takes no other's place. The cluster's keys may not open it, and the stream of changes never does.
	bases = slices.DeleteFunc(bases, func(b *Base) bool { return b.Set != "" })
	for {
		plan, err := k.place.planBelow(ctx, bases, nil, horizon)
		if errors.Is(err, ErrNoPlan) || err == nil && int(k.like.Shard) >= len(plan.Shards) { // or it was born since
			return nil, damaged, nil
		} else if err != nil {
			return nil, damaged, err
		}
		kept := plan.Shards[k.like.Shard].Base
		if kept == own[0] {
			return kept, damaged, nil
		}
		err = kept.blame(checkAll(ctx, slices.Concat(kept.History[sharedHistory(own[0], kept):], kept.Rows), k.place.verify))
		if err == nil {
			return kept, damaged, nil
		} else if _, lasting := errors.AsType[DamagedBase](err); !lasting {
			return nil, damaged, err
		}
		damaged = true
		bases = slices.DeleteFunc(bases, func(b *Base) bool { return b == kept })
	}
}

// sharedHistory returns the segment through which two bases name the same objects. With other keys they share none.
func sharedHistory(a, b *Base) (through uint64) {
	for through < uint64(min(len(a.History), len(b.History))) && a.History[through] == b.History[through] {
		through++
	}
	return through
}

// A Stretch is the id clocks from one up to another, which it lacks.
type Stretch struct{ From, To domain.IDTime }

func (s Stretch) has(t domain.IDTime) bool { return s.From <= t && t < s.To }

// expireWithin is Trim, given the shard's bases. It goes by the names of bases, so that a damaged one expires too.
func (p Place) expireWithin(ctx context.Context, of Source, bases []*Base, old Stretch, strays time.Time) error {
	needed := map[string]bool{}
	for _, b := range bases {
		for _, o := range append([]Object{b.Object}, b.Rows...) {
			if !old.has(b.At.Clock) {
				needed[o.Name] = true
			} else if err := p.Remove(ctx, o.Name); err != nil {
				return err
			}
		}
	}
	isBase := func(o Object) bool {
		_, _, ours := parseBase(o)
		return ours && o.Name >= of.baseAt(old.From)
	}
	isLog := func(o Object) bool {
		l, ours := of.parseLog(o)
		return ours && l.To.Clock >= old.From
	}
	isStray := func(o Object) bool {
		date, err := time.Parse(rowsDate, path.Base(o.stem()))
		return err == nil && o.stem() == of.rowsAt(date) && !needed[o.Name]
	}
	return errors.Join(p.removeBefore(ctx, of.folder("bases"), of.baseAt(old.To), isBase),
		p.removeBefore(ctx, of.folder("logs"), of.logsFrom(old.To), isLog),
		p.removeBefore(ctx, of.folder("rows"), of.rowsAt(strays), isStray))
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

func (p Place) removeBefore(ctx context.Context, folder, limit string, such func(Object) bool) error {
	group, removing := errgroup.WithContext(ctx)
	group.SetLimit(callsAtOnce)
	for o, err := range p.objects(removing, folder, "") {
		if err != nil {
			return cmp.Or(group.Wait(), err)
		}
		if o.Name >= limit {
			break
		}
		if such(o) {
			group.Go(func() error { return p.Remove(removing, o.Name) })
		}
	}
	return group.Wait()
}
