package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/exactname"
)

// FallbacksDir, in a data folder, has a folder for each Fallback. They need a real disk.
const FallbacksDir = "fallbacks"

// What the folder of a fallback holds, beside its stateDir.
const (
	fallbackName = "%020d"
	linksDir     = "files"     // of rows, and of the log
	noteFile     = "note.json" // is written last, so a folder without it is of no use
	stretchFile  = "entries"
)

// A Fallback is a replica's rows as they once were, and the entries that followed, kept as hard links. Only a salvage reads one.
type Fallback struct {
	// Made is the id clock when the rows were linked. They have the log through After, or further.
	Made  domain.IDTime `json:"made"`
	After uint64        `json:"after"`
	// Abreast says when each of the cluster's replicas was last seen to keep up with its shard.
	Abreast map[domain.ReplicaID]domain.IDTime `json:"abreast"`
	// Awaited says since when each of the others has been looked for.
	Awaited map[domain.ReplicaID]domain.IDTime `json:"awaited"`
	// Gap, unless it is 0, ends a time of which the replica may yet have to copy the fallbacks.
	Gap  domain.IDTime `json:"gap,omitempty"`
	Held Hold          `json:"held,omitzero"`
}

// A Hold keeps a fallback for some replicas that may have fallen behind before a time, until they are seen to keep up.
type Hold struct {
	Before domain.IDTime      `json:"before"`
	For    []domain.ReplicaID `json:"for"`
}

func (f Fallback) path(dir string, names ...string) string {
	return filepath.Join(dir, FallbacksDir, fmt.Sprintf(fallbackName, f.Made), filepath.Join(names...))
}

// Fallbacks returns those of a data folder, oldest first, and apart from them any that were cut short or damaged.
func Fallbacks(dir string) (whole, broken []Fallback) {
	entries, _ := os.ReadDir(filepath.Join(dir, FallbacksDir)) // what cannot be listed cannot be used
	for _, entry := range entries {
		var named, noted Fallback
		if !exactname.Scan(entry.Name(), fallbackName, &named.Made) {
			continue
		}
		text, err := os.ReadFile(named.path(dir, noteFile))
		if err == nil && json.Unmarshal(text, &noted) == nil && noted.Made == named.Made {
			whole = append(whole, noted)
		} else {
			broken = append(broken, named)
		}
	}
	return whole, broken
}

// Remove takes the note away first, so that half a fallback is never used.
func (f Fallback) Remove(dir string) error {
	return errors.Join(os.RemoveAll(f.path(dir, noteFile)), os.RemoveAll(f.path(dir)))
}

// MakeFallback links the rows that have been flushed. The view only keeps their store from closing meanwhile.
func (v *View) MakeFallback(f Fallback) (err error) {
	defer Recover(&err)
	v.reading(func(s *Store) {
		// Not MkdirAll, which would bring back a data folder that has been removed.
		for _, folder := range []string{s.path(FallbacksDir), f.path(s.Dir), f.path(s.Dir, linksDir)} {
			if err := os.Mkdir(folder, 0o700); !errors.Is(err, fs.ErrExist) {
				s.check("make a fallback", err)
			}
		}
		// Any flush may come in between, which needs a new file of rows or lets an old one go.
		s.linkRowFiles(f)
		s.check("make a fallback", v.state.db.Checkpoint(f.path(s.Dir, stateDir)))
		s.linkRowFiles(f)
		note, err := json.Marshal(f)
		s.check("make a fallback", err)
		s.addToFallback(f, noteFile, note)
	})
	return nil
}

func isRowFile(name string) bool {
	var f rowFile
	return exactname.Scan(name, rowFileName, &f.table, &f.number)
}

func (s *Store) linkRowFiles(f Fallback) {
	names, err := s.FS.List(s.path(stateDir))
	s.check("list the files of rows", err)
	for _, name := range names {
		if isRowFile(name) {
			s.link(f, stateDir, name)
		}
	}
}

// link passes over a file that has just been removed. If that one is needed, the fallback fails when it is read.
func (s *Store) link(f Fallback, folder, name string) {
	err := os.Link(filepath.Join(s.Dir, folder, name), f.path(s.Dir, linksDir, name))
	if !errors.Is(err, fs.ErrExist) && !errors.Is(err, fs.ErrNotExist) {
		s.check("link "+name, err)
	}
}

// addToFallback makes the links durable, and then a file that counts on them.
func (s *Store) addToFallback(f Fallback, name string, content []byte) {
	s.syncDir(f.path(s.Dir, linksDir))
	file, err := s.FS.Create(f.path(s.Dir, name), vfs.WriteCategoryUnspecified)
	s.check("add to a fallback", err)
	_, err = file.Write(content)
	s.check("add to a fallback", errors.Join(err, file.Sync(), file.Close()))
	s.syncDir(f.path(s.Dir))
}

// A Stretch says where the log's files have some consecutive entries. It stays true after the log has forgotten them.
type Stretch struct {
	// Abreast is when its replica was last up to date, before the stretch ended.
	Abreast domain.IDTime
	after   uint64
	places  []place
}

