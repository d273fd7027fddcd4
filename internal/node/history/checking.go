package history

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// How a replica checks the archive's copies, and replaces those that are bad: before it drops
// its own file, when a read has failed, and slowly all the time.

const (
	// maxDoubts bounds the segments that failed reads can put in doubt. The scrub comes to the rest.
	maxDoubts   = 64
	checkFailed = "could not check or mend the archive's copies"
)

// doubts are the segments that may have a bad copy. Any goroutine may use them.
type doubts struct {
	mu    sync.Mutex
	about map[uint64]doubt
}

type doubt struct {
	checkAt, pause time.Duration
	found          error // by the last check
}

func (d *doubts) raise(number uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, known := d.about[number]; !known && len(d.about) < maxDoubts {
		d.about[number] = doubt{}
	}
}

// confirm puts the next check off, for longer each time, since each may leave a useless object.
func (d *doubts) confirm(number uint64, now time.Duration, found error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	pause := longerPause(d.about[number].pause)
	d.about[number] = doubt{now + pause, pause, found}
}

func (d *doubts) settle(number uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.about, number)
}

func (d *doubts) of(number uint64) doubt {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.about[number]
}

// first returns the lowest segment whose doubt is of some kind, or 0.
func (d *doubts) first(such func(doubt) bool) uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, number := range slices.Sorted(maps.Keys(d.about)) {
		if such(d.about[number]) {
			return number
		}
	}
	return 0
}

// dueDoubt returns a segment that is to be checked now, or 0.
func (h *History) dueDoubt() uint64 {
	return h.archiver.doubts.first(func(d doubt) bool { return d.checkAt <= h.Clock.Now() })
}

// A tidying is one run of that job.
type tidying struct {
	*History
	state *state
	// through is the last segment that is archived, and whose rows have gone from here.
	through uint64
	// places has what was wrong with each when it was first needed.
	places map[string]error
}

func (t *tidying) troubleWith(place string) error {
	err, tried := t.places[place]
	if !tried {
		var last shard.Archival
		last, err = t.state.lastArchival()
		if err == nil {
			_, err = t.recognise(t.state, place, last)
		}
		t.places[place] = err
	}
	return err
}

// copyIn calls a place replicated as the operator does now, whatever was logged.
func (t *tidying) copyIn(logged shard.Archival, place string) (shard.Copy, bool) {
	c, has := logged.In(place)
	c.Replicated = t.Archive.IsReplicated(place)
	return c, has
}

// mayDrop returns an error unless enough copies of a segment are sound now.
//
// Invariant (durability): a replica drops a file only just after it has itself read every byte of copies that are Enough.
// Otherwise: a copy decays in the month since it was read back, and three sound files are dropped for it.
func (t *tidying) mayDrop(g shard.Segment, logged shard.Archival) error {
	var inReach shard.Archival
	var troubles []error
	for _, place := range t.Archive.Places() {
		if err := t.troubleWith(place); err != nil {
			troubles = append(troubles, err)
		} else if c, has := t.copyIn(logged, place); has {
			inReach.Copies = append(inReach.Copies, c)
		}
	}
	if len(troubles) > 0 && !inReach.Enough() { // so reading them would be in vain
		return errors.Join(troubles...)
	}
	sound, err := t.check(g, logged)
	if sound.Enough() {
		return nil
	}
	return errors.Join(fmt.Errorf("segment %d has too few sound copies", g.Number), err)
}

// check reads all of a segment's copies, and returns those that are sound. It uploads one to each place that is in reach and has none.
func (t *tidying) check(g shard.Segment, logged shard.Archival) (sound shard.Archival, _ error) {
	a := &t.archiver
	var wanting []string
	var troubles, found []error
	for _, place := range t.Archive.Places() {
		c, has := t.copyIn(logged, place)
		if err := t.troubleWith(place); err != nil {
			troubles = append(troubles, err)
		} else if !has {
			wanting = append(wanting, place)
		} else if err := t.readAll(c); err != nil {
			a.failures.Add(1)
			found = append(found, fmt.Errorf("its copy in %s: %w", place, err))
			wanting = append(wanting, place)
		} else {
			sound.Copies = append(sound.Copies, c)
		}
	}
	if len(wanting) == 0 {
		a.doubts.settle(g.Number)
		if len(troubles) == 0 {
			a.checkFailure.Store(nil)
		}
		return sound, errors.Join(troubles...)
	}
	if a.mended.Load() == nil {
		found = append(found, t.replaceCopies(g, logged, wanting))
	}
	a.doubts.confirm(g.Number, t.Clock.Now(), errors.Join(found...))
	return sound, errors.Join(append(troubles, found...)...)
}

// readAll tries twice, so that one failed request does not cost an upload.
func (t *tidying) readAll(c shard.Copy) error {
	if t.Archive.Fetch(t.archiver.ctx, c, io.Discard) == nil {
		return nil
	}
	return t.Archive.Fetch(t.archiver.ctx, c, io.Discard)
}

// replaceCopies uploads this replica's file, which it first fetches from another place if need be.
func (t *tidying) replaceCopies(g shard.Segment, logged shard.Archival, places []string) error {
	if t.Files.check(Name(g.Number, g.Hash), g.Seal(), false) != nil {
		if err := t.fetch(t.state, g.Seal()); err != nil {
			return fmt.Errorf("this replica has no sound file of it, and %w", err)
		}
	}
	previous, _, err := t.state.archived(g.Number - 1)
	if err != nil {
		return err
	}
	last, err := t.state.lastArchival()
	if err != nil {
		return err
	}
	fresh, _, err := t.upload(t.state, g, previous, last, places, nil, 0)
	if len(fresh) == 0 {
		return err
	}
	next := shard.Archival{Number: g.Number, Copies: fresh, Edition: logged.Edition + 1}
	for _, c := range logged.Copies {
		if _, replaced := next.In(c.Place); !replaced {
			next.Copies = append(next.Copies, c)
		}
	}
	t.Log.Warn("uploaded a segment again, since a place had no sound copy", "segment", g.Number, "places", places)
	t.archiver.mended.Store(t.newOffer(next, g.Hash, slices.Clip(fresh)))
	return err
}

// checkNext checks a segment that is in doubt, or else the scrub's next, if either is due.
//
// The scrub goes backwards, so that new segments cannot keep it from the old. It begins
// anywhere, so that the replicas share the work, and so that restarts leave no segment out.
func (t *tidying) checkNext() {
	a, began := &t.archiver, t.Clock.Now()
	number := t.dueDoubt()
	scrubbing := number == 0
	if a.mended.Load() != nil || t.through == 0 || scrubbing && int64(began) < a.scrubAt.Load() {
		return
	}
	if scrubbing {
		if a.scrubbed == 0 {
			a.scrubbed = 1 + uint64(t.Clock.Wall()/1e6)%t.through
		}
		a.scrubbed--
		if a.scrubbed == 0 {
			a.scrubbed = t.through
		}
		number = a.scrubbed
	}
	g, logged, err := t.state.archived(number)
	if err == nil && logged.Number == 0 { // a snapshot has brought older rows
		a.doubts.settle(number)
		return
	}
	if err == nil {
		_, err = t.check(g, logged)
	}
	if now := t.Clock.Now(); scrubbing {
		a.scrubAt.Store(int64(now + min(max(scrubEvery, (now-began)*scrubRest), longestScrubRest)))
	}
	if !t.state.stopped.Load() {
		t.noteOutcome(&a.checkFailure, checkFailed, err)
	}
}
