package store

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Every entry has a sum, which covers it and all before it. The leader that makes an entry computes the sum,
// and it is then stored and sent with the entry. Entries that were made in layout 7 have the sum 0 wherever they go.

// NextSum returns the sum of a new entry.
func NextSum(previous, term uint64, data []byte) uint64 {
	var parts [24]byte
	binary.BigEndian.PutUint64(parts[0:], previous)
	binary.BigEndian.PutUint64(parts[8:], term)
	binary.BigEndian.PutUint64(parts[16:], xxhash.Sum64(data))
	return xxhash.Sum64(parts[:])
}

// PositionOf returns an entry's position.
func PositionOf(e *raftpb.Entry) domain.Position {
	return domain.Position{Term: e.GetTerm(), Index: e.GetIndex()}
}

// At returns the position of an entry. It reports false for an index before the log's start or after its end.
func (l *Log) At(index uint64) (domain.SummedPosition, bool) {
	switch {
	case index < l.start.Index || index > l.end.Index:
		return domain.SummedPosition{}, false
	case index == l.start.Index:
		return l.start, true
	}
	p := &l.places[index-l.start.Index-1]
	return domain.SummedPosition{Position: domain.Position{Term: p.term, Index: index}, Sum: p.sum}, true
}

// SummedEnd is End with its sum.
func (l *Log) SummedEnd() domain.SummedPosition {
	end, _ := l.At(l.end.Index)
	return end
}

// Has reports whether the log has an entry. One before the log's start can no
// longer be compared, and counts as present unless its term is later than the start's.
func (l *Log) Has(p domain.SummedPosition) bool {
	if p.Index < l.start.Index {
		return p.Term <= l.start.Term
	}
	own, found := l.At(p.Index)
	return found && own == p
}

// SumOf returns the sum of the entry with a term and an index, whether it is in the log or only expected.
func (l *Log) SumOf(p domain.Position) (sum uint64, found bool) {
	if sum, found := l.expected[p]; found {
		return sum, true
	}
	if own, found := l.At(p.Index); found && own.Position == p {
		return own.Sum, true
	}
	return 0, false
}

// Expect takes the sum of an entry that has yet to be staged, and may never be.
func (l *Log) Expect(p domain.SummedPosition) { l.expected[p.Position] = p.Sum }

// sumAfter returns the sum of an entry that is being staged. One that is not expected is this replica's own.
func (l *Log) sumAfter(previous uint64, e *raftpb.Entry) uint64 {
	if sum, found := l.expected[PositionOf(e)]; found {
		return sum
	}
	return NextSum(previous, e.GetTerm(), e.Data)
}

// ExpectNothing forgets the sums of entries that will not be staged after all.
func (l *Log) ExpectNothing() { clear(l.expected) }
