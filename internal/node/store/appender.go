package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/exactname"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// extentSizes say how rows are laid out in files. A reader needs none of them.
type extentSizes struct {
	least int   // of an extent. Fewer bytes cost Pebble no more than their row in the index would.
	block int   // is what a look-up reads
	file  int64 // after which another is begun
}

var (
	usualSizes     = extentSizes{least: 1 << 10, block: 8 << 10, file: 64 << 20}
	simulatedSizes = extentSizes{least: 256, block: 512, file: 64 << 10} // so that a few rows meet every case
)

// writeBytes is about the most that an appender holds in memory.
const writeBytes = 256 << 10

// A rowFile is what Pebble knows of a file of extents. A file with no such row is of no use.
type rowFile struct {
	size int64
	// highest is the last bucket that it has an extent of.
	highest [bucketBytes]byte

	// These are in its key. No two files have one number, and a later one has a higher.
	table  rows.Table
	number uint64
}

func (f *rowFile) Fields(c *codec.Coder) {
	codec.Int(c, &f.size)
	c.Fixed(f.highest[:])
}

func (f *rowFile) key() []byte { return f.table.AppendKey([]byte(fileRows), f.number) }

func (s *Store) rowFiles(from pebble.Reader) (files []rowFile) {
	s.scan(from, []byte(fileRows), prefixEnd([]byte(fileRows)), func(key, value []byte) bool {
		f := rowFile{table: rows.Table(key[len(fileRows)]), number: binary.BigEndian.Uint64(key[len(fileRows)+1:])}
		s.check("read the list of files of rows", codec.Decode(value, &f))
		files = append(files, f)
		return true
	})
	return files
}

// An appender writes a folder's rows: those of the appended tables to files, and the rest, with the index, to Pebble.
//
// A process appends only to files that it has begun. So nothing ever depends on bytes that an earlier one failed to sync.
type appender struct {
	store *Store
	dir   string
	db    *pebble.DB
	sizes extentSizes
	pace  compactionPace

	mu         sync.Mutex // is held for the whole of a write
	open       map[rows.Table]*growingFile
	lastNumber uint64
	unwritten  codec.Coder // the end of the file that is being added to

	files openFiles
}

type growingFile struct {
	rowFile
	*openFile
}

func newAppender(s *Store, dir string) *appender {
	a := &appender{store: s, dir: dir, sizes: usualSizes, open: map[rows.Table]*growingFile{}}
	a.pace.sleep = s.Scheduler.Sleep
	a.db = s.openRows(dir, a.files.sync, &a.pace)
	if s.Simulated {
		a.sizes = simulatedSizes
	}
	return a
}

// checkFiles follows the opening of a folder that is not new. It removes the files that were
// begun after Pebble's last flush, or given up before it, and reads none of the others.
func (a *appender) checkFiles() {
	s, needed := a.store, map[string]bool{}
	for _, f := range s.rowFiles(a.db) {
		name := fmt.Sprintf(rowFileName, f.table, f.number)
		info, err := s.FS.Stat(s.rowFilePath(a.dir, f.table, f.number))
		if errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() < f.size {
			err = fmt.Errorf("%w: it is missing, or has been cut short", errDamaged)
		}
		s.check("look for "+name, err)
		needed[name] = true
		a.lastNumber = max(a.lastNumber, f.number)
	}
	names, err := s.FS.List(s.path(a.dir))
	s.check("list the files of rows", err)
	for _, name := range names {
		var f rowFile
		if exactname.Scan(name, rowFileName, &f.table, &f.number) && !needed[name] {
			s.check("remove "+name, s.FS.Remove(s.rowFilePath(a.dir, f.table, f.number)))
		}
	}
}

// write makes some changes atomically. Like the rest, its extents become durable when Pebble next flushes.
func (a *appender) write(c *changes) {
	c.sort()
	a.mu.Lock()
	defer a.mu.Unlock()
	batch := a.db.NewBatch()
	for list := c.list; len(list) > 0; {
		n := inFirstBucket(list)
		if !a.appendExtent(batch, list[:n]) {
			addTo(batch, list[:n])
		}
		list = list[n:]
	}
	a.store.check("write rows", errors.Join(batch.Commit(pebble.NoSync), batch.Close()))
}

// appendExtent takes the changes to one bucket, unless they are to be plain rows.
func (a *appender) appendExtent(batch *pebble.Batch, list []change) (taken bool) {
	first := list[0].key()
	if !isAppended(first) {
		return false
	}
	bucket, size := first[:bucketBytes], 0
	for _, one := range list {
		if one.delete {
			panic(fmt.Sprintf("store: row %q is deleted by itself, which its table does not allow", one.key()))
		}
		size += len(one.row)
	}
	if size < a.sizes.least || a.extentsIn(bucket) >= maxExtents {
		return false
	}
	// A batch without an index only appends to memory, and cannot fail.
	a.store.scan(a.db, bucket, prefixEnd(bucket), func(key, _ []byte) bool {
		if _, replaced := slices.BinarySearchFunc(list, key, func(one change, key []byte) int { return bytes.Compare(one.key(), key) }); replaced {
			_ = batch.Delete(key, nil)
		}
		return true
	})
	f := a.fileFor(rows.Table(bucket[0]))
	key := extentKey(bucket, f.number, f.size)
	_ = batch.Set(key, codec.Append(nil, a.appendBlocks(f, list)), nil)
	if bytes.Compare(bucket, f.highest[:]) > 0 {
		copy(f.highest[:], bucket)
	}
	_ = batch.Set(f.key(), codec.Append(nil, &f.rowFile), nil)
	return true
}

