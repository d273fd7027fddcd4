package segment

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
)

// This file is all that knows of Pebble. Pebble checks each block of a table, but not the table's
// footer. The trailer that follows the table is the Summary, its length in 2 bytes, the magic, and
// a CRC-32C in 4 bytes of everything from the start of that footer.
const (
	footerBytes = 53
	magic       = "tollseg1"
	endBytes    = 2 + len(magic) + 4
	// tailBytes is what Open reads. It has the trailer, and all that Pebble reads to open a table.
	tailBytes = 4 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

var tableOptions = sstable.WriterOptions{
	// Pebble's newest formats write from another goroutine, which the simulator could not replay.
	TableFormat: sstable.TableFormatPebblev2,
	BlockSize:   4 << 10,
	Compression: sstable.SnappyCompression,
}

type tableWriter struct {
	*sstable.Writer
	file *writable
}

func newTableWriter(w io.Writer) tableWriter {
	file := &writable{out: bufio.NewWriterSize(w, 256<<10)}
	return tableWriter{sstable.NewWriter(file, tableOptions), file}
}

// writeTrailer follows Close.
func (w tableWriter) writeTrailer(summary *Summary) error {
	b := codec.Append(w.file.footer, summary)
	b = binary.BigEndian.AppendUint16(b, uint16(len(b)-footerBytes))
	b = append(b, magic...)
	b = binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
	if _, err := w.file.out.Write(b[footerBytes:]); err != nil {
		return err
	}
	return w.file.out.Flush()
}

type writable struct {
	out    *bufio.Writer
	footer []byte // the last footerBytes that were written
}

func (w *writable) Write(p []byte) error {
	w.footer = append(w.footer, p[max(0, len(p)-footerBytes):]...)
	w.footer = append(w.footer[:0], w.footer[max(0, len(w.footer)-footerBytes):]...)
	_, err := w.out.Write(p)
	return err
}

func (*writable) Finish() error { return nil }
func (*writable) Abort()        {}

type table struct {
	file   file
	reader *sstable.Reader
}

func (t *table) open(r io.ReaderAt, size int64, summary *Summary) error {
	if size < int64(footerBytes+endBytes) {
		return damaged("it has only %d bytes", size)
	}
	t.file = file{r: r, size: size}
	tail := window{at: max(0, size-tailBytes), bytes: make([]byte, min(size, tailBytes))}
	if err := t.file.ReadAt(context.Background(), tail.bytes, tail.at); err != nil {
		return blame(err)
	}
	end := len(tail.bytes) - endBytes
	start := end - int(binary.BigEndian.Uint16(tail.bytes[end:]))
	checked, checksum := tail.bytes[:len(tail.bytes)-4], binary.BigEndian.Uint32(tail.bytes[len(tail.bytes)-4:])
	if start < footerBytes || !bytes.HasSuffix(checked, []byte(magic)) || crc32.Checksum(checked[start-footerBytes:], castagnoli) != checksum {
		return damaged("it does not end with a trailer whose checksum is right")
	}
	if err := codec.Decode(bytes.Clone(tail.bytes[start:end]), summary); err != nil {
		return damaged("its summary: %v", err)
	}
	t.file.size = tail.at + int64(start)
	t.file.tail = tail
	reader, err := sstable.NewReader(context.Background(), &t.file, sstable.ReaderOptions{})
	t.file.tail = window{}
	t.reader = reader
	return blame(err)
}

// A readFailure is the io.ReaderAt's own error. Whatever else goes wrong in Pebble comes of the bytes.
type readFailure struct{ error }

func blame(err error) error {
	if err == nil {
		return nil
	}
	if failure, ok := errors.AsType[readFailure](err); ok {
		return fmt.Errorf("reading a segment: %w", failure.error)
	}
	return damaged("%v", err)
}

// A window is some of a file's bytes.
type window struct {
	at    int64
	bytes []byte
}

func (w *window) end() int64 { return w.at + int64(len(w.bytes)) }

func (w *window) has(p []byte, at int64) bool { return at >= w.at && at+int64(len(p)) <= w.end() }

// A file is the table's part of a segment, as Pebble reads it.
type file struct {
	r    io.ReaderAt
	size int64
	tail window // only while it is being opened
}

func (f *file) ReadAt(_ context.Context, p []byte, at int64) error {
	if f.tail.has(p, at) {
		copy(p, f.tail.bytes[at-f.tail.at:])
		return nil
	}
	n, err := f.r.ReadAt(p, at)
	switch {
	case n == len(p):
		return nil
	case err == io.EOF:
		return fmt.Errorf("it is cut short at byte %d", at+int64(n))
	}
	return readFailure{err}
}

func (f *file) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return &readAhead{file: f}
}
func (f *file) Size() int64  { return f.size }
func (f *file) Close() error { return nil }

