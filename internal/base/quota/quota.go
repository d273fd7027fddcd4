// Package quota shares out what strangers can fill.
package quota

import "maps"

// A Tally counts things by key, and spends no memory on a key with none.
type Tally[K comparable] struct {
	by    map[K]int32
	total int
}

// Add changes key's count by n.
func (t *Tally[K]) Add(key K, n int32) {
	if t.by == nil {
		t.by = map[K]int32{}
	}
	t.total += int(n)
	if count := t.by[key] + n; count != 0 {
		t.by[key] = count
	} else {
		delete(t.by, key)
	}
}

// Of returns key's count.
func (t *Tally[K]) Of(key K) int { return int(t.by[key]) }

// Total returns the sum of the counts.
func (t *Tally[K]) Total() int { return t.total }

// Equal reports whether two tallies have the same counts.
func (t *Tally[K]) Equal(other *Tally[K]) bool { return maps.Equal(t.by, other.by) }

// Admits reports whether key may have one more of a shared capacity.
func (t *Tally[K]) Admits(key K, capacity int) bool {
	return AdmitsAmong(t.Of(key), len(t.by), t.total, capacity)
}

// Admits is the rule for sharing: nobody takes more once it has as many as
// remain free. One hoarder stops at a half, and two that come together at a third each.
func Admits(mine, total, capacity int) bool { return mine < capacity-total }

// leastParted is the least capacity of which parts are guaranteed. A smaller one is kept to exactly.
const leastParted = 16

// AdmitsAmong is Admits, given how many hold any. Hoarders that come one after another and keep what they take would
// get a half, a quarter, and at last everything. So each may always have an equal part of a quarter of the capacity,
// and a newcomer always gets in. The total can then pass the capacity, but it takes hundreds of hoarders to double it.
func AdmitsAmong(mine, holders, total, capacity int) bool {
	return Admits(mine, total, capacity) || capacity >= leastParted && mine*holders < capacity/4
}
