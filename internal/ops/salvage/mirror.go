package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
)

// copyEvery is half the time between a shard's logs.
const copyEvery = 500 * time.Millisecond

// A Mirror keeps a second place, whose bases are only seconds old. It copies the logs as they come, and again and again does
// what a restore does first: it applies them, checks the cut, and stores that. So a restore from there has little left to apply.
//
// All that it knows is in that place. journal/mirror.md has the designs that lost.
type Mirror struct {
	From, To string
	Keys     []age.Identity
	// Cluster chooses one of several. By default it follows a cluster until a restore has marked it, and then the next.
	Cluster string
	// Scratch is a folder to make and work in, which it locks. It needs room for the live state and the logs.
	Scratch string
	// Every is the least time between two cuts.
	Every time.Duration
	// Tell follows each round. An error ends the mirror.
	Tell func(Lag) error
}

// A Lag says what a takeover would lose, and how long it would take.
type Lag struct {
	Cluster string `json:"cluster"`
	// Restorable is the newest point that the mirror has, and Applied that of its bases. Both are zero until it has one.
	Restorable time.Time `json:"restorable,omitzero"`
	Applied    time.Time `json:"applied,omitzero"`
	// RoundMilliseconds is how long it took to make those bases.
	RoundMilliseconds int64 `json:"round_ms"`
	// Problem is why the last copying failed, if it did.
	Problem string `json:"problem,omitempty"`

	recipients map[domain.ShardID][]string // as in Options
	// replaced says that the first place has the mark of a restore, which may have begun at any of the mirror's points.
	replaced bool
}