// A readAhead reads for one cursor. While each block lies shortly after the last, it reads twice as
// much each time, so that a scan or a feed does not ask an object store for every block.
type readAhead struct {
	*file
	window window
	next   int64 // where the last read ended
	length int64 // of the last read
}

const (
	shortGap     = 16 << 10
	maxReadAhead = 1 << 20
)

func (r *readAhead) ReadAt(ctx context.Context, p []byte, at int64) error {
	if !r.window.has(p, at) {
		length := int64(len(p))
		if at < r.next+shortGap && at >= r.next-r.length {
			length = max(length, min(2*r.length, maxReadAhead, r.size-at))
		}
		r.next = at + length
		r.length = length
		if length == int64(len(p)) {
			return r.file.ReadAt(ctx, p, at)
		}
		ahead := append(r.window.bytes[:0], make([]byte, length)...)
		r.window = window{}
		if err := r.file.ReadAt(ctx, ahead, at); err != nil {
			return err
		}
		r.window = window{at, ahead}
	}
	copy(p, r.window.bytes[at-r.window.at:])
	return nil
}

func (*readAhead) SetupForCompaction()                          {}
func (*readAhead) RecordCacheHit(context.Context, int64, int64) {}

// A record is a key and its value. Both are good until their cursor moves. Past the end, both are nil.
type record struct{ key, value []byte }

// A cursor is a position in the table, for one goroutine. After an error it is good only for closing.
type cursor struct {
	reader *sstable.Reader
	iter   sstable.Iterator // nil until it first moves
	// blocks saves allocating memory for each block that is read.
	blocks block.BufferPool
}

func (t *table) cursor() *cursor { return &cursor{reader: t.reader} }

// seek moves to the first key at or after the given one, which must not be before where the cursor is.
func (c *cursor) seek(key []byte) (record, error) {
	onward := c.iter != nil
	if !onward {
		env := sstable.ReadEnv{Block: block.ReadEnv{BufferPool: &c.blocks}}
		iter, err := c.reader.NewPointIter(context.Background(), sstable.IterOptions{Env: env, BlobContext: sstable.AssertNoBlobHandles})
		if err != nil {
			return record{}, blame(err)
		}
		c.iter = iter
	}
	if kv := seekWith(c.iter.SeekGE, key, onward); kv != nil {
		return record{kv.K.UserKey, kv.InPlaceValue()}, nil
	}
	return record{}, blame(c.iter.Error())
}

// seekWith tells Pebble if a seek goes on from the last, or it would read a block of its index again.
// It is generic only because Pebble does not export these types.
func seekWith[Flags interface{ EnableTrySeekUsingNext() Flags }, Row any](seek func([]byte, Flags) Row, key []byte, onward bool) Row {
	var flags Flags
	if onward {
		flags = flags.EnableTrySeekUsingNext()
	}
	return seek(key, flags)
}

// next moves to the next key, or at first to the first.
func (c *cursor) next() (record, error) {
	if c.iter == nil {
		return c.seek(nil)
	}
	if kv := c.iter.Next(); kv != nil {
		return record{kv.K.UserKey, kv.InPlaceValue()}, nil
	}
	return record{}, blame(c.iter.Error())
}

func (c *cursor) get(key []byte) (value []byte, found bool, err error) {
	r, err := c.seek(key)
	if err != nil || !bytes.Equal(r.key, key) {
		return nil, false, err
	}
	return r.value, true, nil
}

func (c *cursor) close() {
	if c.iter != nil {
		_ = c.iter.Close() // it repeats the error that a move has returned
	}
	c.blocks.Release()
}

// scan yields the records from one key up to, but not including, another.
func (t *table) scan(from, to []byte) iter.Seq2[record, error] {
	return func(yield func(record, error) bool) {
		c := t.cursor()
		defer c.close()
		r, err := c.seek(from)
		for r.key != nil && bytes.Compare(r.key, to) < 0 && yield(r, nil) {
			r, err = c.next()
		}
		if err != nil {
			yield(record{}, err)
		}
	}
}
