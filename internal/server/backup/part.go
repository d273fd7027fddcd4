package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"

	"filippo.io/age"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/localpath"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A Part is one shard at one point of its history, wherever that is kept.
type Part interface {
	// Rows visits the live rows, in order. The slices are only lent.
	Rows(visit func(key, value []byte)) error
	// Segment returns the file of a segment that they call sealed.
	Segment(*shard.Segment) ([]byte, error)
}

// ContentsOf reads all of a part's rows.
func ContentsOf(p Part) (c Contents, err error) {
	err = p.Rows(c.Note)
	return c, err
}

// IsPlace tells the address of a Place from the folder of one backup. One that cannot be looked into counts as a place, whose use then says why.
func IsPlace(address string) bool {
	_, err := os.Stat(filepath.Join(address, "bases"))
	absent := errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
	return !absent || localpath.Check(address) != nil
}

// Part returns one shard of the backup, which is in a folder. Only VerifyShard checks its files.
func (m *Manifest) Part(dir string, id domain.ShardID, keys []age.Identity) Part {
	return folderPart{m, dir, id, keys}
}

type folderPart struct {
	*Manifest
	dir   string
	shard domain.ShardID
	keys  []age.Identity
}

func (p folderPart) Rows(visit func(key, value []byte)) error {
	return p.read(p.rowsPath(p.dir, p.shard), func(in io.Reader) error { return scan(in, visit) })
}

func (p folderPart) Segment(g *shard.Segment) (content []byte, err error) {
	err = p.read(p.segmentPath(p.dir, p.shard, history.Name(g.Number, g.Hash)), func(in io.Reader) (err error) {
		content, err = io.ReadAll(in)
		return err
	})
	return content, err
}

// read lends one of the backup's files, decrypted if need be.
func (p folderPart) read(path string, read func(io.Reader) error) error {
	if len(p.Recipients) > 0 && len(p.keys) == 0 {
		return fmt.Errorf("the backup in %s is encrypted: name a file with its secret key in --key", p.dir)
	}
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	var in io.Reader = f
	if len(p.Recipients) > 0 {
		in, err = age.Decrypt(f, p.keys...)
		if err != nil {
			return fmt.Errorf("decrypt %s: %w", path, err)
		}
	}
	if err := read(in); err != nil {
		return fmt.Errorf("restore %s: %w", path, err)
	}
	return nil
}

// Part returns a base, which can be read for as long as ctx lasts.
func (p Place) Part(ctx context.Context, b *Base, keys []age.Identity) Part {
	return basePart{ctx, p, b, keys}
}

type basePart struct {
	ctx   context.Context
	place Place
	base  *Base
	keys  []age.Identity
}

func (p basePart) read(objects ...Object) (io.Reader, error) {
	return p.place.Read(p.ctx, objects, p.base.Sealed(), p.keys)
}

func (p basePart) Rows(visit func(key, value []byte)) error {
	in, err := p.read(p.base.Rows...)
	if err == nil {
		err = scan(in, visit)
	}
	return p.base.blame(err)
}

// blame is given the error of reading one of a base's objects.
func (b *Base) blame(err error) error {
	if isGone(err) {
		return DamagedBase{err, b}
	}
	return err
}

// isGone reports whether an object will never be read.
func isGone(err error) bool {
	return errors.Is(err, archive.ErrCorrupt) || errors.Is(err, archive.ErrMissing)
}

// A DamagedBase is the error of one whose rows or segments will never be read. An earlier one and its logs may lead to the same point.
type DamagedBase struct {
	error
	Base *Base
}

func (p basePart) Segment(g *shard.Segment) ([]byte, error) {
	if g.Number > uint64(len(p.base.History)) {
		return nil, fmt.Errorf("segment %d was sealed after the backup", g.Number)
	}
	var content []byte
	err := p.place.useSegment(p.ctx, p.base.History[g.Number-1], func(o Object) error {
		in, err := p.read(o)
		if err == nil {
			content, err = io.ReadAll(in)
		}
		return err
	})
	return content, p.base.blame(err)
}

// useSegment reads the object that a base names or, if that is gone, another with its stem, as a later backup may have put there.
// The stem has the segment's hash, and the keys.
func (p Place) useSegment(ctx context.Context, named Object, read func(Object) error) error {
	damage := read(named)
	if !isGone(damage) {
		return damage
	}
	stem := named.stem()
	for twin, err := range p.objects(ctx, path.Dir(stem), stem) {
		switch {
		case err != nil:
			return err
		case !strings.HasPrefix(twin.Name, stem):
			return damage
		case twin.stem() == stem && twin.Name != named.Name:
			if err := read(twin); !isGone(err) {
				return err
			}
		}
	}
	return damage
}

// RunTo returns a base with the logs that follow it, up to the first that reaches an id clock.
func (p Place) RunTo(ctx context.Context, b *Base, limit domain.IDTime) (Run, error) {
	return p.runOf(ctx, b, limit)
}

// RunOf returns a base with every log that follows it.
func (p Place) RunOf(ctx context.Context, b *Base) (Run, error) {
	return p.runOf(ctx, b, endOfTime)
}
