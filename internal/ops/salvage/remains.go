package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/replay"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// remains are what is left of one shard.
type remains struct {
	id      domain.ShardID
	courses []*course
	// planned leads to the cut that the backup has by itself. It is nil if there is none.
	planned *course
	// newest is nil unless a place has a base of it.
	newest *backup.Base
	// encrypts says that the last of its logs there is encrypted.
	encrypts bool
	// disks are those of its newest life, with the best log first.
	disks []*disk
	// doubt says why it may have confirmed more than any course has. It is empty if that is ruled out.
	doubt string
}

// A course is a shard's rows at one point, and the entries that lead on from there.
type course struct {
	source     string
	life       domain.Generation
	part       backup.Part
	entries    replay.Entries
	start, end shard.Point
	growth     backup.Growth // which begins with the count in its rows
}

// comparePoints puts a later life after an earlier one, since the id clock begins with the generation.
func comparePoints(a, b shard.Point) int {
	return cmp.Or(cmp.Compare(a.Clock, b.Clock), cmp.Compare(a.Entries, b.Entries))
}

// furthest returns the course that ends last, and of several the shortest.
func (r *remains) furthest() *course { return r.courses[0] }

// end returns the zero point if nothing is left.
func (r *remains) end() shard.Point {
	if len(r.courses) == 0 {
		return shard.Point{}
	}
	return r.furthest().end
}

// through returns the furthest course that has all the entries below an id clock, and starts with no others. It may be nil.
func (r *remains) through(t domain.IDTime) *course {
	for _, c := range r.courses {
		if c.start.Clock < t && t <= c.end.Clock {
			return c
		}
	}
	return nil
}

// An UnreadBackup is the error of a backup or a place that cannot be used. The disks may do without it.
type UnreadBackup struct{ error }

func (e UnreadBackup) Unwrap() error { return e.error }

// gather finds every shard's courses.
func (s *salvage) gather() error {
	if err := s.openDisks(); err != nil {
		return err
	}
	var err error
	if backup.IsPlace(s.From) {
		err = s.addPlace()
	} else if s.From != "" {
		err = s.addFolder()
	}
	if err != nil {
		return UnreadBackup{err}
	}
	if s.shards == nil {
		return fmt.Errorf("no data folder can be used, so name a backup: %s", s.notes[0])
	}
	founders := 1
	for id := 0; id < len(s.shards); id++ {
		r := s.shards[id]
		s.addDisks(r)
		for i, c := range r.courses {
			if id == 0 && (i == 0 || c.growth[0].Shards < founders) {
				founders = c.growth[0].Shards
			}
			for _, count := range c.growth {
				s.expect(count.Shards)
			}
		}
		if len(r.courses) == 0 && id < founders {
			return fmt.Errorf("nothing is left of shard %d: name a backup, or one of its data folders", r.id)
		}
		slices.SortStableFunc(r.courses, func(a, b *course) int { return cmp.Or(comparePoints(b.end, a.end), comparePoints(b.start, a.start)) })
	}
	return nil
}

// adopt fails unless all that is gathered is of one cluster.
func (s *salvage) adopt(source, cluster string, shards int) error {
	s.Cluster = cmp.Or(s.Cluster, cluster)
	if cluster != s.Cluster {
		return fmt.Errorf("%s is of cluster %s, and not of cluster %s: name only what belongs to one cluster", source, cluster, s.Cluster)
	}
	s.expect(shards)
	return nil
}

func (s *salvage) expect(shards int) {
	for id := len(s.shards); id < shards; id++ {
		s.shards = append(s.shards, &remains{id: domain.ShardID(id)})
	}
}

func (s *salvage) addFolder() error {
	m, err := backup.ReadManifest(s.From)
	if err == nil {
		err = s.adopt(s.From, m.Cluster, len(m.Shards))
	}
	if err != nil {
		return err
	}
	s.manifest.Origin, s.manifest.Recipients = m.Origin, m.Recipients
	for _, r := range s.shards[:len(m.Shards)] {
		if err := m.VerifyShard(s.From, r.id, uint64(len(m.History[r.id]))); err != nil { // a segment is checked if it is copied
			return err
		}
		part := m.Part(s.From, r.id, s.Keys)
		contents, err := backup.ContentsOf(part)
		if err != nil {
			return err
		}
		r.planned = &course{source: s.From, life: contents.Catalogue().Lives.Current(), part: part, entries: joined(), start: contents.Point(), end: contents.Point(),
			growth: backup.Growth{{Shards: len(m.Shards)}}}
		r.courses = append(r.courses, r.planned)
	}
	return nil
}

