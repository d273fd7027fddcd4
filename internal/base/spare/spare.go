// Package spare saves a goroutine from waiting for memory. New memory is in none of the processor's
// caches, so a Pool uses again what was given up a moment ago. Warm fetches what has gone cold.
package spare

import "slices"

// most bounds a pool, so that a burst's memory goes back to the collector.
const most = 4096

// A Pool is empty when it is zero.
type Pool[T any] struct{ free []*T }

// Get returns a zero value.
func (p *Pool[T]) Get() *T {
	last := len(p.free) - 1
	if last < 0 {
		return new(T)
	}
	v := p.free[last]
	p.free[last] = nil
	p.free = p.free[:last]
	return v
}

// Warm reads what the next n calls of Get will return.
func (p *Pool[T]) Warm(n int) (sum uint64) {
	for _, v := range p.free[max(len(p.free)-n, 0):] {
		sum += Warm(v)
	}
	return sum
}

// Put wipes a value, which nothing may point to any more.
func (p *Pool[T]) Put(v *T) {
	var zero T
	*v = zero
	if len(p.free) < most {
		p.free = append(p.free, v)
	}
}

// DropFirst removes a queue's first n items. If few are left, it moves them to the front, so that the
// queue goes on in the same memory. Otherwise its appends would keep running off the end, and allocating.
func DropFirst[T any](queue []T, n int) []T {
	if len(queue) <= 8*n && cap(queue) <= most {
		return slices.Delete(queue, 0, n)
	}
	clear(queue[:n])
	return queue[n:]
}