// Run returns nil once the context ends. It fails if it cannot start, or cannot apply what it has. It outlasts any failure to copy.
func (m Mirror) Run(ctx context.Context) error {
	if err := m.run(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}

func (m Mirror) run(ctx context.Context) (err error) {
	if err := os.MkdirAll(m.Scratch, 0o700); err != nil {
		return err
	}
	lock, err := vfs.Default.Lock(filepath.Join(m.Scratch, "LOCK"))
	if err != nil {
		return fmt.Errorf("another mirror seems to be running in %s: %w", m.Scratch, err)
	}
	defer lock.Close()
	c := &copying{chosen: m.Cluster, copiers: map[backup.Source]*backup.Copier{}}
	c.from, err = backup.OpenPlace(m.From)
	if err != nil {
		return err
	}
	c.to, err = backup.OpenPlace(m.To)
	if err != nil {
		return err
	}
	if err := c.survey(ctx); err != nil {
		return err
	}
	began := time.Now()
	var copier sync.WaitGroup
	defer copier.Wait()
	running, stop := context.WithCancel(ctx)
	defer stop()
	copier.Go(func() {
		for pace := time.Tick(copyEvery); running.Err() == nil; await(running, pace) {
			c.round(running)
		}
	})
	return m.keepApplying(ctx, c, began)
}

func await(ctx context.Context, pace <-chan time.Time) {
	select {
	case <-pace:
	case <-ctx.Done():
	}
}

func (m Mirror) keepApplying(ctx context.Context, c *copying, began time.Time) error {
	var applied time.Time
	var took time.Duration
	for pace := time.Tick(m.Every); ctx.Err() == nil; await(ctx, pace) {
		lag, err := c.lag(ctx)
		stalled := lag.Restorable.IsZero() || lag.Restorable.Equal(applied)
		c.stalled.Store(stalled)
		if err == nil && !stalled {
			start := time.Now()
			if err := m.apply(ctx, c.to, lag, began); err == nil {
				applied = lag.Restorable
				took = time.Since(start)
			} else if !errors.Is(err, errKeysUnknown) {
				return err
			}
			lag, err = c.lag(ctx)
		}
		if err != nil {
			return err
		}
		lag.Applied = applied
		lag.RoundMilliseconds = took.Milliseconds()
		if err := m.Tell(lag); err != nil {
			return err
		}
	}
	return nil
}

// apply stores the newest cut.
//
// Invariant (durability): it keeps the bases from which that cut has just been reached, and all that follows them.
// It keeps whatever comes before a gap too, since that may be another history, which nothing else has.
func (m Mirror) apply(ctx context.Context, to backup.Place, lag Lag, began time.Time) error {
	report, err := Run(ctx, Options{From: m.To, Keys: m.Keys, Cluster: lag.Cluster, Scratch: filepath.Join(m.Scratch, "round"), Cut: InPlace, recipients: lag.recipients})
	if err != nil {
		return err
	}
	if report.unstored != nil || lag.replaced {
		return report.unstored
	}
	for id, applied := range report.applied {
		if err := to.Trim(ctx, backup.Source{Cluster: lag.Cluster, Shard: id}, applied, began); err != nil {
			return err
		}
	}
	return nil
}

// copying has a goroutine of its own, so that what a disaster loses does not depend on how long the logs take to apply.
type copying struct {
	from, to backup.Place
	chosen   string
	lessons
	copiers map[backup.Source]*backup.Copier

	// The last survey found these bases, in this listing. The listing is nil if another survey is due.
	bases  map[backup.Source][]*backup.Base
	listed []backup.Object
	// stranger says that it found a later cluster, which has not replaced the one that is followed.
	stranger error

	// stalled says that the mirror's point stands still, perhaps because it has lost what was copied.
	stalled atomic.Bool

	mu         sync.Mutex
	recipients map[domain.ShardID][]string
	cluster    string
	replaced   string // the last cluster that was seen to be
	problem    error
}

// survey finds the cluster to follow. Of each shard's bases it keeps the last of its own that leads to the newest cut, and all later ones.
func (c *copying) survey(ctx context.Context) error {
	listed, err := c.from.ListBases(ctx)
	if err != nil || listed != nil && slices.Equal(listed, c.listed) {
		return err
	}
	cluster, err := c.choose(ctx)
	if err != nil {
		return err
	}
	s := &salvage{Options: Options{Cluster: cluster}, ctx: ctx, lessons: c.lessons}
	bases, plan, err := s.findPlan(c.from)
	if errors.Is(err, backup.ErrNoPlan) {
		return fmt.Errorf("in %s %w: check the address, or wait for the cluster's first backups", c.from, backup.ErrNoPlan)
	} else if err != nil {
		return err
	}
	if err := c.to.BeginMirror(ctx, bases[0].Cluster); err != nil {
		return err
	}
	c.bases = map[backup.Source][]*backup.Base{}
	recipients := map[domain.ShardID][]string{}
	for _, b := range bases {
		if b.Set == "" { // one that was taken by hand has keys of its own
			recipients[b.Shard] = b.Recipients
		}
		_, takesOwn := recipients[b.Shard]
		if int(b.Shard) < len(plan.Shards) && comparePoints(b.At, plan.Shards[b.Shard].At) <= 0 && (b.Set == "" || !takesOwn) {
			c.bases[b.Source] = nil
		}
		c.bases[b.Source] = append(c.bases[b.Source], b)
	}
	if len(s.passedOver) == 0 && c.stranger == nil { // or else only logs or a mark need come for there to be another cluster to follow
		c.listed = listed
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cluster = bases[0].Cluster
	c.recipients = recipients
	return nil
}

func (c *copying) lookForRestore(ctx context.Context) error {
	marks, err := c.from.ReplacedMarks(ctx, c.cluster)
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(marks) > 0 {
		c.replaced = c.cluster
	}
	return err
}

func (c *copying) round(ctx context.Context) {
	if c.stalled.Swap(false) {
		for _, copier := range c.copiers {
			copier.Forget()
		}
		c.listed = nil
	}
	unsurveyed := c.survey(ctx)
	if unsurveyed == nil {
		unsurveyed = c.lookForRestore(ctx)
	}
	errs := make(chan error, len(c.bases))
	for of, bases := range c.bases {
		if c.copiers[of] == nil {
			c.copiers[of] = &backup.Copier{From: c.from, To: c.to, Source: of}
		}
		go func(copier *backup.Copier) { errs <- copier.CatchUp(ctx, bases) }(c.copiers[of])
	}
	problem := unsurveyed
	for range c.bases {
		err := <-errs
		if base, damaged := errors.AsType[backup.DamagedBase](err); damaged && unsurveyed == nil {
			c.damaged = append(c.damaged, base)
			c.listed = nil
		}
		if problem == nil || errors.Is(err, backup.ErrForked) {
			problem = err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !errors.Is(c.problem, backup.ErrForked) { // which ends the mirror
		c.problem = cmp.Or(problem, c.stranger)
	}
}

func (c *copying) lag(ctx context.Context) (lag Lag, _ error) {
	c.mu.Lock()
	lag.Cluster = c.cluster
	lag.recipients = c.recipients
	lag.replaced = c.replaced == c.cluster
	problem := c.problem
	c.mu.Unlock()
	if errors.Is(problem, backup.ErrForked) {
		return lag, problem
	}
	if problem != nil {
		lag.Problem = problem.Error()
	}
	if err := c.to.BeginMirror(ctx, lag.Cluster); err != nil { // which fails after a takeover
		return lag, err
	}
	bases, err := c.to.Bases(ctx, lag.Cluster)
	if err != nil {
		return lag, err
	}
	plan, err := c.to.PlanFrom(ctx, slices.DeleteFunc(bases, lag.needsOtherKeys), time.Time{})
	if errors.Is(err, backup.ErrNoPlan) {
		return lag, nil
	}
	lag.Restorable = plan.Time
	return lag, err
}

// needsOtherKeys reports whether a backup was taken by hand, and none of the cluster's keys opens it. A takeover cannot count on that one.
func (l Lag) needsOtherKeys(b *backup.Base) bool {
	own, known := l.recipients[b.Shard]
	return known && b.Set != "" && b.Sealed() && !slices.ContainsFunc(own, func(key string) bool { return slices.Contains(b.Recipients, key) })
}
