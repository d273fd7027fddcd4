package commit

import (
	"hash/maphash"

	"github.com/tollgate-clearing/tollgate/internal/domain"
)

// An index finds things that carry their payment's id. It is keyed by a
// fingerprint, and so takes under half the memory of a map from ids.
type index[T interface{ id() *domain.PaymentID }] struct {
	// Invariant: an id is in at most one of these.
	byPrint map[uint32]T
	clashes map[domain.PaymentID]T // whose fingerprint was taken when they came
}

var indexSeed = maphash.MakeSeed()

func fingerprint(id domain.PaymentID) uint32 { return uint32(maphash.Comparable(indexSeed, id)) }

func (r *Record) id() *domain.PaymentID { return &r.ID }
func (p *part) id() *domain.PaymentID   { return &p.ID }

// get returns the zero value if the id is not there.
func (x *index[T]) get(id domain.PaymentID) T {
	if item, ok := x.byPrint[fingerprint(id)]; ok && *item.id() == id {
		return item
	}
	return x.clashes[id]
}

// add takes an item whose id is not there.
func (x *index[T]) add(item T) {
	if x.byPrint == nil {
		x.byPrint, x.clashes = map[uint32]T{}, map[domain.PaymentID]T{}
	}
	key := fingerprint(*item.id())
	if _, taken := x.byPrint[key]; taken {
		x.clashes[*item.id()] = item
	} else {
		x.byPrint[key] = item
	}
}

func (x *index[T]) remove(id domain.PaymentID) {
	key := fingerprint(id)
	if item, ok := x.byPrint[key]; ok && *item.id() == id {
		delete(x.byPrint, key)
	} else {
		delete(x.clashes, id)
	}
}

func (x *index[T]) len() int { return len(x.byPrint) + len(x.clashes) }
