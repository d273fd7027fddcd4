// Package salvage is the one way back from a disaster. It takes a backup, the logs that were shipped since,
// and the data folders that survive, or any of those, and brings every shard to one consistent cut.
//
// Each shard is replayed as far as anything knows its log. If the links between those ends agree, they are the cut.
// Otherwise the cut is the entries below the newest id clock that every shard reaches, and what follows is exported.
package salvage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/replay"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// What a salvage writes besides a backup.
const (
	// LaterFile lists the payments and acts that follow the cut.
	LaterFile = "later.jsonl"
	// ReportFile has the Report in words.
	ReportFile = "losses.txt"
)

// Options say what there is, and what to make of it.
type Options struct {
	// From is the folder of a backup, or the place of a cluster's backups and logs. It may be empty.
	From string
	Keys []age.Identity
	// Disks are data folders of stopped servers. They are only read.
	Disks []string
	// Until, unless it is zero, is the date of the cut. It needs a place.
	Until time.Time
	// Cluster chooses one of a place's clusters. By default that is the disks', or else the one that ran last.
	Cluster string
	// Last is what the folder of the cluster that ran last says, if that is at hand.
	Last Last

	// Scratch is a folder to make, work in and remove. It needs room for the live state and the logs.
	Scratch string
	// To is a new folder for LaterFile and ReportFile. It may be empty, unless the cut goes there.
	To  string
	Cut Destination

	// recipients, for a mirror, are each shard's in the first place. Otherwise a stored cut has those of the base before it.
	recipients map[domain.ShardID][]string
}

// A Destination is where the cut goes.
type Destination int

const (
	// InFolder makes an ordinary backup of Options.To.
	InFolder Destination = iota
	// InPlace adds a base for each shard to the place that the logs came from, so that no server need apply them again.
	// If the place cannot be written, the servers do.
	InPlace
	// Nowhere only checks it.
	Nowhere
)

// Last is what a cluster's folder knows.
type Last struct {
	Cluster, Origin string
	// Topology shows what a server that was down during a move has left behind.
	Topology *domain.Topology
	// Restored is the generation that followed its last restore, or 0.
	Restored domain.Generation
	// Archive is as the cluster file is written, and its relative addresses count from Bundle.
	Archive clusterfile.Archive
	Bundle  string
}

// Run finds the cut and checks it.
func Run(ctx context.Context, o Options) (*Report, error) {
	if o.From == "" && len(o.Disks) == 0 {
		return nil, errors.New("there is nothing to start from: name a backup, or the data folders that survive, or both")
	}
	if !o.Until.IsZero() && !backup.IsPlace(o.From) {
		return nil, errors.New("only shipped logs lead to a time of your choice: name the place of the cluster's backups, or leave out --until")
	}
	if there, _ := os.ReadDir(o.To); len(there) > 0 { // one that cannot be read fails when it is written
		return nil, fmt.Errorf("%s is not empty: name a new folder", o.To)
	}
	if err := checkOutside(o.Disks, o.Scratch, o.To); err != nil {
		return nil, err
	}
	var learnt lessons
	for {
		report, err := attempt(ctx, o, learnt)
		base, damaged := errors.AsType[backup.DamagedBase](err)
		switch {
		case damaged:
			learnt.damaged = append(learnt.damaged, base)
		case errors.Is(err, errForked):
			learnt.forked = true
		case err != nil && len(learnt.damaged) > 0:
			return nil, fmt.Errorf("%v, and without that backup: %w", learnt.damaged[0], err)
		default:
			return report, err
		}
	}
}

// lessons are what earlier attempts have found.
type lessons struct {
	damaged []backup.DamagedBase
	// forked says that a shard went on after it had lost data. Then no time since is a cut, and only the backup's own will do.
	forked bool
}

var errForked = errors.New("the logs do not agree at any late time")

func attempt(ctx context.Context, o Options, learnt lessons) (report *Report, _ error) {
	err := replay.InScratch(o.Scratch, func(scratch replay.Scratch) (err error) {
		s := &salvage{Options: o, ctx: ctx, scratch: scratch, lessons: learnt, servers: map[clusterfile.Claim]string{}, replicas: map[domain.ReplicaID]string{}}
		defer func() { err = errors.Join(err, s.close()) }()
		report, err = s.run()
		return err
	})
	return report, err
}