func (a *appender) extentsIn(bucket []byte) (count int) {
	a.store.scan(a.db, bucketKey(bucket), prefixEnd(bucketKey(bucket)), func(_, _ []byte) bool {
		count++
		return true
	})
	return count
}

func (a *appender) appendBlocks(f *growingFile, list []change) *extent {
	var blocks codec.Coder
	filter, out := filters.NewWriter(pebble.TableFilter), &a.unwritten
	start := 0 // of the present block
	for i, one := range list {
		key, value := one.key(), one.value()
		filter.AddKey(key)
		out.Bytes(&key)
		out.Bytes(&value)
		encoded, last := out.Buffer()[start:], i == len(list)-1
		if len(encoded) < a.sizes.block && !last {
			continue
		}
		(&block{key, uint32(len(encoded)), crc32.Checksum(encoded, castagnoli)}).Fields(&blocks)
		if len(out.Buffer()) >= writeBytes || last {
			f.size += int64(len(out.Buffer()))
			a.store.check("write rows", f.write(out.Buffer()))
			out.Reset(out.Buffer()[:0])
		}
		start = len(out.Buffer())
	}
	return &extent{filter: filter.Finish(nil), blocks: blocks.Buffer()}
}

// fileFor returns the file that a table's next extent goes to. Each table has its own, since they are sealed at different times.
func (a *appender) fileFor(table rows.Table) *growingFile {
	if f := a.open[table]; f != nil && f.size >= a.sizes.file {
		a.endFile(table)
	}
	if a.open[table] == nil {
		a.lastNumber++
		file, err := a.store.FS.Create(a.store.rowFilePath(a.dir, table, a.lastNumber), vfs.WriteCategoryUnspecified)
		a.store.check("begin a file of rows", err)
		a.open[table] = &growingFile{rowFile{table: table, number: a.lastNumber}, a.files.add(file)}
	}
	return a.open[table]
}

// endFile makes a table's next extent begin a new one.
func (a *appender) endFile(table rows.Table) {
	if f := a.open[table]; f != nil {
		f.ended.Store(true)
		delete(a.open, table)
	}
}

func (a *appender) close() (err error) {
	defer func() { err = errors.Join(err, a.files.close()) }()
	defer Recover(&err)
	a.pace.stopped.Store(true)
	return a.db.Close()
}

// openFiles are those that are growing, and those that have ended since they were last synced.
type openFiles struct {
	syncing sync.Mutex // keeps one sync from passing over a file that another has yet to finish
	// failure is returned by every later sync too, since Linux reports a failed write only once.
	failure error
	mu      sync.Mutex
	list    []*openFile
}

type openFile struct {
	file            vfs.File
	unsynced, ended atomic.Bool

	writing sync.Mutex
	// failure is that of any write. A write may wait for earlier ones to reach the disk, and then takes Linux's one report of their failure.
	failure error
}

func (o *openFiles) add(file vfs.File) *openFile {
	// Writing out as it goes keeps the log's syncs from waiting behind one big one.
	f := &openFile{file: vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 512 << 10, NoSyncOnClose: true})}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.list = append(o.list, f)
	return f
}

func (f *openFile) write(p []byte) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	defer f.unsynced.Store(true)
	if f.failure == nil {
		_, f.failure = f.file.Write(p)
	}
	return f.failure
}

// sync succeeds only if no write has failed either, not even one that is still under way.
// Otherwise: a block is lost; a write is told so; this sync finds nothing wrong; and Pebble flushes an index of that block.
func (f *openFile) sync() error {
	if err := f.file.Sync(); err != nil {
		return err
	}
	f.writing.Lock()
	defer f.writing.Unlock()
	return f.failure
}

// sync makes durable what was written before it was called. It comes before each table that Pebble writes, and holds up no write.
//
// Invariant (durability): so Pebble never flushes an index of bytes that are not synced. It then syncs their folder, which is its own.
// Otherwise: Pebble flushes, as it may at any time; the log is compacted; the power fails, and takes the rows' only copy.
func (o *openFiles) sync() error {
	o.syncing.Lock()
	defer o.syncing.Unlock()
	if o.failure == nil {
		o.failure = o.syncEach()
	}
	return o.failure
}

func (o *openFiles) syncEach() error {
	o.mu.Lock()
	files := slices.Clone(o.list)
	o.mu.Unlock()
	for _, f := range files {
		ended := f.ended.Load()
		unsynced := f.unsynced.Swap(false)
		if unsynced {
			if err := f.sync(); err != nil {
				return err
			}
		}
		if !ended {
			continue
		}
		o.mu.Lock()
		o.list = slices.DeleteFunc(o.list, func(other *openFile) bool { return other == f })
		o.mu.Unlock()
		if err := f.file.Close(); err != nil {
			return err
		}
	}
	return nil
}

// close is for when Pebble has closed.
func (o *openFiles) close() (err error) {
	for _, f := range o.list {
		err = errors.Join(err, f.file.Close())
	}
	o.list = nil
	return err
}
