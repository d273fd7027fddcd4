package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Postings and outcomes are most of what a shard writes. They come nearly in order, seldom change, and leave from the
// oldest end. So they are appended to files, where nothing moves them again, and Pebble has only an index of those.
// journal/history-once.md has the reasons. This file reads them, appender.go writes them, and reclaim.go removes them.
//
// A bucket is the keys that share their first bucketBytes: 256 ms of payments' ids, or 256 pages of postings.
// An extent is the rows that one Save has for one bucket, sorted, in consecutive blocks of a file. Rows that
// are too few for an extent, or whose bucket has its most, are plain rows in Pebble, as all are in layout 7.
//
// Invariant: a plain row is newer than any extent's row with its key, and a later extent's than an earlier one's.
const (
	bucketBytes = 8
	// maxExtents bounds the work of a look-up, whatever times a terminal gives its ids.
	maxExtents = 16
	// rowFileName has a file's table and number. It lies beside Pebble's files, and so is renamed and copied with them.
	rowFileName = "%c-%08d.rows"
)

// appendedTables are in the order of their keys. Only Collect deletes their rows.
var appendedTables = [...]rows.Table{rows.Postings, rows.Settled}

func isAppended(key []byte) bool {
	return len(key) >= bucketBytes && slices.Contains(appendedTables[:], rows.Table(key[0]))
}

// The store's own rows follow every table, and no scan shows them.
const (
	ownRows   = "\xff"
	fileRows  = ownRows + "f" // then a file's table and number
	indexRows = ownRows + "x" // then an extent's bucket, file and offset
)

// filters say which keys an extent lacks, so that a new id costs no read of a file.
var filters = bloom.FilterPolicy(10)

// IndexFormats is for the test that pins every format.
var IndexFormats = struct {
	extent
	block
}{}

// An extent is a row of the index. Its slices point into that row.
type extent struct {
	from   []byte // any rows before this key have been deleted
	filter []byte
	blocks []byte // each encoded as a block

	// These are in its key.
	table  rows.Table
	file   uint64
	offset int64
}

func (e *extent) Fields(c *codec.Coder) {
	c.Bytes(&e.from)
	c.Bytes(&e.filter)
	c.Bytes(&e.blocks)
}

// A block is some rows, encoded as EachRow reads them.
//
// Invariant (durability): its checksum is in the index, which Pebble checks. So a file that
// is damaged, or is another than the one that was written, gives an error, and never "there is none".
type block struct {
	lastKey          []byte
	length, checksum uint32
}

func (b *block) Fields(c *codec.Coder) {
	c.Bytes(&b.lastKey)
	codec.Uint(c, &b.length)
	codec.Uint(c, &b.checksum)
}

func (e *extent) lastKey() []byte {
	var b block
	for c := codec.Reader(e.blocks); len(c.Buffer()) > 0; {
		b.Fields(c)
	}
	return b.lastKey
}

// bucketKey returns where the index has the extents of a key's bucket.
func bucketKey(key []byte) []byte {
	return append([]byte(indexRows), key[:min(len(key), bucketBytes)]...)
}

func extentKey(bucket []byte, file uint64, offset int64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(bucketKey(bucket), file), uint64(offset))
}

func bucketOfExtent(key []byte) []byte { return key[len(indexRows):][:bucketBytes] }

func (s *Store) decodeExtent(key, value []byte) (e extent) {
	s.check("read the index of rows", codec.Decode(value, &e))
	place := key[len(indexRows):]
	e.table = rows.Table(place[0])
	e.file = binary.BigEndian.Uint64(place[bucketBytes:])
	e.offset = int64(binary.BigEndian.Uint64(place[bucketBytes+8:]))
	return e
}

// A rowReader serves one read of the state. It has at most one file open.
type rowReader struct {
	store  *Store
	from   pebble.Reader
	file   vfs.File
	number uint64 // of that file
}

func (r *rowReader) close() {
	if r.file != nil {
		_ = r.file.Close() // it was only read
		r.file = nil
	}
}

// getRow returns a row's value, wherever it is kept, or nil.
func (s *Store) getRow(from pebble.Reader, key []byte) (value []byte) {
	if value := s.get(from, key); value != nil || !isAppended(key) {
		return value
	}
	r := rowReader{store: s, from: from}
	defer r.close()
	bucket := bucketKey(key)
	s.scan(from, bucket, prefixEnd(bucket), func(indexKey, encoded []byte) bool {
		if e := s.decodeExtent(indexKey, encoded); filters.MayContain(pebble.TableFilter, e.filter, key) {
			if c := r.seek(e, key); bytes.Equal(c.key, key) {
				value = c.value
			}
		}
		return true
	})
	return value
}

// scanRows visits the rows of a range in order, wherever they are kept, until visit returns false. A nil upper is no bound.
func (s *Store) scanRows(from pebble.Reader, lower, upper []byte, visit func(key, value []byte) bool) {
	if upper == nil || string(upper) > ownRows {
		upper = []byte(ownRows)
	}
	if bytes.Compare(lower, upper) >= 0 {
		return
	}
	r := rowReader{store: s, from: from}
	defer r.close()
	plain := s.iterate(from, lower, upper)
	defer func() { _ = plain.Close() }() // it would repeat plain.Error
	plain.First()
	// visitPlain goes through a key, and reports whether that has a plain row.
	visitPlain := func(through []byte) (more, found bool) {
		for ; plain.Valid() && bytes.Compare(plain.Key(), through) <= 0; plain.Next() {
			found = bytes.Equal(plain.Key(), through)
			if !visit(plain.Key(), s.valueAt(plain)) {
				return false, found
			}
		}
		s.check("read", plain.Error())
		return true, found
	}
	more := true
	r.scanExtents(lower, upper, func(key, value []byte) bool {
		var replaced bool
		more, replaced = visitPlain(key)
		more = more && (replaced || visit(key, value))
		return more
	})
	if more {
		visitPlain(upper)
	}
}

