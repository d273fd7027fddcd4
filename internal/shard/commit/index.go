package commit

import (
	"encoding/binary"
	"hash/maphash"
	"iter"
	"math/bits"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// An index finds things that carry their payment's id. It is open-addressed and
// keeps only fingerprints, so it takes half the memory of a map from ids, and
// misses the processor's caches less often.
type index[T identified] struct {
	// Invariant: it is at most three quarters full, and no free slot lies between an item and its home.
	slots  []indexSlot[T]
	count  int
	warmed uint64
}

type identified interface{ id() *domain.PaymentID }

func (r *Record) id() *domain.PaymentID { return &r.ID }
func (p *part) id() *domain.PaymentID   { return &p.ID }

type indexSlot[T any] struct {
	item T
	hash uint32 // 0 in a free slot
}

// The seed is secret, since terminals choose ids. Nothing depends on the order of slots.
var indexSeed = [...]uint64{secret(), secret(), secret(), secret(), secret(), secret()}

func secret() uint64 { return new(maphash.Hash).Sum64() } // each Hash draws its own seed

// fingerprintOf mixes as wyhash does. Package maphash would need a copy of the id without its label.
func fingerprintOf(id *domain.PaymentID) uint64 {
	key := mix(binary.LittleEndian.Uint64(id.Key[:8])^indexSeed[0], binary.LittleEndian.Uint64(id.Key[8:])^indexSeed[1])
	place := mix(uint64(id.Time)^indexSeed[2], uint64(id.Anchor)^indexSeed[3])
	return mix(key^place^indexSeed[4], uint64(id.Maker.Member())^indexSeed[5])
}

func hashOf(id *domain.PaymentID) uint32 { return uint32(fingerprintOf(id)) | 1<<31 }

func mix(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

func (x *index[T]) wrap(i int) int { return i & (len(x.slots) - 1) }

// find returns an id's slot, or -1.
func (x *index[T]) find(id domain.PaymentID) int {
	if x.count == 0 {
		return -1
	}
	hash := hashOf(&id)
	for i := x.wrap(int(hash)); x.slots[i].hash != 0; i = x.wrap(i + 1) {
		if x.slots[i].hash == hash && x.slots[i].item.id().Same(id) {
			return i
		}
	}
	return -1
}

// get returns the zero value if the id is not there.
func (x *index[T]) get(id domain.PaymentID) (item T) {
	if i := x.find(id); i >= 0 {
		item = x.slots[i].item
	}
	return item
}

// warm reads the slots at which the searches for some ids begin. The index must have had an item.
func (x *index[T]) warm(hashes []uint32) (sum uint64) {
	for _, hash := range hashes {
		sum += uint64(x.slots[x.wrap(int(hash))].hash)
	}
	return sum
}

// appendLikely appends the items that some ids probably have. It reads all their
// slots before it depends on any, and reads no item, so its cache misses overlap.
func (x *index[T]) appendLikely(items []T, hashes []uint32) []T {
	if x.count == 0 {
		return items
	}
	x.warmed += x.warm(hashes)
	for _, hash := range hashes {
		i := x.wrap(int(hash))
		for x.slots[i].hash != 0 && x.slots[i].hash != hash {
			i = x.wrap(i + 1)
		}
		if x.slots[i].hash != 0 {
			items = append(items, x.slots[i].item)
		}
	}
	return items
}

// add takes an item whose id is not there.
func (x *index[T]) add(item T) {
	x.count++
	if 4*x.count > 3*len(x.slots) {
		old := x.slots
		x.slots = make([]indexSlot[T], max(2*len(old), 8))
		for _, slot := range old {
			if slot.hash != 0 {
				x.place(slot)
			}
		}
	}
	x.place(indexSlot[T]{item, hashOf(item.id())})
}

func (x *index[T]) place(slot indexSlot[T]) {
	i := x.wrap(int(slot.hash))
	for x.slots[i].hash != 0 {
		i = x.wrap(i + 1)
	}
	x.slots[i] = slot
}

// remove fills the hole with each later item that was placed beyond it.
func (x *index[T]) remove(id domain.PaymentID) {
	hole := x.find(id)
	if hole < 0 {
		return
	}
	for i := x.wrap(hole + 1); x.slots[i].hash != 0; i = x.wrap(i + 1) {
		if fromHome := x.wrap(i - int(x.slots[i].hash)); fromHome >= x.wrap(i-hole) {
			x.slots[hole] = x.slots[i]
			hole = i
		}
	}
	x.slots[hole] = indexSlot[T]{}
	x.count--
}

// all visits the items in an order that differs between replicas.
func (x *index[T]) all() iter.Seq[T] {
	return func(yield func(T) bool) {
		for _, slot := range x.slots {
			if slot.hash != 0 && !yield(slot.item) {
				return
			}
		}
	}
}

func (x *index[T]) len() int { return x.count }
