package lease

import (
	"hash/maphash"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/quota"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// maxRemembered bounds the declarations that are kept in memory. When it is reached, they are all forgotten.
const maxRemembered = 4096

var declaredSeed = maphash.MakeSeed()

// declarations is the table of them. Every acquisition of an idle resource asks for one, and a read of the disk costs as much as
// several payments. So memory knows that most locks have none, and has those of the pools that are in use. No answer depends on that.
type declarations struct {
	dirty *rows.DirtySet
	// Invariant: this counts the rows by a hash of their keys, which is so short that the counts take at most a megabyte.
	byHash quota.Tally[uint16]
	// Invariant: each is as its row is.
	remembered map[domain.Resource]declaration
	key        []byte
}

func hashOfKey(key []byte) uint16 { return uint16(maphash.Bytes(declaredSeed, key)) }

func (s *declarations) load(dirty *rows.DirtySet) {
	s.dirty = dirty
	s.remembered = map[domain.Resource]declaration{}
	dirty.Disk().Scan(rows.Pools.Key(), func(key, _ []byte) { s.byHash.Add(hashOfKey(key), 1) })
}

func (s *declarations) keyOf(r domain.Resource) []byte {
	s.key = r.AppendKey(rows.Pools.AppendKey(s.key[:0]))
	return s.key
}

func (s *declarations) get(r domain.Resource) declaration {
	if s.byHash.Of(hashOfKey(s.keyOf(r))) == 0 {
		return declaration{Settings: Settings{Slots: 1}}
	}
	d, known := s.remembered[r]
	if !known {
		d = s.read(r)
		if len(s.remembered) >= maxRemembered {
			clear(s.remembered)
		}
		s.remembered[r] = d
	}
	d.filled = slices.Clone(d.filled) // which its pool changes
	return d
}

func (s *declarations) read(r domain.Resource) declaration {
	d := declaration{Settings: Settings{Slots: 1}}
	d.declared = s.dirty.Get(s.keyOf(r), &d)
	return d
}

// put is told whether the resource had no declaration.
func (s *declarations) put(r domain.Resource, d *declaration, first bool) {
	s.dirty.Put(s.keyOf(r), d)
	delete(s.remembered, r)
	if first {
		s.byHash.Add(hashOfKey(s.keyOf(r)), 1)
	}
}

func (s *declarations) remove(r domain.Resource) {
	s.dirty.Delete(s.keyOf(r))
	delete(s.remembered, r)
	s.byHash.Add(hashOfKey(s.keyOf(r)), -1)
}