type salvage struct {
	Options
	lessons
	ctx     context.Context
	scratch replay.Scratch

	manifest backup.Manifest
	shards   []*remains
	disks    []*disk
	// servers has the folder of each survivor, even if its replica cannot be used.
	servers  map[clusterfile.Claim]string
	replicas map[domain.ReplicaID]string
	// planned is the id clock of the cut that the backup has by itself. It is 0 if that is just its bases.
	planned domain.IDTime
	later   *later
	notes   []string
	// passedOver says that the cluster which ran last has no point yet.
	passedOver bool

	mu   sync.Mutex
	open []io.Closer
}

func (s *salvage) closeLater(c io.Closer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open = append(s.open, c)
}

func (s *salvage) close() (err error) {
	for _, c := range slices.Backward(s.open) {
		err = errors.Join(err, c.Close())
	}
	return err
}

func (s *salvage) note(format string, args ...any) {
	s.notes = append(s.notes, fmt.Sprintf(format, args...))
}

func (s *salvage) run() (_ *Report, err error) {
	if err := s.gather(); err != nil {
		return nil, err
	}
	s.later, err = openLater(s.scratch, s.shards)
	if err != nil {
		return nil, err
	}
	s.closeLater(s.later)
	below, courses := s.commonClock()
	atClock, atEnd := make(cut, len(s.shards)), make(cut, len(s.shards))
	err = eachShard(s.shards, func(r *remains) (err error) {
		switch {
		case len(r.courses) == 0:
		case courses != nil && courses[r.id] == nil:
			atEnd[r.id], err = s.replayUnborn(r)
		default:
			atClock[r.id], atEnd[r.id], err = s.replay(r, courses[r.id], below)
		}
		return err
	})
	if err != nil {
		return nil, err
	}

	chosen, disagreement, err := s.settle(atEnd)
	if err != nil {
		return nil, err
	}
	whole := disagreement == nil && s.Until.IsZero()
	switch {
	case whole:
		s.later.clear()
		s.later.addPartActs(chosen)
	case courses == nil:
		err = fmt.Errorf("%w, and nothing goes back far enough to undo that: name a backup, or more data folders", disagreement)
	default:
		s.later.addTraces(atEnd)
		chosen, err = s.settleAtClock(atClock, below)
	}
	if err != nil {
		return nil, err
	}
	report := s.report(chosen, atEnd, disagreement)
	report.NothingLost = whole && !slices.ContainsFunc(report.Shards, Shard.inDoubt)
	s.describe(report, atEnd, len(chosen))
	if err := s.write(chosen, report); err != nil {
		return nil, err
	}
	report.Notes = s.notes
	if s.To == "" {
		return report, nil
	}
	if err := s.later.write(filepath.Join(s.To, LaterFile)); err != nil {
		return nil, err
	}
	return report, atomicfile.Write(filepath.Join(s.To, ReportFile), []byte(report.String()), 0o600)
}

func (s *salvage) settleAtClock(c cut, below domain.IDTime) (cut, error) {
	switch settled, disagreement, err := s.settle(c); {
	case disagreement == nil:
		return settled, err
	case below != s.planned:
		return nil, errForked
	default:
		return nil, fmt.Errorf("at the backup's newest point, %w: name an earlier one with --until", disagreement)
	}
}

func eachShard(shards []*remains, do func(*remains) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, r := range shards {
		group.Go(func() (err error) {
			defer store.Recover(&err)
			return do(r)
		})
	}
	return group.Wait()
}

// commonClock returns the newest id clock below which every shard can be given exactly its entries,
// and the course by which each gets there. There are no courses if there is no such time.
func (s *salvage) commonClock() (below domain.IDTime, courses map[domain.ShardID]*course) {
	var ends []domain.IDTime
	for _, r := range s.shards {
		for _, c := range r.courses {
			if c.end.Clock > s.planned && s.Until.IsZero() && !s.forked {
				ends = append(ends, c.end.Clock)
			}
		}
	}
	slices.Sort(ends)
	for _, t := range slices.Backward(ends) {
		if courses := s.choose(t, func(r *remains) *course { return r.through(t) }); courses != nil {
			return t, courses
		}
	}
	return s.planned, s.choose(max(s.planned, 1), func(r *remains) *course { return r.planned })
}

