package changes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"filippo.io/age"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/replay"
)

// This is where a stream with no cursor begins, and where one goes on when its logs do not.

// firstLogWithin is how long a reader that may wait gives a cluster to show that it uses the place. A shard ships a log each second.
const firstLogWithin = 30 * time.Second

// openFirst returns the cut at Since, or else the earliest that the newest bases give. The oldest might expire while all of history is restated.
func (s *stream) openFirst(ctx context.Context) (*cut, error) {
	began := time.Now()
	for {
		bases, err := s.bases(ctx, "")
		if err != nil {
			return nil, err
		}
		clusters, err := s.lineOfClusters(ctx, bases)
		if err != nil {
			return nil, err
		}
		cluster, plan, err := s.newestPlan(ctx, clusters, bases)
		if errors.Is(err, backup.ErrNoPlan) {
			if err := s.awaitBackups(ctx, len(clusters) > 0, time.Since(began)); err != nil {
				return nil, err
			}
			continue
		} else if err != nil {
			return nil, err
		}
		if s.Since.IsZero() {
			plan.Below = slices.MaxFunc(plan.Shards, func(a, b backup.Run) int { return byClock(a.Base, b.Base) }).At.Clock + 1
		} else if err := s.showBeginning(point{cluster, plan.Below}, plan.Shards); err != nil {
			return nil, err
		}
		return s.open(ctx, point{cluster, plan.Below})
	}
}

// newestPlan returns the way to the newest cut that is no later than Since. It returns backup.ErrNoPlan only if there is no cut at all.
func (s *stream) newestPlan(ctx context.Context, clusters []string, bases []*backup.Base) (string, backup.Plan, error) {
	hasLater := false
	for _, cluster := range slices.Backward(clusters) {
		plan, err := s.place.PlanFrom(ctx, only(cluster, bases), time.Time{})
		if err == nil && !s.Since.IsZero() { // in this order, since the first logs may come in between
			hasLater = true
			plan, err = s.place.PlanFrom(ctx, only(cluster, bases), s.Since)
		}
		if !errors.Is(err, backup.ErrNoPlan) {
			return cluster, plan, err
		}
	}
	if hasLater {
		return "", backup.Plan{}, fmt.Errorf("the logs in %s do not reach back to that time: give a later one, or leave out --since to have all of history", s.place)
	}
	return "", backup.Plan{}, backup.ErrNoPlan
}

// awaitBackups is for a place that has no cut. A cluster serves before anything of it has come there, and until then the place looks like a wrong one.
func (s *stream) awaitBackups(ctx context.Context, hasBases bool, waited time.Duration) error {
	hasLogs, err := s.place.HasLogs(ctx, s.Cluster)
	if err != nil {
		return err
	}
	if hasBases || hasLogs {
		return s.await(ctx, fmt.Errorf("%s does not have a backup and logs of every shard yet: see tollgate status", s.place))
	}
	unused := fmt.Errorf("%s has no backups that a cluster ships its logs to: unless the cluster has only just started, give the backups.address of its file, and add one there if it has none", s.place)
	if s.Cluster != "" {
		unused = fmt.Errorf("%s has no backup of cluster %s: unless that has only just started, check --cluster-id", s.place, s.Cluster)
	}
	if waited >= firstLogWithin {
		return unused
	}
	return s.await(ctx, unused)
}

// showBeginning gives a cursor at once, since the cut may take long to load.
// Otherwise: a reader begins at "now", and is killed before its first line; it is run again, and begins at a later "now".
func (s *stream) showBeginning(at point, runs []backup.Run) error {
	earliest := slices.MinFunc(runs, func(a, b backup.Run) int { return cmp.Compare(a.At.Wall, b.At.Wall) })
	var out text
	out.add(cursor{point: at}, &Line{Kind: Progress, At: date(earliest.At.Wall)})
	return s.print(out.Bytes())
}

