package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A mirror is a place that holds a copy of another's newest bases and logs. Objects are copied as they are, encrypted or not.

// farBehind is how far a copy may lag before it takes a later base, and not the logs that lead there.
const farBehind = 10 * time.Minute

// logAwaitedFor is how long after a base the log that leads to it may come.
const logAwaitedFor = 5 * time.Second

// Mirrors reports whether the place is a mirror of a cluster's.
func (p Place) Mirrors(ctx context.Context, cluster string) (bool, error) {
	return p.hasAnyIn(ctx, path.Join("mirrors", cluster))
}

func (p Place) hasAnyIn(ctx context.Context, folder string) (bool, error) {
	for _, err := range p.objects(ctx, folder, "") {
		return err == nil, err
	}
	return false, nil
}

// BeginMirror makes the place a mirror of a cluster's, unless it is already.
//
// Invariant (durability): a cluster's own place never becomes its mirror, which would remove all its older backups.
func (p Place) BeginMirror(ctx context.Context, cluster string) error {
	if err := p.checkNotEnded(ctx, cluster); err != nil {
		return err
	}
	if begun, err := p.Mirrors(ctx, cluster); begun || err != nil {
		return err
	}
	if used, err := p.hasAnyIn(ctx, path.Join("bases", cluster)); used || err != nil {
		return cmp.Or(err, fmt.Errorf("%s has backups of cluster %s that no mirror put there: name an empty folder or bucket as the mirror", p, cluster))
	}
	_, err := p.put(ctx, path.Join("mirrors", cluster, "begun"), []byte("This place is a mirror of that cluster's backups, and keeps only the newest.\n"))
	return err
}

// EndMirror is for a takeover.
//
// Invariant (durability): the point that a new cluster starts from stays. Otherwise: a supervisor starts the mirror again;
// the first place comes back with a few more logs; the mirror applies those, and removes that point before the servers have it.
func (p Place) EndMirror(ctx context.Context, cluster string) error {
	_, err := p.put(ctx, path.Join(endOfMirror(cluster), "note"), []byte("Another cluster has taken over from this mirror.\n"))
	return err
}

func endOfMirror(cluster string) string { return path.Join("mirrors", cluster, "ended") }

func (p Place) checkNotEnded(ctx context.Context, cluster string) error {
	if ended, err := p.hasAnyIn(ctx, endOfMirror(cluster)); !ended {
		return err
	}
	return fmt.Errorf("cluster %s has been replaced from %s, so its mirror there has ended: do not start it again", cluster, p)
}

// ListBases is much quicker than Bases, and changes whenever that would.
func (p Place) ListBases(ctx context.Context) (all []Object, _ error) {
	for o, err := range p.objects(ctx, "bases", "") {
		if err != nil {
			return nil, err
		}
		all = append(all, o)
	}
	return all, nil
}

// A Copier keeps one shard up to date in a mirror. It needs no record of its own, so it can be stopped at any moment.
type Copier struct {
	From, To Place
	Source

	// How far the mirror's logs go, or the zero point if that is not known.
	end   shard.Point
	start *Base // of that run
	held  []*Base

	// awaiting is since when no log has come, though there is a later base.
	awaiting time.Time
}

// Forget has the next CatchUp look again at what the mirror has.
func (c *Copier) Forget() { c.end = shard.Point{} }

// CatchUp copies the logs that the mirror lacks. Of some bases, oldest first, it copies those to which no logs lead.
// The first is the one that the newest cut needs.
func (c *Copier) CatchUp(ctx context.Context, bases []*Base) error {
	if c.end == (shard.Point{}) { // as it is whenever the mirror stands still
		if err := c.findEnd(ctx); err != nil {
			return err
		}
		if err := c.checkNotForked(ctx); err != nil {
			return err
		}
	}
	for i, b := range bases {
		if err := c.reach(ctx, b, i == 0); err != nil {
			return err
		}
	}
	if err := c.copyLogs(ctx); err != nil || !c.hasAwaited() {
		return err
	}
	return fmt.Errorf("shard %d's backups reach %s, but its logs do not: see tollgate status", c.Shard, c.From)
}

// reach copies the logs that lead to a base, or else the base.
//
// Invariant (durability): it gives those logs up only once one has come that follows the base. They are shipped in order, and may be very late.
func (c *Copier) reach(ctx context.Context, b *Base, first bool) error {
	if !c.isBefore(b) {
		if c.bringsKeys(b) {
			return c.startFrom(ctx, b)
		}
		return nil
	}
	following, err := c.From.runOf(ctx, b, b.At.Clock+1)
	if err == nil && (!first || b.At.Clock < c.end.Clock.Add(farBehind)) {
		err = c.copyLogs(ctx)
	}
	switch {
	case err != nil && !isGone(err):
		return err
	case !c.isBefore(b):
		return c.reach(ctx, b, first)
	case len(following.Logs) > 0, b.Set != "" && (c.start == nil || c.start.Set != ""):
		return c.startFrom(ctx, b)
	case c.awaiting.IsZero():
		c.awaiting = time.Now()
	case c.hasAwaited():
		return c.copyBase(ctx, b)
	}
	return nil
}

// ErrForked is the error of a mirror whose first place has gone on with another history.
var ErrForked = errors.New("history has forked, as after its disks went back")

