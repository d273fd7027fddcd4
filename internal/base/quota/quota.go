// Package quota shares out what strangers can fill.
package quota

import (
	"fmt"
	"maps"

	"github.com/tollgate-clearing/tollgate/internal/base/intmap"
)

// A Tally counts things by key, and spends no memory on a key with none.
type Tally[K intmap.Key] struct {
	by    intmap.Map[K, int32]
	total int
}

// Add changes key's count by n.
func (t *Tally[K]) Add(key K, n int32) {
	t.total += int(n)
	count := t.by.At(key)
	*count += n
	if *count == 0 {
		t.by.Delete(key)
	}
}

// Of returns key's count.
func (t *Tally[K]) Of(key K) int { return int(t.by.Get(key)) }

// Total returns the sum of the counts.
func (t *Tally[K]) Total() int { return t.total }

// Holders returns how many keys have any.
func (t *Tally[K]) Holders() int { return t.by.Len() }

// Equal reports whether two tallies have the same counts.
func (t *Tally[K]) Equal(other *Tally[K]) bool {
	return maps.Equal(maps.Collect(t.by.All()), maps.Collect(other.by.All()))
}

func (t Tally[K]) String() string { return fmt.Sprint(maps.Collect(t.by.All())) }

// Admits reports whether key may have one more of a shared capacity.
func (t *Tally[K]) Admits(key K, capacity int) bool {
	return AdmitsAnyone(t.total, capacity) || AdmitsAmong(t.Of(key), t.by.Len(), t.total, capacity)
}

// AdmitsAnyone reports whether so little is taken that it does not matter by whom.
func AdmitsAnyone(total, capacity int) bool { return Admits(total, total, capacity) }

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
