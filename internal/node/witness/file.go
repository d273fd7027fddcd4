package witness

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

// A record's file has two pages, which are written in turn:
//
//	checksum of the rest (4 bytes)  version  serial  record  zeros
//
// The file never grows, so a full disk does not stop a witness. What is not zeros fits in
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
}

func (p *page) Fields(c *codec.Coder) {
	c.Begin(new(version.Second))
	codec.Uint(c, &p.Serial)
	p.Record.Fields(c)
}

func (p *page) encode() []byte {
	data := make([]byte, pageSize)
	copy(data[checksumSize:], codec.Append(nil, p))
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

// A file holds one shard's record in a data folder.
type file struct {
	fs    vfs.FS
	dir   string
	shard domain.ShardID
	open  vfs.File // nil until the first write
}

func (f *file) path() string {
	return f.fs.PathJoin(f.dir, store.WitnessDir, fmt.Sprintf("shard-%d.witness", f.shard))
}

// Read returns what a data folder's witness last synced about a shard, and changes nothing. That is never Proven,
// since the folder may be an old copy. If the record is missing or damaged it is Blank, with whatever is left of it.
func Read(disk vfs.FS, dir string, shard domain.ShardID) (peer.Testimony, error) {
	newest, err := (&file{fs: disk, dir: dir, shard: shard}).read()
	newest.Record.Standing = min(newest.Record.Standing, peer.Unproven)
	return newest.Record.Testimony, err
}

// read returns the newest sound page. If any is missing or damaged, the record is blank and has no nonce.
func (f *file) read() (newest page, _ error) {
	contents, err := f.fs.Open(f.path())
	if errors.Is(err, fs.ErrNotExist) {
		return page{}, nil
	} else if err != nil {
		return page{}, fmt.Errorf("open the witness's record: %w", err)
	}
	defer contents.Close()
	data := make([]byte, pages*pageSize)
	if _, err := contents.ReadAt(data, 0); err != nil && !errors.Is(err, io.EOF) {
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

// write syncs a page.
func (f *file) write(p *page) error {
	if f.open == nil {
		return f.fill(p)
	}
	if _, err := f.open.WriteAt(p.encode(), int64(p.Serial%pages)*pageSize); err != nil {
		return err
	}
	return f.open.SyncData()
}

// fill writes every page, and syncs the folders too. The last process may have stopped before it had done that.
func (f *file) fill(p *page) (err error) {
	folder := f.fs.PathDir(f.path())
	if err := f.fs.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	f.open, err = f.fs.OpenReadWrite(f.path(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err := f.open.WriteAt(bytes.Repeat(p.encode(), pages), 0); err != nil {
		return err
	}
	return errors.Join(f.open.Sync(), store.SyncDir(f.fs, folder), store.SyncDir(f.fs, f.dir))
}

func (f *file) close() error {
	if f.open == nil {
		return nil
	}
	return f.open.Close()
}
