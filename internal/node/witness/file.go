package witness

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

// One file has all of a machine's records, so that they share their syncs. Each has two pages, at a place
// that its shard's number gives, which are written in turn:
//
//	checksum of the rest (4 bytes)  version  serial  record  zeros
//
// A record never grows, so a full disk does not stop a witness. What is not zeros fits in
// one sector, which a power cut does not tear. So a bad checksum means that something is forgotten.
const (
	pages        = 2
	pageSize     = 4096
	checksumSize = 4
)

// A page is a record as it was at one sync.
type page struct {
	Serial uint64 // counts the syncs
	Record record
	// OfCopy means that the shard has not been seen born in the record's life.
	OfCopy bool
}

func (p *page) Fields(c *codec.Coder) {
	c.Begin(new(max(c.Version, version.Second)))
	codec.Uint(c, &p.Serial)
	p.Record.Fields(c)
	if c.Version >= version.Third {
		c.Bool(&p.OfCopy)
	}
}

func (p *page) encode() []byte {
	data := make([]byte, pageSize)
	c := codec.Coder{Version: version.Second}
	if p.OfCopy {
		c.Version = version.Third
	}
	p.Fields(&c)
	copy(data[checksumSize:], c.Buffer())
	binary.BigEndian.PutUint32(data, crc32.ChecksumIEEE(data[checksumSize:]))
	return data
}

func decodePage(data []byte) (p page, sound bool) {
	if binary.BigEndian.Uint32(data) != crc32.ChecksumIEEE(data[checksumSize:]) {
		return page{}, false
	}
	c := codec.Reader(data[checksumSize:])
	p.Fields(c)
	return p, c.Err() == nil
}

// A file holds a machine's records.
type file struct {
	fs     vfs.FS
	dir    string
	open   vfs.File    // nil until the first write
	opened fs.FileInfo // of open
	grown  bool        // since the last sync
}

func (f *file) path() string { return f.fs.PathJoin(f.dir, store.WitnessDir, "records.witness") }

func offsetOf(shard domain.ShardID) int64 { return int64(shard) * pages * pageSize }

// Read returns what a data folder's witness last synced about a shard, and changes nothing. That is never Proven,
// since the folder may be an old copy. If the record is missing or damaged it is Blank, with whatever is left of it.
func Read(disk vfs.FS, dir string, shard domain.ShardID) (peer.Testimony, error) {
	newest, err := (&file{fs: disk, dir: dir}).read(shard)
	newest.Record.Standing = min(newest.Record.Standing, peer.Unproven)
	return newest.Record.Testimony, err
}

// read returns the newest sound page. If any is missing or damaged, the record is blank and has no nonce.
func (f *file) read(shard domain.ShardID) (newest page, _ error) {
	contents, err := f.fs.Open(f.path())
	if errors.Is(err, fs.ErrNotExist) {
		return page{}, nil
	} else if err != nil {
		return page{}, fmt.Errorf("open the witness's record: %w", err)
	}
	defer contents.Close()
	data := make([]byte, pages*pageSize)
	if _, err := contents.ReadAt(data, offsetOf(shard)); err != nil && !errors.Is(err, io.EOF) {
		return page{}, fmt.Errorf("read the witness's record: %w", err)
	}
	whole := true
	for encoded := range slices.Chunk(data, pageSize) {
		p, sound := decodePage(encoded)
		whole = whole && sound
		if sound && p.Serial > newest.Serial {
			newest = p
		}
	}
	if !whole {
		newest.Record.Standing = peer.Blank
		newest.Record.Nonce = 0
	}
	return newest, nil
}

// write replaces the older of a record's pages.
func (f *file) write(shard domain.ShardID, p *page) error {
	_, err := f.open.WriteAt(p.encode(), offsetOf(shard)+int64(p.Serial%pages)*pageSize)
	return err
}

// fill writes all of a record's pages.
func (f *file) fill(shard domain.ShardID, p *page) (err error) {
	if f.open == nil {
		if err := f.fs.MkdirAll(f.fs.PathDir(f.path()), 0o700); err != nil {
			return err
		}
		f.open, err = f.fs.OpenReadWrite(f.path(), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		f.opened, _ = os.Stat(f.path()) // only vanished uses it, and only on a real disk
	}
	f.grown = true
	_, err = f.open.WriteAt(bytes.Repeat(p.encode(), pages), offsetOf(shard))
	return err
}

// sync syncs the folders too after a fill. The last process may have stopped before it had done that.
func (f *file) sync() error {
	if !f.grown {
		return f.open.SyncData()
	}
	f.grown = false
	return errors.Join(f.open.Sync(), store.SyncDir(f.fs, f.fs.PathDir(f.path())), store.SyncDir(f.fs, f.dir))
}

func (f *file) vanished() bool {
	if f.open == nil {
		return false
	}
	named, err := os.Stat(f.path())
	return err != nil || !os.SameFile(f.opened, named)
}

func (f *file) close() error {
	if f.open == nil {
		return nil
	}
	open := f.open
	f.open = nil
	return open.Close()
}