func (t *Stretch) Fields(c *codec.Coder) {
	codec.Uint(c, &t.Abreast)
	codec.Uint(c, &t.after)
	codec.Each(c, &t.places, func(c *codec.Coder, p *place) {
		if c.Reading() {
			p.segment = new(segment)
		}
		codec.Uint(c, &p.term)
		codec.Uint(c, &p.segment.number)
		codec.Uint(c, &p.segment.marker)
		codec.Int(c, &p.offset)
		codec.Uint(c, &p.length)
		codec.Uint(c, &p.checksum)
	})
}

// from leaves out the entries through an index.
func (t Stretch) from(after uint64) Stretch {
	skipped := min(after-min(after, t.after), uint64(len(t.places)))
	return Stretch{t.Abreast, t.after + skipped, t.places[skipped:]}
}

// End returns the index of its last entry.
func (t Stretch) End() uint64 { return t.after + uint64(len(t.places)) }

// Join adds the stretch that follows, unless entries are missing between them.
func (t Stretch) Join(next Stretch) Stretch {
	switch {
	case len(t.places) == 0:
		return next
	case next.after != t.End():
		return t
	}
	return Stretch{next.Abreast, t.after, slices.Concat(t.places, next.places)}
}

// Stretch returns those of the entries after one index and through another that are on the disk. Any goroutine may use it.
func (l *Log) Stretch(after, through uint64) Stretch {
	count := max(min(through, l.syncedThrough, l.end.Index), l.start.Index) - l.start.Index
	t := Stretch{after: l.start.Index, places: l.places[:count]}.from(after)
	t.places = slices.Clone(t.places)
	return t
}

// EndFallback gives one the entries that have followed its rows, unless it has them. Any goroutine may call it.
func (s *Store) EndFallback(f Fallback, t Stretch) (err error) {
	defer Recover(&err)
	if _, err := f.stretch(s.Dir); err == nil {
		return nil
	}
	t = t.from(f.After)
	if err := s.LinkStretch(f, t); err != nil {
		return err
	}
	s.addToFallback(f, stretchFile, codec.Append(nil, &t))
	return nil
}

// LinkStretch gives a fallback the files of some entries, so that the log may drop them before it is ended. Any goroutine may call it.
func (s *Store) LinkStretch(f Fallback, t Stretch) (err error) {
	defer Recover(&err)
	for i, p := range t.places {
		if i == 0 || p.segment != t.places[i-1].segment {
			s.linkSegment(f, p.segment)
		}
	}
	return nil
}

// linkSegment syncs it too. Its last records may be durable only in a Ring, which a fallback lacks.
func (s *Store) linkSegment(f Fallback, linked *segment) {
	name := fmt.Sprintf(segmentName, linked.number, linked.marker)
	s.link(f, logDir, name)
	file, err := s.FS.Open(f.path(s.Dir, linksDir, name))
	if !errors.Is(err, fs.ErrNotExist) {
		s.check("open "+name, err)
		s.check("sync "+name, errors.Join(file.SyncData(), file.Close()))
	}
}

func (f Fallback) stretch(dir string) (t Stretch, _ error) {
	encoded, err := os.ReadFile(f.path(dir, stretchFile))
	if err == nil {
		err = codec.Decode(encoded, &t)
	}
	return t, err
}

// Copy makes an empty folder into a store that has the rows and the entries of one of a stopped replica's fallbacks.
// It returns the Abreast of those entries, or 0 if it has none that follow the rows.
func (f Fallback) Copy(from string, to Options) (abreast domain.IDTime, err error) {
	if err := os.CopyFS(filepath.Join(to.Dir, stateDir), os.DirFS(f.path(from, stateDir))); err != nil {
		return 0, err
	}
	names, err := vfs.Default.List(f.path(from, linksDir))
	for _, name := range names {
		if isRowFile(name) {
			err = errors.Join(err, vfs.Copy(vfs.Default, f.path(from, linksDir, name), filepath.Join(to.Dir, stateDir, name)))
		}
	}
	if err := errors.Join(err, vfs.Copy(vfs.Default, filepath.Join(from, labelFile), filepath.Join(to.Dir, labelFile))); err != nil {
		return 0, err
	}
	s, err := Open(to, func(*Store) {})
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	defer Recover(&err)
	if t, err := f.stretch(from); err == nil && t.after <= s.Log.End().Index {
		s.appendStretch(f.path(from, linksDir), t.from(s.Log.End().Index))
		abreast = t.Abreast
	}
	s.Log.Sync()
	return abreast, nil
}

func (s *Store) appendStretch(dir string, t Stretch) {
	var content []byte
	for i, p := range t.places {
		if i == 0 || *p.segment != *t.places[i-1].segment {
			s.Log.Sync()
			var err error
			content, err = os.ReadFile(filepath.Join(dir, fmt.Sprintf(segmentName, p.segment.number, p.segment.marker)))
			s.check("read a fallback", err)
		}
		end := p.offset + int64(p.length)
		if p.offset < 0 || end < p.offset || end > int64(len(content)) || crc32.Checksum(content[p.offset:end], castagnoli) != p.checksum {
			s.check("read a fallback", fmt.Errorf("%w: an entry has a bad checksum", errDamaged))
		}
		s.Log.Stage([]*raftpb.Entry{{Term: new(p.term), Index: new(s.Log.End().Index + 1), Data: content[p.offset:end]}})
	}
}
