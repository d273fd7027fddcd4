package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
)

// partSize is about how much of a base's rows is in one object, and so in memory.
const partSize = 16 << 20

// Segments returns the file of one, which CheckSegment has passed.
type Segments func(*shard.Segment) ([]byte, error)

// A SetWriter puts the shards of one cut in a place. Each may be written by a goroutine of its own.
type SetWriter struct {
	Bases []*Base // by shard

	place    Place
	contents []Contents
}

// BeginSet needs the cluster, origin, recipients and number of shards that its bases are to have. It names the set, unless that is given too.
func (p Place) BeginSet(like Base) *SetWriter {
	if like.Set == "" {
		like.Set = strings.ToLower(rand.Text())
	}
	w := &SetWriter{place: p, contents: make([]Contents, like.Shards)}
	for id := range domain.ShardID(like.Shards) {
		like.Shard = id
		w.Bases = append(w.Bases, new(like))
	}
	return w
}

// Write takes a shard's rows, and asks for those of its segments that the place lacks.
func (w *SetWriter) Write(ctx context.Context, id domain.ShardID, rows Chunks, segments Segments) error {
	return w.place.fill(ctx, w.Bases[id], &w.contents[id], rows, segments)
}

// Finish lets a restore find the set, unless its shards do not belong together.
func (w *SetWriter) Finish(ctx context.Context) error {
	if err := CheckAgreement(w.contents); err != nil {
		w.Abandon(ctx)
		return fmt.Errorf("%w, so no backup was taken: see tollgate status", err)
	}
	for _, b := range w.Bases {
		if err := w.place.publish(ctx, b); err != nil {
			return err
		}
	}
	return nil
}

// Plan returns the way to restore the set, once that is finished.
func (w *SetWriter) Plan() Plan { return setsOf(w.Bases)[0] }

// Abandon removes the rows that were written. The segments stay, for the next attempt.
func (w *SetWriter) Abandon(ctx context.Context) {
	for _, b := range w.Bases {
		w.place.abandon(ctx, b)
	}
}

// PutBase stores one shard's, which is of no set. It takes the source, origin, recipients and number of founders from another.
// It relies on the segments which that one has, without reading them again.
func (p Place) PutBase(ctx context.Context, like Base, rows Chunks, segments Segments) error {
	b := &Base{Source: like.Source, Origin: like.Origin, Recipients: like.Recipients, Shards: like.Shards, relied: uint64(len(like.History))}
	if err := p.fill(ctx, b, new(Contents), rows, segments); err != nil {
		p.abandon(ctx, b)
		return err
	}
	return p.publish(ctx, b)
}

// abandon only saves room, so it gives up at the first error. Expire removes the rest.
func (p Place) abandon(ctx context.Context, b *Base) {
	for _, o := range b.Rows {
		if p.Remove(ctx, o.Name) != nil {
			return
		}
	}
}

// fill writes a base's rows and history, and sets what the rows say of it.
func (p Place) fill(ctx context.Context, b *Base, contents *Contents, rows Chunks, segments Segments) error {
	recipients, err := ParseRecipients(b.Recipients)
	if err != nil {
		return err
	}
	parts := &partWriter{ctx: ctx, place: p, base: b}
	if err := recipients.encrypt(parts, func(to io.Writer) error { return contents.copyRows(to, rows) }); err != nil {
		return err
	}
	if err := parts.flush(); err != nil {
		return err
	}
	sealed, err := contents.checkedSegments(b.Shard)
	if err != nil {
		return err
	}
	k := shard.CatalogueOf(contents.kept)
	b.Life = k.Lives.Current()
	b.Rehearsal = k.Rehearsal
	b.relied = max(b.relied, k.Archived)
	b.At = shard.PointOf(contents.kept)
	b.Lease = shard.StampOf(contents.kept).Lease
	b.Version = shard.VersionOf(contents.kept)
	b.Generation = lease.GenerationOf(contents.kept)
	b.Shards = contents.Sharding(b.Shards).Count
	return p.fillHistory(ctx, b, recipients, contents.Lineage(), sealed, segments)
}

