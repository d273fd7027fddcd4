package history

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

const (
	// Folder is where a data folder has its segments.
	Folder = "history"
	// MaxOpen bounds the files that stay open between reads.
	MaxOpen = 128
)

// Files is a folder of segments. A file is named by its number and hash, and is there only when it
// is whole and synced. It counts only if the shard's chain names it. Any goroutine may use a Files.
type Files struct {
	FS  vfs.FS
	Dir string
	// Misread, if set, is told of each segment that could not be read.
	Misread func(shard.Seal)

	stopped atomic.Bool // ends checks early
	// made counts the times that the folder has been made, and rooted the folders whose own names are synced.
	made, rooted atomic.Int64

	mu     sync.Mutex
	open   map[segment.Hash]*openFile
	closed bool
	uses   uint64
	drafts int // a draft that a crash leaves is overwritten in the next life
}

type openFile struct {
	*segment.Segment
	file    vfs.File
	readers int
	usedAt  uint64
	// forgotten is set once another file has taken its place, or the folder is closed. Its last reader closes it.
	forgotten bool
}

func (f *Files) path(g shard.Seal) string { return f.FS.PathJoin(f.Dir, Name(g.Number, g.Hash)) }

// Create makes a segment's file out of what write gives it, which must have the hash that it returns.
func (f *Files) Create(number uint64, write func(io.Writer) (segment.Hash, error)) (hash segment.Hash, err error) {
	if err := f.makeFolder(); err != nil {
		return hash, err
	}
	f.mu.Lock()
	f.drafts++
	draft := f.FS.PathJoin(f.Dir, fmt.Sprintf("draft-%d", f.drafts))
	f.mu.Unlock()
	file, err := f.FS.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return hash, err
	}
	defer func() { _ = f.FS.Remove(draft) }() // it is gone already if all went well
	// Syncing as it goes keeps the log's syncs from waiting behind one big one.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 512 << 10})
	defer func() { err = errors.Join(err, file.Close()) }()
	w := bufio.NewWriterSize(file, 256<<10)
	hash, err = write(w)
	if err != nil {
		return hash, err
	}
	if err := errors.Join(w.Flush(), file.Sync()); err != nil {
		return hash, err
	}
	if err := f.FS.Rename(draft, f.FS.PathJoin(f.Dir, Name(number, hash))); err != nil {
		return hash, err
	}
	return hash, f.syncFolder()
}

func (f *Files) syncDir(path string) error {
	dir, err := f.FS.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Read lends a sealed segment to read.
func (f *Files) Read(g *shard.Segment, read func(*segment.Segment) error) error {
	o, err := f.borrow(g)
	if err == nil {
		defer f.giveBack(o)
		err = read(o.Segment)
	}
	if err != nil && f.Misread != nil {
		f.Misread(shard.Seal{Number: g.Number, Hash: g.Hash})
	}
	if err != nil {
		return readError{g.Number, err}
	}
	return nil
}

// A readError is put into words only if they are wanted. Every read of a dropped segment makes two, and Pebble's errors are slow to print.
type readError struct {
	segment uint64
	cause   error
}

func (e readError) Error() string { return fmt.Sprintf("segment %d: %v", e.segment, e.cause) }
func (e readError) Unwrap() error { return e.cause }

func (f *Files) borrow(g *shard.Segment) (*openFile, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	o := f.open[g.Hash]
	if o == nil {
		var err error
		o, err = f.openFile(g)
		if err != nil {
			return nil, err
		}
		if f.closed {
			o.forgotten = true
		} else {
			f.makeRoom()
			f.open[g.Hash] = o
		}
	}
	f.uses++
	o.usedAt = f.uses
	o.readers++
	return o, nil
}

func (f *Files) giveBack(o *openFile) {
	f.mu.Lock()
	defer f.mu.Unlock()
	o.readers--
	o.closeIfForgotten()
}

func (f *Files) openFile(g *shard.Segment) (*openFile, error) {
	file, err := f.FS.Open(f.path(g.Seal()))
	if err != nil {
		return nil, err
	}
	o := &openFile{file: file}
	info, err := file.Stat()
	if err == nil {
		o.Segment, err = openAs(file, info.Size(), g.Hash)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return o, nil
}

// makeRoom closes the file that has been idle for longest, if too many are open.
func (f *Files) makeRoom() {
	if f.open == nil {
		f.open = map[segment.Hash]*openFile{}
	}
	if len(f.open) < MaxOpen {
		return
	}
	var idlest *openFile
	for _, o := range f.open {
		if o.readers == 0 && (idlest == nil || o.usedAt < idlest.usedAt) {
			idlest = o
		}
	}
	if idlest != nil {
		_ = idlest.file.Close() // it was only read
		delete(f.open, idlest.Hash)
	}
}

// Close closes the files, each once it is not in use. An audit may still be reading, and its later reads keep none open.
func (f *Files) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, o := range f.open {
		o.forgotten = true
		o.closeIfForgotten()
	}
	f.open = nil
	f.closed = true
}

// The rest is past.Segments.

func (f Lender) Payment(g *shard.Segment, key []byte) (row []byte, err error) {
	err = f.Read(g, func(s *segment.Segment) (err error) {
		row, _, err = s.Payment(key)
		return err
	})
	return row, err
}

func (f Lender) Posting(g *shard.Segment, number uint64) (posting domain.Posting, err error) {
	err = f.Read(g, func(s *segment.Segment) (err error) {
		posting, err = s.Posting(number)
		return err
	})
	return posting, err
}

func (f Lender) Postings(g *shard.Segment, owner domain.MemberID, after uint64, visit func(domain.Posting) bool) error {
	return f.Read(g, func(s *segment.Segment) error {
		if owner == 0 {
			return visitAll(s.PostingsAfter(after), visit)
		}
		return visitAll(s.MemberPostingsAfter(owner, after), visit)
	})
}

func (f Lender) Referenced(g *shard.Segment, owner domain.MemberID, reference string, after uint64, visit func(domain.Posting) bool) error {
	return f.Read(g, func(s *segment.Segment) error { return visitAll(s.ReferencedAfter(owner, reference, after), visit) })
}

func visitAll(postings iter.Seq2[domain.Posting, error], visit func(domain.Posting) bool) error {
	for posting, err := range postings {
		if err != nil || !visit(posting) {
			return err
		}
	}
	return nil
}

func (f Lender) LastBefore(g *shard.Segment, account domain.AccountID, t domain.WallTime) (number uint64, err error) {
	err = f.Read(g, func(s *segment.Segment) error {
		posting, _, err := s.NewestAtOrBefore(account, t-1)
		number = posting.Number
		return err
	})
	return number, err
}