func (s *salvage) addPlace() error {
	place, err := backup.OpenPlace(s.From)
	if err != nil {
		return err
	}
	bases, plan, err := s.findPlan(place)
	if err != nil {
		return err
	}
	add := func(run backup.Run) *course {
		c := &course{s.From, run.Life, place.Part(s.ctx, run.Base, s.Keys), replay.Shipped(s.ctx, place, run, s.Keys), run.At, run.End(), run.Growth()}
		s.shards[run.Shard].courses = append(s.shards[run.Shard].courses, c)
		if len(run.Logs) > 0 {
			s.shards[run.Shard].encrypts = run.Logs[len(run.Logs)-1].Sealed
		}
		return c
	}
	newest := map[domain.ShardID]*backup.Base{}
	for _, b := range bases {
		if err := s.adopt(s.From, b.Cluster, max(b.Shards, int(b.Shard)+1)); err != nil {
			return err
		}
		s.manifest.Origin, s.manifest.Recipients = b.Origin, b.Recipients
		newest[b.Shard] = b
		s.shards[b.Shard].newest = b
	}
	s.planned = plan.Below
	for _, run := range plan.Shards {
		s.shards[run.Shard].planned = add(run)
		if run.Base == newest[run.Shard] && plan.Below != 0 && s.Until.IsZero() {
			delete(newest, run.Shard)
		}
	}
	for _, b := range newest {
		run, err := place.RunOf(s.ctx, b)
		if err != nil {
			return err
		}
		add(run)
	}
	return nil
}

// findPlan chooses the cluster, and returns its bases. Only with disks may there be no plan, since they may have the shards that the place lacks.
func (s *salvage) findPlan(place backup.Place) ([]*backup.Base, backup.Plan, error) {
	all, err := place.Bases(s.ctx, s.Cluster)
	if err != nil {
		return nil, backup.Plan{}, err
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
		if !errors.Is(err, backup.ErrNoPlan) {
			return its, plan, err
		}
		if len(s.disks) > 0 && s.Until.IsZero() {
			return its, backup.Plan{}, nil
		}
		s.passedOver = true
		s.note("Cluster %s has no point that can be restored, so an earlier cluster's is used.", last.Cluster)
		all = slices.DeleteFunc(all, func(b *backup.Base) bool { return b.Cluster == last.Cluster })
	}
	advice := "check the address, or use only the data folders"
	if !s.Until.IsZero() {
		advice = "name a later time with --until"
	}
	return nil, backup.Plan{}, fmt.Errorf("in %s %w: %s", place, backup.ErrNoPlan, advice)
}

// addDisks lengthens the backup's courses by the best log that survives, and adds a course from each disk's own rows.
func (s *salvage) addDisks(r *remains) {
	r.disks = s.disksOf(r.id)
	if len(r.disks) == 0 {
		r.doubt = "none of its disks was given"
		return
	}
	best, witnesses := r.disks[0], s.witnessesOf(r)
	if best.overruledBy(witnesses) {
		best.dropUnconfirmed()
	}
	if len(r.courses) > 0 && !best.follows(r.courses[len(r.courses)-1]) {
		r.doubt = "its disks lack entries that the backup has"
		return
	}
	r.doubt = doubt(r.disks, witnesses)
	for _, c := range r.courses {
		if best.leadsOnFrom(c.end) {
			c.entries = joined(c.entries, best.entriesAfter(c.end))
			c.growth = append(c.growth, best.growthAfter(c.end)...)
			c.end = best.end
		}
	}
	for _, d := range r.disks {
		if best.leadsOnFrom(d.rowsAt) {
			growth := append(backup.Growth{{Shards: cmp.Or(shard.LineageOf(d.rows).Count, d.store.Label.Shards)}}, best.growthAfter(d.rowsAt)...)
			r.courses = append(r.courses, &course{d.dir, d.life, replay.Snapshot{View: d.rows, Older: s.segmentsOf(r)}, best.entriesAfter(d.rowsAt), d.rowsAt, best.end, growth})
		}
	}
}

func joined(parts ...replay.Entries) replay.Entries {
	return func(yield func([]byte, error) bool) {
		for _, entries := range parts {
			for data, err := range entries {
				if !yield(data, err) || err != nil {
					return
				}
			}
		}
	}
}