// fillHistory stores a segment under the shard that began it, so a child shares those that it inherited.
func (p Place) fillHistory(ctx context.Context, b *Base, recipients Recipients, lineage shard.Lineage, sealed []shard.Segment, segments Segments) error {
	stored := shelf{Place: p}
	for _, g := range sealed {
		stem := fmt.Sprintf("history/shard-%d/%s/%s", lineage.Sealer(b.Shard, g.Number), keysName(b.Recipients), history.Name(g.Number, g.Hash))
		o, err := stored.ensure(ctx, stem, g.Number <= b.relied, func() ([]byte, error) {
			content, err := segments(&g)
			if err != nil {
				return nil, err
			}
			return recipients.seal(content)
		})
		if err != nil {
			return err
		}
		b.History = append(b.History, o)
	}
	return nil
}

// A shelf is a place's segments, as far as they have been listed.
type shelf struct {
	Place
	folder  string
	present map[string][]Object // in that folder, by stem
}

// ensure returns a segment's object, and asks for its content only if the place has no sound one.
// It reads what it finds, unless it may rely on that. Of two with one stem, one has probably replaced the other.
func (s *shelf) ensure(ctx context.Context, stem string, rely bool, content func() ([]byte, error)) (Object, error) {
	if folder := path.Dir(stem); folder != s.folder {
		s.folder, s.present = folder, map[string][]Object{}
		for o, err := range s.objects(ctx, folder, "") {
			if err != nil {
				return Object{}, err
			}
			s.present[o.stem()] = append(s.present[o.stem()], o)
		}
	}
	found := s.present[stem]
	if rely && len(found) == 1 {
		return found[0], nil
	}
	for _, o := range found {
		if _, err := s.get(ctx, o); !isGone(err) {
			return o, err
		}
	}
	stored, err := content()
	if err != nil {
		return Object{}, err
	}
	return s.putAndCheck(ctx, stem, stored)
}

// keysName is the same for the same recipients, in any order.
func keysName(recipients []string) string {
	if len(recipients) == 0 {
		return "plain"
	}
	return fmt.Sprintf("age-%.8x", sha256.Sum256([]byte(strings.Join(slices.Sorted(slices.Values(recipients)), "\n"))))
}

// seal is encrypt for what is in memory.
func (r Recipients) seal(content []byte) ([]byte, error) {
	var sealed bytes.Buffer
	err := r.encrypt(&sealed, func(to io.Writer) error {
		_, err := to.Write(content)
		return err
	})
	return sealed.Bytes(), err
}

// putAndCheck reads the object back, since older backups will be removed on the strength of it.
func (p Place) putAndCheck(ctx context.Context, stem string, content []byte) (Object, error) {
	o, err := p.put(ctx, stem, content)
	if err != nil {
		return o, err
	}
	_, err = p.get(ctx, o)
	if errors.Is(err, archive.ErrCorrupt) {
		err = errors.Join(err, p.Remove(ctx, o.Name))
	}
	return o, err
}

func (p Place) publish(ctx context.Context, b *Base) (err error) {
	text, _ := json.Marshal(b) // which takes every field
	b.Object, err = p.putAndCheck(ctx, b.baseAt(b.At.Clock), text)
	return err
}

// A partWriter divides a base's rows into objects.
type partWriter struct {
	ctx     context.Context
	place   Place
	base    *Base
	pending []byte
}

func (w *partWriter) Write(b []byte) (int, error) {
	w.pending = append(w.pending, b...)
	if len(w.pending) < partSize {
		return len(b), nil
	}
	return len(b), w.flush()
}

func (w *partWriter) flush() error {
	o, err := w.place.putAndCheck(w.ctx, w.base.rowsAt(time.Now()), w.pending)
	if err == nil {
		w.base.Rows = append(w.base.Rows, o)
		w.pending = nil
	}
	return err
}
