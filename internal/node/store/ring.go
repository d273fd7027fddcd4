package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/exactname"
)

// One sync can serve several logs. Each record is written to its own segment as ever, but is not synced there. Instead a copy of
// it is synced in a ring, with the copies of the others:
//
//	offset in its segment (8 bytes)  checksum of that, the segment's name and the record's frame (4)  record
//
// The ring is one file, with a hard link in the folder of every log that uses it. So a replica's folder still has all of that replica.
// A segment's bytes are written only once, so any copy that is whole is right, however old. journal/one-log.md has the measurements.
const (
	ringName       = "ring-%016x"
	copyHeaderSize = 12
)

// A Ring syncs the records of a machine's logs together. Its zero value is ready.
type Ring struct {
	// head counts the bytes that have been written, and those skipped at the file's end.
	head atomic.Int64
	// Invariant (durability): nothing is written once failed is set, since some copies may then be the only ones for ever.
	failed atomic.Bool
	// blocker is the last log whose copies were in the way of a batch.
	blocker atomic.Pointer[segments]

	mu sync.Mutex
	// Invariant (durability): no copy is overwritten while a member's oldest is at or before it.
	members []*segments
	file    vfs.File // nil while there are none
	// name is new for each file. Otherwise an old copy of one log's folder, if written over that, would replace every member's copies.
	name string

	// These belong to Write.
	size, grown int64
	batch       []byte
}

// share is one log's part in a ring.
type share struct {
	// oldest is the head at the first copy that the log has not synced for itself, plus one. It is 0 if there is none.
	oldest atomic.Int64
	// apart is set if the log's folder cannot have a link to the ring, as on another disk.
	apart bool
}

func (g *segments) ringSize() int64 { return g.fullSize() / 2 }

func (g *segments) ringPath(name string) string {
	return g.store.FS.PathJoin(g.store.Dir, logDir, name)
}

// suits reports whether a log's next record, of some size, may be synced in the ring.
//
// Invariant (durability): one that begins, grows or fills a segment may not. So copies are needed only for the last, and fit in it.
func (r *Ring) suits(g *segments, size int) bool {
	if r == nil || r.failed.Load() || g.share.apart || r.waitsFor(g) {
		return false
	}
	end, blocker := g.offset+int64(size)+1, r.blocker.Load()
	return end <= g.size && end < g.fullSize() && (blocker == nil || !r.waitsFor(blocker))
}

// waitsFor reports whether a log must now sync for itself, so that its copies can be overwritten.
func (r *Ring) waitsFor(g *segments) bool {
	oldest := g.share.oldest.Load()
	return oldest != 0 && (r.failed.Load() || r.head.Load()-oldest > g.ringSize()/2)
}

// Write is Log.Write for those of some logs whose records are DueInRing. Only one goroutine may be in it.
// If the ring fails it returns why, and each log syncs for itself from then on.
func (r *Ring) Write(logs []*Log) error {
	var taken []*Log
	for _, l := range logs {
		if l.take(DueInRing) {
			taken = append(taken, l)
		}
	}
	results := make([]written, len(taken))
	var copied []int
	r.batch = r.batch[:0]
	var failure error
	for i, l := range taken {
		results[i] = l.appendRecord()
		if results[i].err == nil && len(taken) > 1 && r.admit(&l.files) {
			r.batch = appendCopy(r.batch, results[i].in, results[i].at, l.coder.Buffer())
			copied = append(copied, i)
		}
	}
	at, room := r.reserve()
	if room {
		failure = r.sync(at)
	}
	if !room || failure != nil {
		copied = nil
	} else {
		taken[copied[0]].files.store.LogSyncs.Add(1)
	}
	for _, i := range copied {
		taken[i].files.share.oldest.CompareAndSwap(0, at+1)
		taken[i].endWrite(results[i])
	}
	for i, l := range taken {
		if !slices.Contains(copied, i) {
			l.endWrite(l.syncRecord(results[i]))
		}
	}
	return failure
}

// admit reports whether a log's folder has a durable link to the ring, which it makes if it can.
func (r *Ring) admit(g *segments) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.Contains(r.members, g) {
		return true
	}
	disk := g.store.FS
	var err error
	if r.file == nil {
		r.name = fmt.Sprintf(ringName, rand.Uint64())
		r.file, err = disk.Create(g.ringPath(r.name), vfs.WriteCategoryUnspecified)
		r.size = g.ringSize()
		r.grown = 0
		r.head.Store(0)
	} else {
		err = disk.Link(r.members[0].ringPath(r.name), g.ringPath(r.name))
	}
	if err == nil {
		r.members = append(r.members, g)
		err = errors.Join(r.file.Sync(), SyncDir(disk, g.store.path(logDir)))
	}
	if err != nil {
		g.store.Options.Log.Info("this log will share no syncs with the server's others", "error", err)
		g.share.apart = true
		r.drop(g)
	}
	return err == nil
}

