package salvage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// chunkSize is roughly how much of a shard's rows is written at a time.
const chunkSize = 1 << 20

// describe fills in what the cut's rows cannot tell the manifest.
func (s *salvage) describe(report *Report, ends cut, shards int) error {
	found := &backup.Salvage{LaterActs: report.LaterActs, Revoked: s.revoked}
	for _, end := range ends {
		found.Revoked = append(found.Revoked, end.Revoked...)
		if end.part != nil { // a lease from after the cut must be waited out too
			s.manifest.MaxLease = max(s.manifest.MaxLease, end.MaxLease())
		}
	}
	for _, dir := range s.Disks {
		list, err := backup.ReadRevoked(filepath.Join(dir, backup.RevokedFile)) // if it is damaged, what comes before counts
		if isUnread(err) {
			return explainUnread(dir, err)
		}
		if list.Cluster == s.Cluster {
			found.Revoked = append(found.Revoked, list.Terminals...)
		}
	}
	slices.Sort(found.Revoked)
	found.Revoked = slices.Compact(found.Revoked)
	m := &s.manifest
	m.Layout = backup.Layout
	m.Cluster = s.Cluster
	m.Origin = cmp.Or(m.Origin, s.Cluster) // a disk knows only its own cluster
	m.Taken = time.Now().UTC().Truncate(time.Second)
	m.Shards = make([]backup.File, shards)
	m.Salvage = found
	return nil
}

// write finishes the manifest, and puts the cut where it is wanted.
func (s *salvage) write(c cut, report *Report) error {
	if s.Cut == InFolder {
		return s.writeFolder(c)
	}
	s.manifest.Describe(c.contents())
	s.manifest.SetID()
	if s.Cut == InPlace {
		report.unstored = s.store(c)
	}
	if report.unstored != nil {
		s.note("Each server will apply its logs again, since the result could not be stored: %v.", report.unstored)
	}
	return s.ctx.Err()
}

var errKeysUnknown = errors.New("the logs are encrypted, and no backup shows yet to which keys")

func (s *salvage) recipientsOf(r *remains) []string {
	if recipients, known := s.recipients[r.id]; known {
		return recipients
	}
	return r.own.Recipients
}

// store adds to the place the bases that each shard would have taken at the cut.
func (s *salvage) store(c cut) error {
	if slices.ContainsFunc(s.shards[:len(c)], func(r *remains) bool { return r.encrypts && len(s.recipientsOf(r)) == 0 }) {
		return errKeysUnknown
	}
	place, err := backup.OpenPlace(s.From)
	if err != nil {
		return err
	}
	return eachShard(s.shards[:len(c)], func(r *remains) error {
		at := &c[r.id]
		isThere := func(c *course) bool {
			return c.start == at.logged && c.base != nil && (!c.base.Sealed() || slices.Equal(c.base.Recipients, s.recipientsOf(r)))
		}
		if slices.ContainsFunc(r.courses, isThere) {
			return nil
		}
		like := *r.own
		like.Shards = at.founded
		like.Recipients = s.recipientsOf(r)
		rows, stop := pullChunks(at.loggedPart)
		defer stop()
		return place.PutBase(s.ctx, like, rows, func(g *shard.Segment) ([]byte, error) { return firstSound(g, at.loggedPart.Segment, s.segmentsOf(r)) })
	})
}

func (s *salvage) writeFolder(c cut) error {
	reliedOn := s.Last.Archive
	if s.CopyHistory {
		reliedOn.Places = nil
	}
	archived, err := backup.ListArchive(s.ctx, reliedOn)
	if err != nil {
		s.note("All of history is copied, since the archive cannot be listed: %v.", err)
	}
	w, err := backup.Begin(s.To, &s.manifest)
	if err != nil {
		return err
	}
	if err := eachShard(s.shards[:len(c)], func(r *remains) error { return s.writeShard(w, r, &c[r.id], archived) }); err != nil {
		w.Abandon()
		return err
	}
	return w.Finish()
}

func (s *salvage) writeShard(w *backup.Writer, r *remains, at *state, archived backup.Listing) error {
	rows, stop := pullChunks(at.part)
	defer stop()
	sealed, err := w.WriteRows(r.id, rows)
	if err != nil {
		return err
	}
	stays := at.ArchivedIn(archived)
	for _, g := range sealed {
		if g.Number <= stays {
			w.LeaveInArchive(r.id, &g)
			continue
		}
		content, err := firstSound(&g, at.part.Segment, s.segmentsOf(r))
		if err == nil {
			err = errors.Join(w.WriteSegment(r.id, &g, content), s.ctx.Err())
		}
		if err != nil {
			return fmt.Errorf("shard %d: %w", r.id, err)
		}
	}
	return nil
}

func pullChunks(part backup.Part) (_ backup.Chunks, stop func()) {
	next, stop := iter.Pull2(chunks(part))
	return func() ([]byte, bool, error) {
		chunk, err, more := next()
		return chunk, !more, err
	}, stop
}

// chunks yields a part's rows as a server would send them.
func chunks(part backup.Part) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		c, wanted := codec.Writer(nil), true
		err := part.Rows(func(key, value []byte) {
			c.Bytes(&key)
			c.Bytes(&value)
			if len(c.Buffer()) >= chunkSize {
				wanted = wanted && yield(c.Buffer(), nil)
				c.Reset(c.Buffer()[:0])
			}
		})
		if wanted {
			yield(c.Buffer(), err)
		}
	}
}

type segmentSource = func(*shard.Segment) ([]byte, error)

// segmentsOf looks on each of a shard's disks, in its backups, and in the archive.
func (s *salvage) segmentsOf(r *remains) segmentSource {
	var sources []segmentSource
	for _, d := range slices.Concat(r.disks, s.disks) { // its parent's may have what it inherited
		sources = append(sources, func(g *shard.Segment) ([]byte, error) {
			return os.ReadFile(filepath.Join(d.dir, history.Folder, history.Name(g.Number, g.Hash)))
		})
	}
	for _, c := range r.courses {
		if c.source == s.From {
			sources = append(sources, c.part.Segment)
		}
	}
	for _, d := range r.disks {
		for _, p := range s.Last.Archive.Places {
			sources = append(sources, func(g *shard.Segment) ([]byte, error) {
				logged := shard.ArchivalOn(d.rows, g.Number)
				c, _ := logged.In(p.Name) // with no name, the read fails
				place, err := archive.Open(p.From(s.Last.Bundle))
				if err != nil {
					return nil, err
				}
				var content bytes.Buffer
				err = place.Fetch(s.ctx, archive.Object{Name: c.Name, Size: c.Size, SHA256: c.SHA256}, &content)
				return content.Bytes(), err
			})
		}
	}
	return func(g *shard.Segment) ([]byte, error) {
		content, err := firstSound(g, sources...)
		if err != nil {
			return nil, fmt.Errorf("nothing has a sound copy of segment %d, so name a backup, or the cluster's folder for its archive: %w", g.Number, err)
		}
		return content, nil
	}
}

// firstSound returns the last source's error if none will do.
func firstSound(g *shard.Segment, sources ...segmentSource) (content []byte, err error) {
	for _, source := range sources {
		content, err = source(g)
		if err == nil {
			err = backup.CheckSegment(g, content)
		}
		if err == nil {
			break
		}
	}
	return content, err
}
