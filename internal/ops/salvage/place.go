package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/replay"
)

// lookBack is how long before the cut's base a shard's logs are searched for a history that it abandoned. Days of logs take long to list.
const lookBack = domain.WallTime(24 * time.Hour)

// addPlace gives each shard a course to every end of its logs, however early the cut is to be.
func (s *salvage) addPlace() (err error) {
	defer store.Recover(&err)
	place, err := backup.OpenPlace(s.From)
	if err != nil {
		return err
	}
	bases, plan, err := s.findPlan(place)
	if err != nil {
		return err
	}
	bases, plan, err = s.withoutOtherKeys(place, bases, plan)
	if err != nil {
		return err
	}
	basesOf := map[domain.ShardID][]*backup.Base{}
	for _, b := range bases {
		if err := s.adopt(s.From, b.Cluster, max(b.Shards, int(b.Shard)+1)); err != nil {
			return err
		}
		basesOf[b.Shard] = append(basesOf[b.Shard], b)
		if r := s.shards[b.Shard]; b.Set == "" || r.own == nil || r.own.Set != "" {
			r.own = b
			s.manifest.Origin, s.manifest.Recipients = b.Origin, b.Recipients
		}
	}
	s.planned = plan.Below
	return eachShard(s.shards, func(r *remains) error {
		switch its := basesOf[r.id]; {
		case len(its) == 0:
			return nil
		case int(r.id) < len(plan.Shards):
			return s.addRuns(r, place, its, plan.Shards[r.id].Base)
		case plan.Shards == nil:
			return s.addRuns(r, place, its[len(its)-1:], nil)
		default: // it was born after the cut
			return s.addRuns(r, place, its, nil)
		}
	})
}

// addRuns takes a shard's bases, oldest first, and the one that the plan has, or nil.
func (s *salvage) addRuns(r *remains, place backup.Place, bases []*backup.Base, planned *backup.Base) (err error) {
	start := cmp.Or(planned, bases[0]).At
	for len(bases) > 1 && bases[0] != planned && bases[1].At.Wall < start.Wall-lookBack {
		bases = bases[1:]
	}
	r.trail, err = replay.ReadTrail(s.ctx, place, bases[0].Source, bases[0].At.Clock, s.Keys)
	if err != nil {
		return err
	}
	r.trail.Logs = slices.DeleteFunc(r.trail.Logs, func(l backup.Log) bool {
		return slices.ContainsFunc(s.holes, func(hole replay.DamagedLog) bool { return hole.Log == l })
	})
	ends := r.trail.Ends(bases)
	for _, end := range ends {
		runs := r.trail.RunsTo(end, bases)
		abandoned := end.Life == ends[len(ends)-1].Life && r.trail.Abandoned(end, bases)
		if len(runs) == 0 || !abandoned && comparePoints(end.Point, start) < 0 {
			continue
		}
		run := runs[0]
		for _, later := range runs {
			if run.Base != planned && comparePoints(later.At, start) <= 0 {
				run = later
			}
		}
		c := s.courseOf(r, place, run)
		c.unbrokenSince = runs[0].At.Clock
		r.courses = append(r.courses, c)
		if abandoned {
			r.rivals = append(r.rivals, c)
		}
		if run.Base == planned && r.planned == nil && (s.planned == 0 || c.reaches(s.planned)) {
			r.planned = c
		}
	}
	return nil
}

func (s *salvage) courseOf(r *remains, place backup.Place, run backup.Run) *course {
	c := &course{source: s.From, base: run.Base, life: run.Life, part: place.Part(s.ctx, run.Base, s.Keys), entries: replay.Shipped(s.ctx, place, run, s.Keys),
		start: run.At, end: run.End(), applied: run.End(), growth: run.Growth()}
	for _, l := range run.Logs {
		r.encrypts = l.Sealed
		for _, rival := range r.rivals {
			if l.From.Clock <= rival.end.Clock && rival.end.Clock < l.To.Clock {
				c.resumed = l.To.Clock
			}
		}
	}
	return c
}

