package sim

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// archiveTimeout is how long a call to a place that hangs takes to fail.
const archiveTimeout = 3 * time.Second

var errArchiveDown = errors.New("the place is down")

// A place is one of the archive's two.
type place struct {
	objects    map[string][]byte
	replicated bool // as the cluster file says
	placeFaults
}

type placeFaults struct {
	down, hangs, full, corruptsUploads bool
	delay                              time.Duration
	onlyOn                             *server // if set, no other finds anything there
}

func (w *world) place(name string) *place {
	if w.places == nil {
		w.places = map[string]*place{"east": {objects: map[string][]byte{}}, "west": {objects: map[string][]byte{}}}
	}
	return w.places[name]
}

// An archive is the world's as one process reaches it.
type archive struct{ *process }

func (p *process) archive() history.Archive {
	if !p.world.archives {
		return nil
	}
	return archive{p}
}

func (archive) Readers() int { return 32 }

func (archive) Places() []string { return []string{"east", "west"} }

func (a archive) IsReplicated(name string) bool { return a.world.place(name).replicated }

type deadlineKey struct{}

func (a archive) Within(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	return context.WithValue(ctx, deadlineKey{}, a.world.now+limit), func() {}
}

// reach takes as long as a request would.
func (a archive) reach(ctx context.Context, name string) (*place, error) {
	p, limit := a.world.place(name), archiveTimeout
	if deadline, ok := ctx.Value(deadlineKey{}).(time.Duration); ok {
		limit = max(0, deadline-a.world.now)
	}
	late := p.hangs || p.delay >= limit
	switch {
	case a.dead:
		return nil, errArchiveDown
	case late:
		a.sleep(limit)
		return nil, context.DeadlineExceeded
	case p.delay > 0:
		a.sleep(p.delay)
	}
	if p.down || a.dead {
		return nil, errArchiveDown
	}
	if p.onlyOn != nil && p.onlyOn != a.server {
		return &place{objects: map[string][]byte{}}, nil
	}
	return p, nil
}

func (a archive) Put(ctx context.Context, name string, g, _ shard.Segment, file io.ReaderAt, size int64) (shard.Copy, error) {
	content, err := io.ReadAll(io.NewSectionReader(file, 0, size))
	if err != nil {
		return shard.Copy{}, err
	}
	p, err := a.reach(ctx, name)
	if err != nil {
		return shard.Copy{}, err
	}
	if p.full {
		return shard.Copy{}, errors.New("the place is full")
	}
	c := shard.Copy{Replicated: p.replicated, Place: name, Name: fmt.Sprint(a.shard, "/", g.Number, ".", len(p.objects)), Size: size, SHA256: sha256.Sum256(content)}
	if p.corruptsUploads {
		content[len(content)/2] ^= 1
	}
	p.objects[c.Name] = content
	return c, a.Fetch(ctx, c, io.Discard)
}

func (a archive) Fetch(ctx context.Context, c shard.Copy, to io.Writer) error {
	p, err := a.reach(ctx, c.Place)
	if err != nil {
		return err
	}
	if sha256.Sum256(p.objects[c.Name]) != c.SHA256 {
		return errors.New("the object is not what was put")
	}
	_, err = to.Write(bytes.Clone(p.objects[c.Name]))
	return err
}

func (a archive) ReaderAt(ctx context.Context, c shard.Copy) io.ReaderAt {
	return readAtFunc(func(into []byte, at int64) (int, error) {
		p, err := a.reach(ctx, c.Place)
		if err != nil {
			return 0, err
		}
		a.world.counts["reads of the archive"]++
		return bytes.NewReader(p.objects[c.Name]).ReadAt(into, at)
	})
}

func (a archive) Twins(ctx context.Context, c shard.Copy) (twins []shard.Copy, _ error) {
	p, err := a.reach(ctx, c.Place)
	if err != nil {
		return nil, err
	}
	segment, _, _ := strings.Cut(c.Name, ".")
	for _, name := range slices.Sorted(maps.Keys(p.objects)) {
		if name != c.Name && strings.HasPrefix(name, segment+".") {
			twins = append(twins, shard.Copy{Place: c.Place, Name: name, Size: int64(len(p.objects[name]))})
		}
	}
	return twins, nil
}

type readAtFunc func([]byte, int64) (int, error)

func (f readAtFunc) ReadAt(into []byte, at int64) (int, error) { return f(into, at) }

// troubleArchive gives the places one fault after another, until a time.
func (w *world) troubleArchive(until time.Duration) {
	for _, name := range (archive{}).Places() {
		var faults placeFaults
		if w.now < until && w.chance(0.3) {
			faults = pick(w, placeFaults{down: true}, placeFaults{hangs: true}, placeFaults{full: true},
				placeFaults{corruptsUploads: true}, placeFaults{delay: 30 * time.Millisecond})
			w.note("the archive's place %s: %+v", name, faults)
		}
		w.place(name).placeFaults = faults
	}
	if w.now < until {
		w.after(min(w.between(0, 3*time.Second), until-w.now), func() { w.troubleArchive(until) })
	}
}

// checkArchived is called when a shard's log lets its replicas drop a segment.
func (r *historyRules) checkArchived(t *truth, number uint64) {
	if t.Unborn() { // the entry was checked when its parent applied it
		return
	}
	r.world.counts["segments archived"]++
	sound, g := map[string]bool{}, shard.SegmentOn(t.rows, number)
	for _, c := range shard.CopiesOn(t.rows, number) {
		content := r.world.place(c.Place).objects[c.Name]
		s, err := segment.Open(bytes.NewReader(content), int64(len(content)))
		if err == nil && s.Hash == g.Hash && s.Verify() == nil {
			sound[c.Place] = true
		}
	}
	if len(sound) < 2 {
		r.world.fail("history", "shard %d may drop segment %d, which is sound only in %v", t.Self, number, sound)
	}
}

// decayArchive harms one logged copy after another, until a time. Some other copy of that segment is always sound.
func (w *world) decayArchive(until time.Duration) {
	if w.now >= until {
		return
	}
	w.after(w.between(0, time.Second), func() { w.decayArchive(until) })
	t := pick(w, w.oracle.truths...)
	if t.Catalogue.Archived == 0 {
		return
	}
	number := 1 + w.rand.Uint64N(t.Catalogue.Archived)
	soundFor := func(t *truth) []shard.Copy {
		return slices.DeleteFunc(shard.CopiesOn(t.rows, number), func(c shard.Copy) bool {
			return sha256.Sum256(w.place(c.Place).objects[c.Name]) != c.SHA256
		})
	}
	sound := soundFor(t)
	if len(sound) < 2 {
		return
	}
	c := pick(w, sound...)
	if slices.ContainsFunc(w.oracle.listed, func(other *truth) bool { return slices.Equal(soundFor(other), []shard.Copy{c}) }) {
		return // it is the last that the other half of a split knows of
	}
	objects, at := w.place(c.Place).objects, w.rand.Int64N(c.Size)
	w.note("the archive's copy %s in %s decays", c.Name, c.Place)
	w.counts["archived copies that decayed"]++
	switch w.rand.IntN(3) {
	case 0:
		objects[c.Name] = nil // and not deleted, since Put counts the objects to name the next
	case 1:
		objects[c.Name] = objects[c.Name][:at]
	default:
		objects[c.Name][at] ^= 0x10
	}
}