// choose returns nil unless every shard that is born below an id clock has a course.
func (s *salvage) choose(below domain.IDTime, of func(*remains) *course) map[domain.ShardID]*course {
	courses, growth := map[domain.ShardID]*course{}, backup.Growth{{Shards: 1}}
	for _, r := range s.shards {
		if below <= growth.Without(r.id) {
			break
		}
		courses[r.id] = of(r)
		if courses[r.id] == nil {
			return nil
		}
		growth = append(growth, courses[r.id].growth...)
	}
	return courses
}

// replay takes a shard along a course to an id clock, and from there as far as it can go. Without a course it does only the second.
func (s *salvage) replay(r *remains, c *course, below domain.IDTime) (atClock, atEnd state, err error) {
	if c != nil {
		atClock, atEnd, err = s.follow(r, c, below, shard.Point{})
		if err != nil || c.end == r.furthest().end {
			return atClock, atEnd, err
		}
		// The log has a hole, and a backup or a disk has the rows from beyond it.
		if err := s.later.addBetween(r.id, atEnd.logged.Wall, r.furthest()); err != nil {
			return atClock, atEnd, err
		}
	} else {
		below = ^domain.IDTime(0)
	}
	_, atEnd, err = s.follow(r, r.furthest(), below, atEnd.logged)
	return atClock, atEnd, err
}

// follow applies a whole course, and notes as later what the entries from an id clock on have done, unless another course has led that far.
func (s *salvage) follow(r *remains, c *course, below domain.IDTime, noted shard.Point) (atClock, atEnd state, err error) {
	m, err := s.scratch.Load(r.id, c.growth[0].Shards, c.part)
	if err == nil {
		s.closeLater(m)
		err = m.Follow(s.ctx, c.entries, func(e *shard.Entry) bool {
			if atClock.part == nil && e.IDClock >= below {
				atClock.part = m.Snapshot()
			}
			if atClock.part == nil || comparePoints(m.Point(), noted) < 0 {
				m.Apply(e)
			} else {
				s.later.apply(m.Shard, e)
			}
			return true
		})
	}
	if err != nil {
		return atClock, atEnd, fmt.Errorf("replay shard %d from %s: %w", r.id, c.source, err)
	}
	atEnd.part = m.Snapshot()
	m.Shard = nil // or every shard's accounts would be in memory at once
	err = atEnd.read(c)
	if err != nil || atClock.part == nil {
		return atEnd, atEnd, err
	}
	err = atClock.read(c)
	return atClock, atEnd, err
}

// A state is one shard's part of a cut.
type state struct {
	backup.Contents
	part *replay.Snapshot
	life domain.Generation // as a place names it
	// founded counts only if its rows know of no split.
	founded int
	// logged is its last point that is in the shard's log. Only splits follow that.
	logged     shard.Point
	loggedPart *replay.Snapshot
}

// read takes the rows of a part, to which a course has led.
func (s *state) read(c *course) error {
	s.life, s.founded = c.life, c.growth[0].Shards
	err := s.part.Rows(s.Note)
	s.logged, s.loggedPart = s.Point(), s.part
	return err
}

// A cut has a state for each shard. One that is not a founder may have no part.
type cut []state

func (c cut) contents() (all []backup.Contents) {
	for _, s := range c {
		all = append(all, s.Contents)
	}
	return all
}

// check fails unless the shards belong together. Quiet links would agree even across two restores, so it compares lives too.
func (c cut) check() error {
	for id, s := range c {
		for other, o := range c {
			if k := o.Catalogue(); !k.AwaitsActivation && !s.Catalogue().AwaitsActivation && k.Lives.Current().LaterLife(s.Generation()) && !k.Lives.Current().FollowsLoss() {
				return fmt.Errorf("shard %d is from before a restore that shard %d has been through", id, other)
			}
		}
	}
	return backup.CheckAgreement(c.contents())
}
