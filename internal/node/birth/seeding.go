// Package birth keeps an unborn shard a running copy of its parent, until the parent splits.
//
// The child is a Raft group like any other, which begins empty. Its leader copies the parent's rows into the
// child's own log, and then every entry that the parent applies. So crashes, elections, snapshots and lost disks
// need no rules of their own, and the group is healthy before anything is at stake. spec/birth.pml has the model.
package birth

import (
	"bytes"

	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// An entry that seeds a copy begins with a zero, which is no version, and then has one of these.
const (
	clearRows = iota
	moreRows
	// lastRows has the globals. Invariant: so rows that have those are whole, and any others count as none.
	lastRows
)

func seedEntry(kind byte, chunk []byte) []byte { return append([]byte{0, kind}, chunk...) }

// IsSeed reports whether an entry of a log is no shard.Entry, but part of the rows that a copy begins with.
func IsSeed(entry []byte) bool { return len(entry) > 1 && entry[0] == 0 }

// Clears reports whether such an entry deletes all the rows that came before it.
func Clears(entry []byte) bool { return entry[1] == clearRows }

// A Seeding is the state machine of a copy that has no shard yet. Its zero value is ready.
type Seeding struct {
	// Whole is set once it has taken the last of the rows.
	Whole bool

	unsaved [][]byte
	bytes   int
}

// Apply takes an entry for which IsSeed holds.
func (s *Seeding) Apply(entry []byte) {
	s.Whole = entry[1] == lastRows
	s.unsaved = append(s.unsaved, bytes.Clone(entry[2:]))
	s.bytes += len(entry)
}

// Checkpoint gives w the rows that have come since the last one.
func (s *Seeding) Checkpoint(w rows.Writer) {
	for _, chunk := range s.unsaved {
		store.EachRow(chunk, w.Set)
	}
	s.unsaved = nil
	s.bytes = 0
}

// Pending weighs those as a shard weighs its own.
func (s *Seeding) Pending() int { return s.bytes / 256 }