// lineOfClusters returns the cluster to read, after those that it has replaced. It returns none if that has no base.
func (s *stream) lineOfClusters(ctx context.Context, bases []*backup.Base) (clusters []string, _ error) {
	its := bases
	if s.Cluster != "" {
		its = only(s.Cluster, bases)
	}
	if len(its) == 0 {
		return nil, nil
	}
	last := its[len(its)-1]
	for _, b := range bases {
		if slices.Contains(clusters, b.Cluster) || b.Cluster == last.Cluster || byClock(b, last) > 0 {
			continue
		}
		replaced, err := s.isReplaced(ctx, b.Cluster)
		switch {
		case err != nil:
			return nil, err
		case replaced && b.Origin == last.Origin:
			clusters = append(clusters, b.Cluster)
		case s.Cluster == "":
			return nil, fmt.Errorf("%s has backups of clusters %s and %s, and no restore has put one in the other's place: name one with --cluster-id", s.place, b.Cluster, last.Cluster)
		}
	}
	return append(clusters, last.Cluster), nil
}

func (s *stream) isReplaced(ctx context.Context, cluster string) (bool, error) {
	marks, err := s.place.ReplacedMarks(ctx, cluster)
	return len(marks) > 0, err
}

// checkRelated lets a command that names a cluster be run again after a restore.
func (s *stream) checkRelated(ctx context.Context, named, cursors string) error {
	bases, err := s.bases(ctx, "")
	if a, b := only(named, bases), only(cursors, bases); err == nil && (len(a) == 0 || len(b) > 0 && a[0].Origin != b[0].Origin) {
		return fmt.Errorf("the cursor is of cluster %s, and --cluster-id names another: leave one of them out", cursors)
	}
	return err
}

// laterPoints returns, oldest first, where the stream might go on if a shard's logs end at a point for good.
// Each follows a base: one that comes no earlier than that shard's next, or one of a cluster that has taken this one's place.
func (s *stream) laterPoints(ctx context.Context, end point, stuck domain.ShardID) (points []point, bases []*backup.Base, err error) {
	bases, err = s.bases(ctx, "")
	own := only(end.cluster, bases)
	if err != nil || len(own) == 0 {
		return nil, nil, err
	}
	replaced, err := s.isReplaced(ctx, end.cluster)
	mended := false
	for _, b := range bases {
		if b.At.Clock < end.below || b.Origin != own[0].Origin {
			continue
		}
		same := b.Cluster == end.cluster
		mended = mended || same && b.Shard == stuck
		if same && mended || !same && replaced {
			points = append(points, point{b.Cluster, b.At.Clock + 1})
		}
	}
	return slices.Compact(points), bases, err
}

// openLater returns the first cut beyond the end of a lane, or nil if there is none yet or the lane goes on after all.
func (s *stream) openLater(ctx context.Context, end point, stuck *lane) (*cut, error) {
	points, bases, err := s.laterPoints(ctx, end, stuck.id)
	if err != nil {
		return nil, err
	}
	for _, p := range points {
		if _, err := s.runsTo(ctx, p, bases, 0, 1); isUnreachable(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		if _, damaged := errors.AsType[replay.DamagedLog](stuck.problem); !damaged && stuck.end != nil { // logs are shipped in order, so any that lead to that cut have come by now
			if run, err := s.place.RunOf(ctx, stuck.end); err != nil || len(run.Logs) > 0 {
				return nil, err
			}
		}
		if c, err := s.open(ctx, p); !isUnreachable(err) {
			return c, err
		}
	}
	return nil, s.checkNotReplaced(ctx, end.cluster)
}

// checkNotReplaced is for a cluster whose successor has no cut in the place.
// Otherwise: a restore takes payments back; the new cluster backs up elsewhere; each run of a reader that has those payments ends as if it had caught up.
func (s *stream) checkNotReplaced(ctx context.Context, cluster string) error {
	if replaced, err := s.isReplaced(ctx, cluster); !replaced {
		return err
	}
	return fmt.Errorf("a restore has replaced cluster %s, and may have undone its last lines, but %s lacks backups or logs of the new cluster: "+
		"wait for those or, if it backs up to another place, name that and %s", cluster, s.place, beginAgain)
}

// explainKeys is given the error of reading an object.
func (s *stream) explainKeys(err error) error {
	if _, unmatched := errors.AsType[*age.NoIdentityMatchError](err); unmatched {
		return fmt.Errorf("%s has backups or logs that are encrypted to another key: add its secret to the file in --key: %w", s.place, err)
	}
	return err
}
