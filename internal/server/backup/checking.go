package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
)

// A Summary describes a cut that a place can restore.
type Summary struct {
	Cluster    string            `json:"cluster"`
	Generation domain.Generation `json:"generation"`
	Shards     int               `json:"shards"`
	Time       time.Time         `json:"time"`
	Bytes      int64             `json:"bytes"`
	// Encrypted means that all of it is.
	Encrypted bool `json:"encrypted"`
	// InTheClear counts the cluster's objects, and the place's segments, that a Check finds not encrypted, if any of the cut is.
	InTheClear int `json:"in_the_clear,omitempty"`
	// Holes are the earlier times that a Check finds no restore can go to.
	Holes []Hole `json:"holes,omitempty"`
}

// A Hole is from where a shard's logs break off until its next backup. An outage of the place leaves one, as a log that is removed does.
type Hole struct {
	Shard domain.ShardID `json:"shard"`
	From  time.Time      `json:"from"`
	To    time.Time      `json:"to"`
}

// Summary describes the plan's cut.
func (p Plan) Summary() Summary {
	s := Summary{Cluster: p.Shards[0].Cluster, Shards: len(p.Shards), Time: p.Time, Encrypted: !p.hasAny(false)}
	for _, r := range p.Shards {
		s.Generation = max(s.Generation, r.Generation)
		for _, o := range slices.Concat(r.Rows, r.History) {
			s.Bytes += o.Bytes
		}
		for _, l := range r.Logs {
			s.Bytes += l.Bytes
		}
	}
	return s
}

// hasAny reports whether some base or log of the plan is sealed, or whether some is not.
func (p Plan) hasAny(sealed bool) bool {
	return slices.ContainsFunc(p.Shards, func(r Run) bool {
		return r.Sealed() == sealed || slices.ContainsFunc(r.Logs, func(l Log) bool { return l.Sealed == sealed })
	})
}

// Check reads every backup and every log against its checksum. It needs no key. It returns each cluster's newest cut, if that is sound.
func (p Place) Check(ctx context.Context) (sound []Summary, failures error) {
	bases, damage, err := p.readBases(ctx, "bases", func(*Base) bool { return true })
	if err != nil {
		return nil, err
	}
	failures = errors.Join(damage...)
	if len(bases) == 0 && failures == nil {
		return nil, fmt.Errorf("%s holds no backup", p)
	}
	basesOf := map[string][]*Base{}
	for _, b := range bases {
		basesOf[b.Cluster] = append(basesOf[b.Cluster], b)
	}
	segments := map[Object]error{}
	for _, cluster := range slices.Sorted(maps.Keys(basesOf)) {
		c := &checker{Place: p, segments: segments}
		summary, err := c.checkCluster(ctx, basesOf[cluster])
		if summary != nil {
			sound = append(sound, *summary)
		}
		if err := errors.Join(err, c.findings()); err != nil {
			failures = errors.Join(failures, fmt.Errorf("cluster %s: %w", cluster, err))
		}
	}
	return sound, failures
}

const (
	// checksAtOnce lets days of logs be read within hours from a distant bucket.
	checksAtOnce = 32
	// maxFindings bounds how many are named for one cluster.
	maxFindings = 20
)

// A checker reads one cluster's objects. It notes damage and goes on, and stops at any other error.
type checker struct {
	Place
	// clear counts the objects that are not encrypted.
	clear int
	// holes are those before newest, the id clock of the newest cut. A base that is later may only be ahead of its logs.
	holes  []Hole
	newest domain.IDTime

	mu sync.Mutex
	// segments has the outcome for each that has been read, for any cluster.
	segments map[Object]error
	found    []error
}