// drop needs the lock.
func (r *Ring) drop(g *segments) {
	r.members = slices.DeleteFunc(r.members, func(member *segments) bool { return member == g })
	if len(r.members) == 0 && r.file != nil {
		_ = r.file.Close() // all that counted was synced
		r.file = nil
	}
}

// reserve returns the head at which the batch is to begin, unless there is none or it would overwrite what is needed.
func (r *Ring) reserve() (at int64, room bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	length := int64(len(r.batch))
	if length == 0 || length > r.size || r.failed.Load() {
		return 0, false
	}
	at = r.head.Load()
	if left := r.size - at%r.size; left < length {
		at += left
	}
	for _, g := range r.members {
		if oldest := g.share.oldest.Load(); oldest != 0 && at+length-(oldest-1) > r.size {
			r.blocker.Store(g)
			return 0, false
		}
	}
	r.head.Store(at + length)
	return at, true
}

// sync writes the batch. The file is grown ahead, as a segment is. It stays open, since the batch's logs cannot close during their write.
func (r *Ring) sync(at int64) error {
	at %= r.size
	if end := at + int64(len(r.batch)); end > r.grown {
		r.grown = min(end+2*r.size/growthSteps, r.size)
		r.batch = append(r.batch, make([]byte, r.grown-end)...)
	}
	_, err := r.file.WriteAt(r.batch, at)
	if err == nil {
		err = r.file.SyncData()
	}
	if err != nil {
		r.failed.Store(true)
	}
	return err
}

// leave syncs a log that is closing, so that its folder needs the ring no longer. After a failure that proves nothing, and the link stays.
func (r *Ring) leave(g *segments, sound bool) (err error) {
	if r == nil {
		return nil
	}
	needed := g.share.oldest.Load() != 0
	if needed && sound {
		err = g.list[len(g.list)-1].file.SyncData()
		needed = err != nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.blocker.CompareAndSwap(g, nil)
	if needed {
		r.failed.Store(true)
	} else if slices.Contains(r.members, g) {
		_ = g.store.FS.Remove(g.ringPath(r.name)) // or else the next start will
	}
	r.drop(g)
	return err
}

func appendCopy(to []byte, s *segment, offset int64, record []byte) []byte {
	to = binary.BigEndian.AppendUint64(to, uint64(offset))
	to = binary.BigEndian.AppendUint32(to, s.copyChecksum(offset, record))
	return append(to, record...)
}

func (s *segment) copyChecksum(offset int64, record []byte) uint32 {
	var name [16]byte
	binary.BigEndian.PutUint64(name[:], s.number)
	binary.BigEndian.PutUint64(name[8:], uint64(offset))
	return crc32.Update(crc32.Checksum(name[:], castagnoli), castagnoli, record[:frameSize])
}

// copiesIn returns the segment's records that are whole in a ring, by offset.
func (s *segment) copiesIn(ring []byte) map[int][]byte {
	copies, marker := map[int][]byte{}, binary.BigEndian.AppendUint32(nil, s.marker)
	for at := copyHeaderSize; at < len(ring); at++ {
		next := bytes.Index(ring[at:], marker)
		if next < 0 {
			break
		}
		at += next
		offset, body := binary.BigEndian.Uint64(ring[at-copyHeaderSize:]), s.unframe(ring[at:])
		if body != nil && binary.BigEndian.Uint32(ring[at-4:]) == s.copyChecksum(int64(offset), ring[at:]) {
			copies[int(offset)] = ring[at : at+frameSize+len(body)]
		}
	}
	return copies
}

// readRings returns which of the names in the log's folder are rings that earlier processes left, and their contents, joined.
func (g *segments) readRings(names []string) (rings []string, contents []byte) {
	for _, name := range names {
		if exactname.Scan(name, ringName, new(uint64)) {
			rings = append(rings, name)
			contents = append(contents, g.readRing(name)...)
		}
	}
	return rings, contents
}

func (g *segments) readRing(name string) []byte {
	file, err := g.store.FS.Open(g.ringPath(name))
	g.store.check("open the log's ring", err)
	defer file.Close()
	ring, err := io.ReadAll(file)
	g.store.check("read the log's ring", err)
	return ring
}

// mend syncs in a segment the records that were synced only in the ring, and puts them in data, which is its contents.
// It stops at the first that neither has, so that a ring which was copied later than the segment leaves no gap.
//
// Invariant (durability): they are written even if the segment seems to have them. See Rewrite.
func (g *segments) mend(s *segment, data, ring []byte) {
	copies := s.copiesIn(ring)
	var from, to int
	for offset := 0; offset < len(data) && len(copies) > 0; {
		if record := copies[offset]; record != nil && offset+len(record) < len(data) {
			from = cmp.Or(from, offset)
			to = offset + copy(data[offset:], record) + 1
			data[to-1] = endByte
		}
		body := s.unframe(data[offset:])
		if body == nil {
			break
		}
		offset += frameSize + len(body) + 1
	}
	if to > 0 {
		_, err := s.file.WriteAt(data[from:to], int64(from))
		g.store.check("mend the log from its ring", errors.Join(err, s.file.SyncData()))
	}
}