// scanExtents merges each bucket's extents in turn.
func (r *rowReader) scanExtents(lower, upper []byte, visit func(key, value []byte) bool) {
	var cursors []*cursor
	var bucket []byte
	more := true
	r.store.scan(r.from, bucketKey(lower), prefixEnd(bucketKey(upper)), func(key, value []byte) bool {
		if !bytes.Equal(bucketOfExtent(key), bucket) {
			bucket = append(bucket[:0], bucketOfExtent(key)...)
			more = r.merge(cursors, upper, visit) && bytes.Compare(bucket, upper) < 0
			cursors = cursors[:0]
		}
		if !more {
			return false
		}
		e := r.store.decodeExtent(key, value)
		e.blocks = bytes.Clone(e.blocks)
		if c := r.seek(e, lower); c.key != nil {
			cursors = append(cursors, c)
		}
		return true
	})
	if more {
		r.merge(cursors, upper, visit)
	}
}

// merge visits the newest row with each key below upper, and reports whether visit wants more.
func (r *rowReader) merge(cursors []*cursor, upper []byte, visit func(key, value []byte) bool) bool {
	slices.SortFunc(cursors, compareCursors)
	var last []byte
	for len(cursors) > 0 && bytes.Compare(cursors[0].key, upper) < 0 {
		c := cursors[0]
		if !bytes.Equal(c.key, last) && !visit(c.key, c.value) {
			return false
		}
		last = append(last[:0], c.key...)
		r.next(c)
		if c.key == nil {
			cursors = cursors[1:]
		}
		for i := 1; i < len(cursors) && compareCursors(cursors[i-1], cursors[i]) > 0; i++ {
			cursors[i-1], cursors[i] = cursors[i], cursors[i-1]
		}
	}
	return true
}

// A cursor is at one of an extent's rows. Past the last, its key is nil.
type cursor struct {
	key, value []byte
	table      rows.Table
	file       uint64
	offset     int64       // of the next block
	blocks     codec.Coder // those after the present one
	rest       codec.Coder // of the present one
	buffer     []byte
}

// compareCursors orders them by key, and then the newest first.
func compareCursors(a, b *cursor) int {
	if order := bytes.Compare(a.key, b.key); order != 0 {
		return order
	}
	if a.file > b.file || a.file == b.file && a.offset > b.offset {
		return -1
	}
	return 1
}

// seek returns a cursor at the first row of an extent that is not before a key.
func (r *rowReader) seek(e extent, key []byte) *cursor {
	if bytes.Compare(key, e.from) < 0 {
		key = e.from
	}
	c := &cursor{table: e.table, file: e.file, offset: e.offset, blocks: *codec.Reader(e.blocks), rest: *codec.Reader(nil)}
	for len(c.blocks.Buffer()) > 0 {
		var b block
		b.Fields(&c.blocks)
		if bytes.Compare(b.lastKey, key) >= 0 {
			r.load(c, b)
			break
		}
		c.offset += int64(b.length)
	}
	r.next(c)
	for c.key != nil && bytes.Compare(c.key, key) < 0 {
		r.next(c)
	}
	return c
}

func (r *rowReader) next(c *cursor) {
	if len(c.rest.Buffer()) == 0 {
		if len(c.blocks.Buffer()) == 0 {
			c.key = nil
			return
		}
		var b block
		b.Fields(&c.blocks)
		r.load(c, b)
	}
	c.rest.Bytes(&c.key)
	c.rest.Bytes(&c.value)
}

// load reads a cursor's next block.
func (r *rowReader) load(c *cursor, b block) {
	c.buffer = slices.Grow(c.buffer[:0], int(b.length))[:b.length]
	err := r.read(c)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || err == nil && crc32.Checksum(c.buffer, castagnoli) != b.checksum {
		err = fmt.Errorf("%w: the block at byte %d of "+rowFileName+" is missing, or has a bad checksum", errDamaged, c.offset, c.table, c.file)
		r.store.failInBackground(err) // the reader may not be the replica, which must stop all the same
	}
	r.store.check("read", err)
	c.offset += int64(b.length)
	c.rest.Reset(c.buffer)
}

func (r *rowReader) read(c *cursor) error {
	if r.file == nil || r.number != c.file {
		r.close()
		file, err := r.store.FS.Open(r.store.rowFilePath(stateDir, c.table, c.file))
		if err != nil {
			return err
		}
		r.file = file
		r.number = c.file
	}
	_, err := r.file.ReadAt(c.buffer, c.offset)
	return err
}

func (s *Store) rowFilePath(dir string, table rows.Table, number uint64) string {
	return s.FS.PathJoin(s.Dir, dir, fmt.Sprintf(rowFileName, table, number))
}