// checkCluster returns no summary unless the newest cut is sound.
func (c *checker) checkCluster(ctx context.Context, bases []*Base) (*Summary, error) {
	plan, err := c.PlanFrom(ctx, bases, time.Time{})
	if err != nil && !errors.Is(err, ErrNoPlan) {
		return nil, err
	}
	c.note(err)
	c.newest = plan.clock()
	needed := map[Object]bool{}
	for _, r := range plan.Shards { // first, since a mirror soon removes it
		needed[r.Base.Object] = true
		for _, l := range r.Logs {
			needed[l.Object] = true
		}
		if err := c.checkRun(ctx, r); err != nil {
			return nil, err
		}
	}
	restorable := len(c.found) == 0
	if keys := plan.ownKeys(); len(keys) > 1 {
		restorable = false
		c.note(fmt.Errorf("its newest point is written partly for some keys and partly for others (%s): "+
			"give every server the same backups.recipients, and wait for the new backups", strings.Join(keys, ", ")))
	}
	if err := c.checkMarks(ctx, bases[0].Cluster); err != nil {
		return nil, err
	}
	if err := c.checkOlder(ctx, bases, needed); err != nil || !restorable {
		return nil, err
	}
	summary := plan.Summary()
	summary.Holes = c.holes
	if plan.hasAny(true) {
		if err := errors.Join(c.countClearSegments(ctx), c.countClearStrays(ctx, bases)); err != nil {
			return nil, err
		}
		summary.InTheClear = c.clear
	}
	return &summary, nil
}

func (c *checker) checkRun(ctx context.Context, r Run) error {
	err := c.checkBase(ctx, r.Base)
	if err != nil && !isGone(err) {
		return err
	}
	c.note(err)
	return checkAll(ctx, r.Logs, func(ctx context.Context, l Log) error {
		err := c.verify(ctx, l.Object)
		if isGone(err) {
			c.note(err)
			return nil
		}
		return err
	})
}

// checkOlder reads all that the newest cut did not need. That may expire meanwhile.
func (c *checker) checkOlder(ctx context.Context, bases []*Base, read map[Object]bool) error {
	shipped := false
	scheduled := map[Source]bool{} // logs are promised from a shard's first own base on
	for i, b := range bases {
		if !b.Sealed() {
			c.clear += len(b.Rows)
		}
		if !read[b.Object] {
			if err := c.checkOlderBase(ctx, b); err != nil {
				return err
			}
		}
		if i == 0 || bases[i-1].Source != b.Source {
			logs, err := c.checkOlderLogs(ctx, b.Source, read)
			if err != nil {
				return err
			}
			shipped = shipped || logs > 0
		} else if scheduled[b.Source] {
			if err := c.checkLeadsTo(ctx, bases[i-1], b); err != nil {
				return err
			}
		}
		scheduled[b.Source] = scheduled[b.Source] || b.Set == ""
	}
	if !shipped { // or else each shard removes its part of a set by itself, and logs can stand in for it
		c.checkSets(bases)
	}
	return nil
}

// checkLeadsTo notes a hole between two of a shard's bases. No log leads across a restore.
func (c *checker) checkLeadsTo(ctx context.Context, b, next *Base) error {
	if b.Life != next.Life || next.At.Clock >= c.newest {
		return nil
	}
	run, err := c.runOf(ctx, b, next.At.Clock)
	if err != nil || run.End().Clock >= next.At.Clock {
		return err
	}
	err = c.verify(ctx, b.Object)
	if errors.Is(err, archive.ErrMissing) { // it has expired meanwhile, and then its logs
		return nil
	}
	c.holes = append(c.holes, Hole{b.Shard, dateOf(run.End()), dateOf(next.At)})
	return err
}

func (c *checker) checkOlderBase(ctx context.Context, b *Base) error {
	damage := c.checkBase(ctx, b)
	if !isGone(damage) {
		return damage
	}
	err := c.verify(ctx, b.Object)
	if errors.Is(err, archive.ErrMissing) { // which goes first
		return nil
	}
	c.note(damage)
	return err
}

func (c *checker) checkOlderLogs(ctx context.Context, of Source, read map[Object]bool) (count int, _ error) {
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(checksAtOnce)
	for l, err := range c.Logs(reading, of, 0) {
		if err != nil {
			return 0, cmp.Or(group.Wait(), err)
		}
		count++
		if !l.Sealed {
			c.clear++
		}
		if read[l.Object] {
			continue
		}
		group.Go(func() error {
			err := c.verify(reading, l.Object)
			if errors.Is(err, archive.ErrCorrupt) {
				c.note(err)
			} else if !errors.Is(err, archive.ErrMissing) {
				return err
			}
			return nil
		})
	}
	return count, group.Wait()
}

