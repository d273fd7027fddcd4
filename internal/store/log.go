package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/codec"
	"github.com/tollgate-clearing/tollgate/internal/domain"
	"github.com/tollgate-clearing/tollgate/internal/rows"
)

// The newest entries are kept in memory too, within both bounds.
const (
	recentEntries = 1024
	recentBytes   = 8 << 20
)

// Head is what a replica must remember besides its entries. It is written with every sync.
type Head struct {
	// Serial counts syncs. The witness compares it.
	Serial     uint64
	Term, Vote uint64
	// Rejoin is the replica's own record of incarnations.
	Rejoin []byte
}

// A Log is a replica's Raft log. Every change but Cut is synced before it returns.
type Log struct {
	store *Store
	db    *pebble.DB
	// Head may be changed freely, and is saved by the next Append or Reset.
	Head

	// The entries are those after start, through end.
	start, end domain.Position
	recent     []*raftpb.Entry // they run through end
	recentSize int
}

var headKey = []byte{'h'}

func entryKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte{'e'}, index) }

func (l *Log) Code(c *codec.Coder) {
	codec.Uint(c, &l.Serial)
	codec.Uint(c, &l.Head.Term)
	codec.Uint(c, &l.Vote)
	c.Bytes(&l.Rejoin)
	l.start.Code(c)
	l.end.Code(c)
}

func openLog(s *Store) *Log {
	o := &pebble.Options{MemTableSize: 8 << 20, MemTableStopWritesThreshold: 4, L0StopWritesThreshold: 100}
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	s.Log = &Log{store: s, db: s.openDB(logDir, o)}
	if value := s.get(s.Log.db, headKey); value != nil {
		rows.Decode(headKey, value, s.Log)
	}
	return s.Log
}

func (s *Store) get(from pebble.Reader, key []byte) []byte {
	value, closer, err := from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	s.check("read", err)
	defer closer.Close()
	return append([]byte{}, value...)
}

// End returns the position of the last entry.
func (l *Log) End() domain.Position { return l.end }

// Append writes the head, and entries that replace any with the same or higher indexes.
func (l *Log) Append(entries []*raftpb.Entry) {
	batch := l.db.NewBatch()
	if len(entries) > 0 {
		first, last := entries[0].GetIndex(), entries[len(entries)-1]
		if first <= l.end.Index {
			batch.DeleteRange(entryKey(first), entryKey(l.end.Index+1), nil)
			l.recent, l.recentSize = nil, 0
		}
		for _, e := range entries {
			op := batch.SetDeferred(9, 8+len(e.Data))
			copy(op.Key, entryKey(e.GetIndex()))
			binary.BigEndian.PutUint64(op.Value, e.GetTerm())
			copy(op.Value[8:], e.Data)
			op.Finish()
			l.remember(e)
		}
		l.end = domain.Position{Term: last.GetTerm(), Index: last.GetIndex()}
	}
	l.Serial++
	l.commit(batch, pebble.Sync)
}

func (l *Log) remember(e *raftpb.Entry) {
	l.recent, l.recentSize = append(l.recent, e), l.recentSize+len(e.Data)
	for len(l.recent) > recentEntries || l.recentSize > recentBytes && len(l.recent) > 1 {
		l.recentSize -= len(l.recent[0].Data)
		l.recent[0], l.recent = nil, l.recent[1:]
	}
}

// Reset empties the log, which goes on from a snapshot's position.
func (l *Log) Reset(at domain.Position) {
	batch := l.db.NewBatch()
	batch.DeleteRange(entryKey(0), entryKey(l.end.Index+1), nil)
	l.start, l.end, l.recent, l.recentSize = at, at, nil, 0
	if l.Head.Term < at.Term {
		l.Head.Term, l.Vote = at.Term, 0
	}
	l.Serial++
	l.commit(batch, pebble.Sync)
}

// Cut forgets the entries through index, whose effects must be durable.
func (l *Log) Cut(index uint64) {
	if index <= l.start.Index {
		return
	}
	term, _ := l.Term(index)
	batch := l.db.NewBatch()
	batch.DeleteRange(entryKey(l.start.Index), entryKey(index+1), nil)
	l.start = domain.Position{Term: term, Index: index}
	l.commit(batch, pebble.NoSync)
}

func (l *Log) commit(batch *pebble.Batch, sync *pebble.WriteOptions) {
	batch.Set(headKey, codec.Append(nil, l), nil)
	l.store.check("write the log", errors.Join(batch.Commit(sync), batch.Close()))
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
	case index == l.end.Index:
		return l.end.Term, nil
	}
	return l.entry(index).GetTerm(), nil
}

func (l *Log) Entries(from, to, maxSize uint64) (entries []*raftpb.Entry, _ error) {
	if from <= l.start.Index {
		return nil, raft.ErrCompacted
	} else if to > l.end.Index+1 {
		return nil, raft.ErrUnavailable
	}
	for index, size := from, uint64(0); index < to; index++ {
		e := l.entry(index)
		if size += uint64(len(e.Data)) + 32; size > maxSize && len(entries) > 0 {
			break
		}
		entries = append(entries, e)
	}
	return slices.Clip(entries), nil
}

func (l *Log) entry(index uint64) *raftpb.Entry {
	if back := l.end.Index - index; back < uint64(len(l.recent)) {
		return l.recent[len(l.recent)-1-int(back)]
	}
	value := l.store.get(l.db, entryKey(index))
	if len(value) < 8 {
		l.store.check("read the log", fmt.Errorf("%w: entry %d is missing", errDamaged, index))
	}
	return &raftpb.Entry{Term: new(binary.BigEndian.Uint64(value)), Index: new(index), Data: value[8:]}
}