// checkNotForked looks at the first log after the mirror's end. If that is of another history, it is copied, so that a salvage sees the fork too.
func (c *Copier) checkNotForked(ctx context.Context) error {
	if c.end == (shard.Point{}) {
		return nil
	}
	for l, err := range c.From.Logs(ctx, c.Source, c.end.Clock+1) {
		if err != nil || l.Life != c.start.Life || l.From.Entries > c.end.Entries || l.Continues(l.Life, c.end) {
			return err
		}
		content, err := c.From.get(ctx, l.Object)
		if err == nil {
			_, err = c.To.putAndCheck(ctx, l.stem(), content)
		}
		return errors.Join(fmt.Errorf("shard %d's %w: keep %s for tollgate salvage, and mirror to an empty place", c.Shard, ErrForked, c.To), err)
	}
	return nil
}

func (c *Copier) startFrom(ctx context.Context, b *Base) error {
	if err := c.checkNotForked(ctx); err != nil {
		return err
	}
	if err := c.copyBase(ctx, b); err != nil {
		return err
	}
	c.start = b
	if c.isBefore(b) {
		c.end = b.At
	}
	return nil
}

func (c *Copier) hasAwaited() bool {
	return !c.awaiting.IsZero() && time.Since(c.awaiting) >= logAwaitedFor
}

// bringsKeys reports whether the mirror rests on a backup that was taken by hand, and the shard has since taken one with other keys.
func (c *Copier) bringsKeys(b *Base) bool {
	return c.start != nil && c.start.Set != "" && b.Set == "" && b.At.Clock > c.start.At.Clock && keysName(b.Recipients) != keysName(c.start.Recipients)
}

func (c *Copier) isBefore(b *Base) bool {
	return cmp.Or(cmp.Compare(c.end.Clock, b.At.Clock), cmp.Compare(c.end.Entries, b.At.Entries)) < 0
}

func (c *Copier) findEnd(ctx context.Context) error {
	c.start = nil
	bases, err := c.To.basesIn(ctx, c.folder("bases"))
	if err != nil {
		return err
	}
	c.held = bases
	var run Run
	for _, b := range slices.Backward(bases) {
		run, err = c.To.RunOf(ctx, b)
		if err != nil {
			return err
		}
		if len(run.Logs) > 0 {
			break
		}
	}
	if run.Base != nil {
		c.start, c.end = run.Base, run.End()
	}
	return nil
}

func (c *Copier) copyLogs(ctx context.Context) error {
	if c.end == (shard.Point{}) {
		return nil
	}
	run, err := c.From.RunOf(ctx, &Base{Source: c.Source, Life: c.start.Life, At: c.end})
	if err != nil {
		return err
	}
	for logs := range slices.Chunk(run.Logs, callsAtOnce) {
		contents, errs := make([][]byte, len(logs)), make([]error, len(logs))
		var fetches sync.WaitGroup
		for i, l := range logs {
			fetches.Go(func() { contents[i], errs[i] = c.From.get(ctx, l.Object) })
		}
		fetches.Wait()
		for i, l := range logs {
			if errs[i] != nil {
				return errs[i]
			}
			if _, err := c.To.putAndCheck(ctx, l.stem(), contents[i]); err != nil {
				return err
			}
			c.end = l.To
			c.awaiting = time.Time{}
		}
	}
	return nil
}

func (c *Copier) copyBase(ctx context.Context, from *Base) error {
	if slices.ContainsFunc(c.held, func(b *Base) bool {
		return b.At == from.At && b.Set == from.Set && slices.Equal(b.Recipients, from.Recipients)
	}) {
		return nil
	}
	b := new(*from)
	b.Rows, b.History = nil, nil
	if err := c.copyContent(ctx, from, b); err != nil {
		c.To.abandon(ctx, b)
		return err
	}
	if err := c.To.publish(ctx, b); err != nil {
		return err
	}
	c.held = append(c.held, b)
	return nil
}

// copyContent begins with the history, of which a later attempt need not copy any again.
func (c *Copier) copyContent(ctx context.Context, from, to *Base) error {
	segments := shelf{Place: c.To}
	for _, g := range from.History {
		o, err := segments.ensure(ctx, g.stem(), true, func() (content []byte, err error) {
			err = c.From.useSegment(ctx, g, func(o Object) (err error) {
				content, err = c.From.get(ctx, o)
				return err
			})
			return content, from.blame(err)
		})
		if err != nil {
			return err
		}
		to.History = append(to.History, o)
	}
	for _, part := range from.Rows {
		content, err := c.From.get(ctx, part)
		if err != nil {
			return from.blame(err)
		}
		if err := (&partWriter{ctx, c.To, to, content}).flush(); err != nil {
			return err
		}
	}
	return nil
}

// Trim removes from a mirror a stretch of a shard's bases and logs. It also removes the rows that were written before a date, and are of no base.
func (p Place) Trim(ctx context.Context, of Source, old Stretch, strays time.Time) error {
	if err := p.checkNotEnded(ctx, of.Cluster); err != nil {
		return err
	}
	bases, err := p.basesIn(ctx, of.folder("bases"))
	if err != nil {
		return err
	}
	return p.expireWithin(ctx, of, bases, old, strays)
}