// checkBase returns the first error of its rows or segments.
func (c *checker) checkBase(ctx context.Context, b *Base) error {
	err := checkAll(ctx, b.Rows, c.verify)
	if err == nil {
		err = checkAll(ctx, b.History, c.checkSegmentOnce)
	}
	if isGone(err) {
		return fmt.Errorf("%w, so the backup %s cannot be restored", err, b.Object.Name)
	}
	return err
}

func (c *checker) checkSegmentOnce(ctx context.Context, o Object) error {
	c.mu.Lock()
	err, read := c.segments[o]
	c.mu.Unlock()
	if read {
		return err
	}
	err = c.verifySegment(ctx, o)
	if err == nil || isGone(err) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.segments[o] = err
	}
	return err
}

// checkSets finds the backups by hand that lack a shard.
func (c *checker) checkSets(bases []*Base) {
	settled := map[string]bool{"": true}
	for _, set := range setsOf(bases) {
		settled[set.Shards[0].Set] = true
	}
	for _, b := range bases {
		if !settled[b.Set] {
			settled[b.Set] = true
			c.note(fmt.Errorf("the backup of %s lacks some of its %d shards, so %s cannot be restored", dateOf(b.At).Format(time.RFC3339), b.Shards, b.Object.Name))
		}
	}
}

func (c *checker) checkMarks(ctx context.Context, cluster string) error {
	for o, err := range c.objects(ctx, path.Join("replaced", cluster), "") {
		if err == nil {
			err = c.verify(ctx, o)
		}
		if errors.Is(err, archive.ErrCorrupt) {
			c.note(fmt.Errorf("%w, so that mark of a restore would stop no old server", err))
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (c *checker) countClearSegments(ctx context.Context) error {
	for o, err := range c.objects(ctx, "history", "") {
		if err != nil {
			return err
		}
		if path.Base(path.Dir(o.Name)) == keysName(nil) {
			c.clear++
		}
	}
	return nil
}

// zstdMagic begins rows that are not encrypted.
const zstdMagic = "\x28\xb5\x2f\xfd"

// countClearStrays is for the rows that an interrupted backup has left. Only their first part shows what they are.
func (c *checker) countClearStrays(ctx context.Context, bases []*Base) error {
	named := map[Object]bool{}
	for _, b := range bases {
		for _, o := range b.Rows {
			named[o] = true
		}
	}
	for o, err := range c.objects(ctx, path.Join("rows", bases[0].Cluster), "") {
		var content []byte
		if err == nil && !named[o] {
			content, err = c.get(ctx, o)
		}
		if err != nil && !isGone(err) {
			return err
		}
		if bytes.HasPrefix(content, []byte(zstdMagic)) {
			c.clear++
		}
	}
	return nil
}

func (c *checker) note(finding error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if finding != nil {
		c.found = append(c.found, finding)
	}
}

func (c *checker) findings() error {
	if more := len(c.found) - maxFindings; more > 0 {
		return errors.Join(errors.Join(c.found[:maxFindings]...), fmt.Errorf("and %d more", more))
	}
	return errors.Join(c.found...)
}

// CheckHistory reads a base's segments after one. It returns a DamagedBase if any will never be read.
func (p Place) CheckHistory(ctx context.Context, b *Base, after uint64) error {
	return b.blame(checkAll(ctx, b.History[min(after, uint64(len(b.History))):], p.verifySegment))
}

func (p Place) verifySegment(ctx context.Context, named Object) error {
	return p.useSegment(ctx, named, func(o Object) error { return p.verify(ctx, o) })
}

func checkAll[T any](ctx context.Context, all []T, check func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(callsAtOnce)
	for _, one := range all {
		group.Go(func() error { return check(ctx, one) })
	}
	return group.Wait()
}
