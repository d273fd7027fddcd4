// Package intmap is a map from numbers, for the few dozen look-ups that each payment makes.
//
// Unlike the built-in map it gives a value's address, so a count changes in one look-up. It keeps
// each value beside its key, so a look-up misses the processor's caches once, and can be read ahead.
package intmap

import (
	"hash/maphash"
	"iter"
	"math/bits"
)

// A Key is any number.
type Key interface {
	~int | ~uint16 | ~uint32 | ~uint64
}

// A Map is empty when it is zero. It never shrinks.
type Map[K Key, V any] struct {
	// Invariant: it is at most three quarters full, and no free slot lies between a key and its home.
	slots []slot[K, V]
	count int
}

type slot[K Key, V any] struct {
	key   K
	used  bool
	value V
}

// The seed is secret, since terminals choose some keys. Each Hash draws its own.
var seed = [...]uint64{new(maphash.Hash).Sum64(), new(maphash.Hash).Sum64()}

func (m *Map[K, V]) wrap(i int) int { return i & (len(m.slots) - 1) }

// home mixes twice, as wyhash does. After one product, some seeds would heap consecutive keys together.
func (m *Map[K, V]) home(key K) int {
	high, low := bits.Mul64(uint64(key)^seed[0], 0x9e3779b97f4a7c15)
	high, low = bits.Mul64(high^seed[1], low^0xa0761d6478bd642f)
	return m.wrap(int(high ^ low))
}

// find returns a key's slot, or the free one that it would take. There must be slots.
func (m *Map[K, V]) find(key K) int {
	i := m.home(key)
	for m.slots[i].used && m.slots[i].key != key {
		i = m.wrap(i + 1)
	}
	return i
}

// Len returns the number of keys.
func (m *Map[K, V]) Len() int { return m.count }

// Find returns the address of a key's value, or nil. It is good until a key is added or deleted.
func (m *Map[K, V]) Find(key K) *V {
	if m.count > 0 {
		if s := &m.slots[m.find(key)]; s.used {
			return &s.value
		}
	}
	return nil
}

// Get returns a key's value, or the zero value.
func (m *Map[K, V]) Get(key K) (value V) {
	if m.count > 0 {
		value = m.slots[m.find(key)].value
	}
	return value
}

// At is Find, but adds the key with the zero value if it is not there.
func (m *Map[K, V]) At(key K) *V {
	if 4*m.count >= 3*len(m.slots) {
		m.resize(max(2*len(m.slots), 4))
	}
	s := &m.slots[m.find(key)]
	if !s.used {
		s.key = key
		s.used = true
		m.count++
	}
	return &s.value
}

// Expect makes room for n keys at once.
func (m *Map[K, V]) Expect(n int) {
	if 4*n > 3*len(m.slots) {
		m.resize(1 << bits.Len(uint(max(4*n/3, 3))))
	}
}

func (m *Map[K, V]) resize(slots int) {
	old := m.slots
	m.slots = make([]slot[K, V], slots)
	for i := range old {
		if old[i].used {
			m.slots[m.find(old[i].key)] = old[i]
		}
	}
}

// Delete removes a key if it is there. It fills the hole with each later key that was placed beyond it.
func (m *Map[K, V]) Delete(key K) {
	if m.count == 0 {
		return
	}
	hole := m.find(key)
	if !m.slots[hole].used {
		return
	}
	for i := m.wrap(hole + 1); m.slots[i].used; i = m.wrap(i + 1) {
		if fromHome := m.wrap(i - m.home(m.slots[i].key)); fromHome >= m.wrap(i-hole) {
			m.slots[hole] = m.slots[i]
			hole = i
		}
	}
	m.slots[hole] = slot[K, V]{}
	m.count--
}

// Clear removes every key. It keeps the memory, unless that was mostly unused.
func (m *Map[K, V]) Clear() {
	if 8*m.count < len(m.slots) {
		m.slots = nil
	}
	clear(m.slots)
	m.count = 0
}

// Home returns where the search for a key begins, or nil, without reading it. Many can then be read in a row, so that their cache misses overlap.
func (m *Map[K, V]) Home(key K) *K {
	if len(m.slots) == 0 {
		return nil
	}
	return &m.slots[m.home(key)].key
}

// All visits the keys in an order that differs between processes. None may be added or deleted meanwhile.
func (m *Map[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for i := range m.slots {
			if s := &m.slots[i]; s.used && !yield(s.key, s.value) {
				return
			}
		}
	}
}
