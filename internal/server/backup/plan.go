package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

const endOfTime = ^domain.IDTime(0)

// A Run is a base, and logs that follow it with no hole. The first may begin before the base, and each before the last has ended.
type Run struct {
	*Base
	Logs []Log
}

// End returns the point to which the run leads.
func (r Run) End() shard.Point {
	if len(r.Logs) == 0 {
		return r.At
	}
	return r.Logs[len(r.Logs)-1].To
}

// runOf follows the logs from a base, as far as a limit needs.
func (p Place) runOf(ctx context.Context, b *Base, limit domain.IDTime) (Run, error) {
	r := Run{Base: b}
	for l, err := range p.Logs(ctx, b.Source, b.At.Clock) {
		if err != nil {
			return Run{}, err
		}
		if l.Continues(b.Life, r.End()) {
			r.Logs = append(r.Logs, l)
		}
		if r.End().Clock >= limit {
			break
		}
	}
	return r, nil
}

// A Plan is a way to a consistent cut: load each shard's base, and apply its entries until the first whose id clock is Below or more.
// A run's logs may go on beyond that. If Below is 0, the bases are a cut themselves, and no entry is to be applied.
type Plan struct {
	Shards []Run
	Below  domain.IDTime
	// Time is the date of the cut.
	Time time.Time
}

// ErrNoPlan means that a place has no consistent cut of a cluster, or none that is early enough.
var ErrNoPlan = errors.New("there is no point that can be restored")

// Plan finds a cluster's newest cut that is no later than a time. The zero time sets no limit.
func (p Place) Plan(ctx context.Context, cluster string, until time.Time) (Plan, error) {
	bases, err := p.Bases(ctx, cluster)
	if err != nil {
		return Plan{}, err
	}
	return p.PlanFrom(ctx, bases, until)
}

// PlanFrom is Plan with only some of a cluster's bases, in the order that Bases gave. So one that has proved damaged can be left out.
func (p Place) PlanFrom(ctx context.Context, bases []*Base, until time.Time) (Plan, error) {
	if until.IsZero() {
		return p.planBelow(ctx, bases, setsOf(bases), endOfTime)
	}
	limit, err := p.clockAt(ctx, bases, until)
	if err != nil {
		return Plan{}, err
	}
	return p.planBelow(ctx, bases, slices.DeleteFunc(setsOf(bases), func(set Plan) bool { return set.Time.After(until) }), limit)
}

// planBelow returns the newest of some sets, and of the cuts that the logs give up to a limit.
func (p Place) planBelow(ctx context.Context, bases []*Base, sets []Plan, limit domain.IDTime) (Plan, error) {
	if len(bases) == 0 {
		return Plan{}, ErrNoPlan
	}
	// Days of logs take long to list, so each shard's older bases are looked at only if a cut needs them.
	var searches []search
	least := bases[0].Shards
	for _, b := range bases {
		searches = append(searches, make([]search, max(int(b.Shard)+1-len(searches), 0))...)
		searches[b.Shard].bases = append(searches[b.Shard].bases, b)
		least = min(least, b.Shards)
	}
	byLogs, err := p.newestByLogs(ctx, append(searches, search{}), least, limit) // the next shard may be needed, and has no base
	if err != nil {
		return Plan{}, err
	}
	best := slices.MaxFunc(append(sets, byLogs), func(a, b Plan) int { return cmp.Compare(a.clock(), b.clock()) })
	if best.Shards == nil {
		return best, ErrNoPlan
	}
	return best, nil
}

// clock orders plans.
func (p Plan) clock() domain.IDTime {
	t := p.Below
	for _, r := range p.Shards {
		t = max(t, r.At.Clock+1)
	}
	return t
}

// setsOf returns a plan for each set that is complete.
func setsOf(bases []*Base) (plans []Plan) {
	sets := map[string]Plan{}
	for _, b := range bases {
		plan := sets[b.Set]
		if slices.ContainsFunc(plan.Shards, func(r Run) bool { return r.Shard == b.Shard }) { // an upload was repeated
			continue
		}
		plan.Shards = append(plan.Shards, Run{Base: b})
		if date := dateOf(b.At); date.After(plan.Time) {
			plan.Time = date
		}
		sets[b.Set] = plan
		if b.Set != "" && len(plan.Shards) == b.Shards {
			slices.SortFunc(plan.Shards, func(a, b Run) int { return cmp.Compare(a.Shard, b.Shard) })
			plans = append(plans, plan)
		}
	}
	return plans
}

// A search goes back through one shard's runs.
type search struct {
	bases []*Base // that are yet to be tried, oldest first
	run   Run
}

// back moves to the run of the newest base below a time, which has no base if there is none.
// An earlier base's run goes no further than that one, since it would have to pass through it.
func (s *search) back(ctx context.Context, p Place, below domain.IDTime) (err error) {
	if s.run.Base != nil && s.run.At.Clock < below {
		return nil
	}
	s.bases = slices.DeleteFunc(s.bases, func(b *Base) bool { return b.At.Clock >= below })
	s.run = Run{}
	if len(s.bases) == 0 {
		return nil
	}
	s.run, err = p.runOf(ctx, s.bases[len(s.bases)-1], below)
	return err
}

// newestByLogs returns the zero plan if the shards' runs have no time in common. Every cut has the least shards.
func (p Place) newestByLogs(ctx context.Context, searches []search, least int, below domain.IDTime) (Plan, error) {
	for below > 0 {
		group, ctx := errgroup.WithContext(ctx)
		for i := range searches {
			group.Go(func() error { return searches[i].back(ctx, p, below) })
		}
		if err := group.Wait(); err != nil {
			return Plan{}, err
		}
		var runs []Run
		growth, next := Growth{{Shards: least}}, below
		for id, s := range searches {
			unneeded := growth.Without(domain.ShardID(id))
			if below <= unneeded {
				break
			}
			if s.run.Base == nil {
				next = min(next, max(unneeded, firstToKnow(runs, id, least)))
				break
			}
			runs = append(runs, s.run)
			growth = append(growth, s.run.Growth()...)
			next = min(next, max(s.run.End().Clock, unneeded, firstToKnow(runs, id, least)))
		}
		if next == below {
			return Plan{runs, below, dateAt(runs, below)}, nil
		}
		below = next
	}
	return Plan{}, nil
}

// firstToKnow returns the id clock of the earliest of some runs' bases that knows of a shard, if there may be bases that do not. Or it returns 0.
func firstToKnow(runs []Run, id, least int) (t domain.IDTime) {
	for _, r := range runs {
		if id >= least && r.Shards > id {
			t = min(cmp.Or(t, endOfTime), r.At.Clock)
		}
	}
	return t
}