// findPlan chooses the cluster, and returns its bases. Only with disks may there be no plan, since they may have the shards that the place lacks.
func (s *salvage) findPlan(place backup.Place) ([]*backup.Base, backup.Plan, error) {
	all, err := place.Bases(s.ctx, s.Cluster)
	if err != nil {
		return nil, backup.Plan{}, err
	}
	unreadable, err := place.Unreadable(s.ctx, s.Cluster)
	if err != nil {
		return nil, backup.Plan{}, err
	}
	for _, why := range unreadable {
		s.note("A backup is left out: %v.", why)
	}
	for _, d := range s.damaged {
		s.note("A backup of shard %d is left out: %v.", d.Base.Shard, d)
		all = slices.DeleteFunc(all, func(b *backup.Base) bool { return b.Object == d.Base.Object })
	}
	if s.Cluster == "" {
		all = slices.DeleteFunc(all, func(b *backup.Base) bool { return b.Rehearsal || b.Origin != cmp.Or(s.Last.Origin, b.Origin) })
	}
	if i := slices.IndexFunc(all, func(b *backup.Base) bool { return b.Origin != all[0].Origin }); i >= 0 {
		return nil, backup.Plan{}, fmt.Errorf("%s has backups of unrelated clusters, such as %s and %s: name one with --cluster-id", place, all[0].Cluster, all[i].Cluster)
	}
	// A cluster that was lost just after its restore has no point of its own yet, and the one before it is then the newest.
	for len(all) > 0 {
		last := slices.MaxFunc(all, func(a, b *backup.Base) int { return comparePoints(a.At, b.At) })
		its := slices.DeleteFunc(slices.Clone(all), func(b *backup.Base) bool { return b.Cluster != last.Cluster })
		plan, err := place.PlanFrom(s.ctx, its, s.Until)
		if err == nil {
			err = s.checkRanUntil(place, its, plan)
		}
		if !errors.Is(err, backup.ErrNoPlan) {
			return its, plan, err
		}
		if len(s.disks) > 0 && s.Until.IsZero() {
			return its, backup.Plan{}, nil
		}
		s.passedOver = append(s.passedOver, its)
		if s.Until.IsZero() {
			s.note("Cluster %s has no point that can be restored, so an earlier cluster's is used.", last.Cluster)
		} else {
			s.note("Cluster %s ran after that time, so an earlier cluster's point is used.", last.Cluster)
		}
		all = slices.DeleteFunc(all, func(b *backup.Base) bool { return b.Cluster == last.Cluster })
	}
	advice := "check the address, or use only the data folders"
	if !s.Until.IsZero() {
		advice = "name a later time with --until"
	}
	return nil, backup.Plan{}, fmt.Errorf("in %s %w: %s", place, backup.ErrNoPlan, advice)
}

// checkRanUntil refuses to take an earlier life's very end for a time at which it no longer ran. The next may have begun by undoing that end.
func (s *salvage) checkRanUntil(place backup.Place, bases []*backup.Base, plan backup.Plan) error {
	cluster := bases[0].Cluster
	its := slices.DeleteFunc(slices.Clone(bases), func(b *backup.Base) bool { return b.Life.LaterLife(plan.Shards[0].Life) && !b.Life.FollowsLoss() })
	replaced := len(s.passedOver) > 0 || len(its) < len(bases) || plan.Summary().Generation < s.Last.Restored
	if s.Until.IsZero() || s.chosen || !replaced {
		return nil
	}
	newest, err := place.PlanFrom(s.ctx, its, time.Time{})
	if err != nil || !newest.Time.Before(s.Until) {
		return err
	}
	return fmt.Errorf("%s has no point of the cluster that ran at that time: name a later time with --until or, to go back to where an earlier life of cluster %s ended, at %s, give --cluster-id %[2]s",
		place, cluster, newest.Time.Format(dateFormat))
}

// withoutOtherKeys leaves out the backups that were taken by hand, with keys that are not given, unless only they have the cut.
func (s *salvage) withoutOtherKeys(place backup.Place, bases []*backup.Base, plan backup.Plan) ([]*backup.Base, backup.Plan, error) {
	var open, locked []*backup.Base
	for _, b := range bases {
		if replay.HasOtherKeys(s.ctx, place, b, s.Keys) {
			locked = append(locked, b)
		} else {
			open = append(open, b)
		}
	}
	s.locked = locked
	i := slices.IndexFunc(plan.Shards, func(run backup.Run) bool { return slices.Contains(locked, run.Base) })
	if i < 0 {
		return open, plan, nil
	}
	without, err := place.PlanFrom(s.ctx, open, s.Until)
	if needed := plan.Shards[i]; errors.Is(err, backup.ErrNoPlan) || err == nil && without.Time.Before(plan.Time) && !s.isMirror() { // whose logs have yet to catch up
		err = fmt.Errorf("only the backup that was taken by hand at %s leads to that point, and it is encrypted to %q: add its secret key to the file in --key, or name an earlier time with --until",
			date(needed.At.Wall).Format(dateFormat), needed.Recipients)
	}
	return open, without, err
}

// noteUnread says what the place has after the cut, and could not be exported.
func (s *salvage) noteUnread() {
	for _, hole := range s.holes {
		s.note("The log %s is damaged. It follows the cut, so it is left out.", hole.Log.Name)
	}
	for _, b := range s.locked {
		if int(b.Shard) >= len(s.shards) || comparePoints(b.At, s.shards[b.Shard].end()) > 0 {
			s.note("Shard %d's backup of %s is not exported, since it is encrypted to %q.", b.Shard, date(b.At.Wall).Format(dateFormat), b.Recipients)
		}
	}
}
