package store

import (
	"fmt"
	"hash/crc32"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// The newest entries are kept in memory too, within both bounds. So are all that the disk lacks.
const (
	recentEntries = 1024
	recentBytes   = 8 << 20
)

// Head is what a replica must remember besides its entries. It is written with every sync.
type Head struct {
	// Serial counts syncs. The sync marker compares it.
	Serial     uint64
	Term, Vote uint64
	// Format is the random nonce that Format gave this log. It is 0 in a folder that began empty.
	Format uint64
	// Rejoin is the replica's own record of incarnations.
	Rejoin []byte
}

// A Log is a replica's Raft log. Its methods describe it as it is in memory, and writes.go has the disk follow.
// Each record there has the head, the log's new start and end, and any entries, which are its last.
type Log struct {
	// Head may be changed freely, and is saved with the next change.
	Head
	// Writer may be set before the first change. Without one, BeginWrite waits for the disk.
	Writer Writer
	// Ring may be set with it, and must be on the same file system to be of use.
	Ring *Ring
	writes
	files   segments
	records uint64 // ever written, so that a missing file is noticed

	// The entries are those after start, through end.
	start      domain.SummedPosition
	end        domain.Position
	nextStart  uint64          // an index that the next record compacts through, if it is after start
	places     []place         // of each
	recent     []*raftpb.Entry // they run through end
	recentSize int
	coder      codec.Coder

	// expected has the sums of entries that Raft has been given, and has yet to stage.
	expected map[domain.Position]uint64
}

// A place is where an entry's data is.
type place struct {
	term, sum        uint64
	segment          *segment // nil until it is synced
	offset           int64
	length, checksum uint32
	// before is the size of all earlier entries, counted from anywhere.
	before int64
}

// recordMark and a version begin every record but those of layout 7. They begin with their number, which is never 0, and have no sums.
const recordMark = 0

func (l *Log) Fields(c *codec.Coder) {
	codec.Uint(c, &l.records)
	codec.Uint(c, &l.Serial)
	codec.Uint(c, &l.Head.Term)
	codec.Uint(c, &l.Vote)
	codec.Uint(c, &l.Format)
	c.Bytes(&l.Rejoin)
	l.start.Position.Fields(c)
	l.end.Fields(c)
	sumField(c, &l.start.Sum)
}

func sumField(c *codec.Coder, sum *uint64) {
	if c.Version >= version.Second {
		codec.Uint(c, sum)
	}
}

func openLog(s *Store) *Log {
	l := &Log{files: segments{store: s}, expected: map[domain.Position]uint64{}}
	l.ended = make(chan written, 1)
	s.Log = l // so that its files are closed if this fails
	l.files.replay(l.replay)
	if uint64(len(l.places)) != l.end.Index-l.start.Index {
		s.check("open the log", fmt.Errorf("%w: it should have the entries after %d through %d, and has only the last %d",
			errDamaged, l.start.Index, l.end.Index, len(l.places)))
	}
	l.synced = l.describe()
	l.syncedThrough = l.end.Index
	l.recordedThrough = l.end.Index
	return l
}

// Decayed reports whether the log had a last record that was written whole and is damaged or gone now.
func (l *Log) Decayed() bool { return l.files.decayed }

func (l *Log) replay(in *segment, offset int64, body []byte) {
	previous := l.records
	oldEnd := l.end.Index
	c := codec.Reader(body)
	if body[0] == recordMark {
		c.Reset(body[1:])
		c.Begin(new(version.Number))
	}
	l.Fields(c)
	l.Rejoin = slices.Clone(l.Rejoin)
	if l.records != previous+1 {
		l.places = nil // what came before may have been compacted; if it was needed, openLog will see
	}
	var added []place
	for len(c.Buffer()) > 0 {
		var term, sum uint64
		var data []byte
		codec.Uint(c, &term)
		sumField(c, &sum)
		c.Bytes(&data)
		added = append(added, placeOf(term, sum, data, in, offset+int64(len(body)-len(c.Buffer()))))
	}
	l.files.store.check("read the log", c.Err())
	l.index(oldEnd, added)
}

func placeOf(term, sum uint64, data []byte, in *segment, end int64) place {
	return place{term, sum, in, end - int64(len(data)), uint32(len(data)), crc32.Checksum(data, castagnoli), 0}
}

// entryOverhead is about what an entry takes besides its data.
const entryOverhead = 32

func (p *place) through() int64 { return p.before + int64(p.length) + entryOverhead }

// index brings places, which ran through oldEnd, up to date with a record.
func (l *Log) index(oldEnd uint64, added []place) {
	replaced := oldEnd + uint64(len(added)) - l.end.Index // huge if the log has jumped ahead
	l.places = l.places[:uint64(len(l.places))-min(replaced, uint64(len(l.places)))]
	for _, p := range added {
		if n := len(l.places); n > 0 {
			p.before = l.places[n-1].through()
		}
		l.places = append(l.places, p)
	}
	if keep := l.end.Index - l.start.Index; keep < uint64(len(l.places)) {
		l.places = l.places[uint64(len(l.places))-keep:]
	}
}

// Start returns the position that the first entry follows.
func (l *Log) Start() domain.Position { return l.start.Position }

// Bytes returns the size of the entries that it has after one index and through another.
func (l *Log) Bytes(after, through uint64) int64 {
	after, through = max(after, l.start.Index), min(through, l.end.Index)
	if after >= through {
		return 0
	}
	return l.places[through-l.start.Index-1].through() - l.places[after-l.start.Index].before
}

// Tail returns the lowest index that the log could start after, with at most so many bytes through another.
func (l *Log) Tail(through uint64, bytes int64) uint64 {
	start := l.start.Index
	return start + uint64(sort.Search(len(l.places), func(i int) bool { return l.Bytes(start+uint64(i), through) <= bytes }))
}

// End returns the position of the last entry.
func (l *Log) End() domain.Position { return l.end }

func (l *Log) placeAt(index uint64) *place { return &l.places[index-l.start.Index-1] }

// Stage has the next write save the head, and entries that replace any with the same or higher indexes.
func (l *Log) Stage(entries []*raftpb.Entry) {
	l.changed = true
	if len(entries) == 0 {
		return
	}
	before, _ := l.At(entries[0].GetIndex() - 1)
	l.dropAfter(before.Position)
	sum := before.Sum
	for _, e := range entries {
		sum = l.sumAfter(sum, e)
		l.end = PositionOf(e)
		l.index(l.end.Index-1, []place{placeOf(e.GetTerm(), sum, e.Data, nil, 0)})
		l.recent = append(l.recent, e)
		l.recentSize += len(e.Data)
	}
	l.ExpectNothing()
}

func (l *Log) dropAfter(end domain.Position) {
	dropped := int(l.end.Index - end.Index)
	l.end = end
	l.places = l.places[:len(l.places)-dropped]
	kept := max(len(l.recent)-dropped, 0)
	for _, e := range l.recent[kept:] {
		l.recentSize -= len(e.Data)
	}
	l.recent = slices.Delete(l.recent, kept, len(l.recent))
	l.syncedThrough = min(l.syncedThrough, end.Index)
	l.recordedThrough = min(l.recordedThrough, end.Index)
}

// Append is Stage and then Sync.
func (l *Log) Append(entries []*raftpb.Entry) {
	l.Stage(entries)
	l.Sync()
}

// Reset empties the log, which goes on from a snapshot's position. It waits for the disk.
func (l *Log) Reset(at domain.SummedPosition) {
	l.Sync()
	l.stageReset(at)
	l.Sync()
}

func (l *Log) stageReset(at domain.SummedPosition) {
	if l.Head.Term < at.Term {
		l.Head.Term = at.Term
		l.Vote = 0
	}
	l.start = at
	l.end = at.Position
	l.nextStart = 0
	l.places = nil
	l.recent = nil
	l.recentSize = 0
	l.recordedThrough = at.Index
	l.Stage(nil)
}

// Truncate drops the entries that follow one. It waits for the disk.
func (l *Log) Truncate(end domain.Position) {
	l.dropAfter(end)
	l.Append(nil)
}

// CompactWithNext has the next write forget the entries through index, whose effects must be durable.
func (l *Log) CompactWithNext(index uint64) { l.nextStart = index }

// moveStart does that in memory, and reports whether there was anything to forget.
func (l *Log) moveStart() bool {
	if l.nextStart <= l.start.Index {
		return false
	}
	if l.nextStart > l.syncedThrough {
		l.files.store.check("compact the log", raft.ErrUnavailable)
	}
	l.start, _ = l.At(l.nextStart)
	l.index(l.end.Index, nil)
	return true
}

func (l *Log) trimRecent() {
	least := max(int(l.end.Index-l.syncedThrough), 1)
	for len(l.recent) > least && (len(l.recent) > recentEntries || l.recentSize > recentBytes) {
		l.recentSize -= len(l.recent[0].Data)
		l.recent[0] = nil
		l.recent = l.recent[1:]
	}
}

// The rest is most of raft.Storage.

func (l *Log) FirstIndex() (uint64, error) { return l.start.Index + 1, nil }
func (l *Log) LastIndex() (uint64, error)  { return l.end.Index, nil }

func (l *Log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.start.Index:
		return 0, raft.ErrCompacted
	case index > l.end.Index:
		return 0, raft.ErrUnavailable
	case index == l.start.Index:
		return l.start.Term, nil
	}
	return l.places[index-l.start.Index-1].term, nil
}

func (l *Log) Entries(from, to, maxSize uint64) (entries []*raftpb.Entry, _ error) {
	if from <= l.start.Index {
		return nil, raft.ErrCompacted
	} else if to > l.end.Index+1 {
		return nil, raft.ErrUnavailable
	}
	for index, size := from, uint64(0); index < to; index++ {
		size += uint64(l.places[index-l.start.Index-1].length) + entryOverhead
		if size > maxSize && len(entries) > 0 {
			break
		}
		entries = append(entries, l.entry(index))
	}
	return slices.Clip(entries), nil
}

func (l *Log) entry(index uint64) *raftpb.Entry {
	if back := l.end.Index - index; back < uint64(len(l.recent)) {
		return l.recent[len(l.recent)-1-int(back)]
	}
	p := l.places[index-l.start.Index-1]
	data := make([]byte, p.length)
	l.files.read(p.segment, data, p.offset)
	if crc32.Checksum(data, castagnoli) != p.checksum {
		l.files.store.check("read the log", fmt.Errorf("%w: entry %d has a bad checksum", errDamaged, index))
	}
	return &raftpb.Entry{Term: new(p.term), Index: new(index), Data: data}
}
