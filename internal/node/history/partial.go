package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/node/copier"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// What Files does for copies. A copy has a name of its own until it has been verified.

func partialName(g shard.Seal) string { return Name(g.Number, g.Hash) + partialEnding }

// removePartials must not run during a copy. What it fails to remove only takes room.
func (f *Files) removePartials() {
	names, _ := f.FS.List(f.Dir)
	for _, name := range names {
		if _, ours := parseName(name, partialEnding); ours {
			_ = f.FS.Remove(f.FS.PathJoin(f.Dir, name))
		}
	}
}

// placeAt returns an offset in a file as the copier names it.
func placeAt(offset int64) []byte { return binary.AppendVarint(nil, offset) }

// source reads a segment's file for another replica.
func (f *Files) source(item peer.Item) copier.Source {
	return func(at []byte, size int) (copier.Burst, error) {
		offset, _ := binary.Varint(at)
		part, last, err := f.readBytes(shard.Seal{Number: item.Segment, Hash: item.Hash}, offset, size)
		return copier.Burst{Bytes: part, Next: placeAt(offset + int64(len(part))), Last: last}, err
	}
}

// readBytes returns part of a segment's file, and whether that is its end.
func (f *Files) readBytes(g shard.Seal, offset int64, limit int) (part []byte, last bool, err error) {
	file, err := f.FS.Open(f.FS.PathJoin(f.Dir, Name(g.Number, g.Hash)))
	if err != nil {
		return nil, false, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, false, err
	}
	left := max(0, info.Size()-offset)
	part = make([]byte, min(left, int64(limit)))
	_, err = io.ReadFull(io.NewSectionReader(file, offset, left), part)
	if err != nil {
		return nil, false, err
	}
	return part, left <= int64(limit), nil
}

// partialSize returns how much of a copy is durable. It writes that again, since its last sync may have failed.
func (f *Files) partialSize(g shard.Seal) int64 {
	size, err := store.RewriteFile(f.FS, f.FS.PathJoin(f.Dir, partialName(g)))
	if err != nil {
		return 0
	}
	return size
}

func (f *Files) extendPartial(g shard.Seal, part []byte, offset int64) error {
	if err := f.makeFolder(); err != nil {
		return err
	}
	file, err := f.FS.OpenReadWrite(f.FS.PathJoin(f.Dir, partialName(g)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(part, offset)
	return errors.Join(err, file.Sync(), file.Close())
}

// createVerified makes a segment's file out of all that write gives it, if that is the segment.
func (f *Files) createVerified(g shard.Seal, write func(io.Writer) error) error {
	if err := f.makeFolder(); err != nil {
		return err
	}
	// What replicas have sent so far stays, in case this fails.
	name := Name(g.Number, g.Hash) + fetchedEnding
	file, err := f.FS.Create(f.FS.PathJoin(f.Dir, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { _ = f.FS.Remove(f.FS.PathJoin(f.Dir, name)) }() // it is gone already if all went well
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 512 << 10})
	if err := errors.Join(write(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	return f.adopt(name, g)
}

func (f *Files) adoptPartial(g shard.Seal) error { return f.adopt(partialName(g), g) }

// adopt verifies a synced file, and puts it in the place of the segment's. It removes one that is damaged.
func (f *Files) adopt(name string, g shard.Seal) error {
	path := f.FS.PathJoin(f.Dir, name)
	err := f.check(name, g, true)
	if errors.Is(err, segment.ErrDamaged) {
		return errors.Join(err, f.FS.Remove(path))
	}
	if err != nil {
		return err
	}
	if err := f.FS.Rename(path, f.FS.PathJoin(f.Dir, Name(g.Number, g.Hash))); err != nil {
		return err
	}
	f.forget(g.Hash)
	return f.syncFolder()
}

// makeFolder also makes again one that has been removed.
func (f *Files) makeFolder() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, err := f.FS.Stat(f.Dir); err == nil {
		return nil
	}
	defer f.made.Add(1)
	return f.FS.MkdirAll(f.Dir, 0o700)
}

// syncFolder syncs the names in the folder, and its own if that may be new.
func (f *Files) syncFolder() error {
	if err := f.syncDir(f.Dir); err != nil {
		return err
	}
	folders := f.made.Load() + 1 // an earlier process may have made one
	if f.rooted.Load() == folders {
		return nil
	}
	err := f.syncDir(f.FS.PathDir(f.Dir))
	if err == nil {
		f.rooted.Store(folders)
	}
	return err
}

// check returns an error unless a file has a segment's trailer and, if it is to be thorough, all its rows.
func (f *Files) check(name string, g shard.Seal, thorough bool) error {
	file, err := f.FS.Open(f.FS.PathJoin(f.Dir, name))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	s, err := segment.Open(stoppable{file, &f.stopped}, info.Size())
	switch {
	case err != nil:
		return err
	case s.Hash != g.Hash:
		return fmt.Errorf("%w: it holds another segment", segment.ErrDamaged)
	case thorough:
		return s.Verify()
	}
	return nil
}

// A stoppable file keeps a long check from holding up the server's stop.
type stoppable struct {
	io.ReaderAt
	stopped *atomic.Bool
}

func (s stoppable) ReadAt(into []byte, offset int64) (int, error) {
	if s.stopped.Load() {
		return 0, errStopped
	}
	return s.ReaderAt.ReadAt(into, offset)
}

// forget makes later reads open a segment's file afresh.
func (f *Files) forget(hash segment.Hash) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if o := f.open[hash]; o != nil {
		delete(f.open, hash)
		o.forgotten = true
		o.closeIfForgotten()
	}
}

func (o *openFile) closeIfForgotten() {
	if o.forgotten && o.readers == 0 {
		_ = o.file.Close() // it was only read
	}
}
