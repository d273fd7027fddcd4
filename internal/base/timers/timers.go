// Package timers is a queue of deadlines for a state machine.
package timers

import (
	"iter"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A Timer is embedded in whatever has a deadline.
type Timer struct {
	Due domain.LeaseTime
	// Arrival is unique in its queue and breaks ties, so that a replica that
	// has reloaded its timers fires them in the same order as one that has not.
	Arrival uint64
	cell    int32 // in its queue, from 1; 0 when stopped
}

func (t *Timer) timer() *Timer { return t }

// Running reports whether the timer is in a queue.
func (t *Timer) Running() bool { return t.cell != 0 }

func (t *Timer) Fields(c *codec.Coder) {
	codec.Int(c, &t.Due)
	codec.Uint(c, &t.Arrival)
}

type timed interface {
	comparable
	timer() *Timer
}

// A Queue holds things in order of their deadlines.
//
// Nearly all timers are stopped long before they are due, and their owners are in none of the processor's
// caches. So stopping one only empties its cell, and the heap, which has the deadlines, never reads an owner.
type Queue[T timed] struct {
	// Invariant: each cell is either in free or has one slot in the heap. The first slot's
	// cell is not empty, and the empty cells in the heap are at most half of it, or fewStopped.
	heap    []slot
	cells   []T
	free    []int32
	stopped int
}

const children, fewStopped = 4, 32

type slot struct {
	due     domain.LeaseTime
	arrival uint64
	cell    int32
}

func (s *slot) before(t *slot) bool {
	return s.due < t.due || s.due == t.due && s.arrival < t.arrival
}

// Set starts item's timer, or moves it.
func (q *Queue[T]) Set(item T, due domain.LeaseTime) {
	t := item.timer()
	q.stop(t)
	t.Due = due
	if last := len(q.free) - 1; last >= 0 {
		t.cell = q.free[last]
		q.free = q.free[:last]
		q.cells[t.cell-1] = item
	} else {
		q.cells = append(q.cells, item)
		t.cell = int32(len(q.cells))
	}
	added, hole := slot{due, t.Arrival, t.cell}, len(q.heap)
	q.heap = append(q.heap, added)
	for parent := (hole - 1) / children; hole > 0 && added.before(&q.heap[parent]); parent = (hole - 1) / children {
		q.heap[hole] = q.heap[parent]
		hole = parent
	}
	q.heap[hole] = added
}

// Stop stops item's timer if it runs.
func (q *Queue[T]) Stop(item T) { q.stop(item.timer()) }

func (q *Queue[T]) stop(t *Timer) {
	if t.cell == 0 {
		return
	}
	var none T
	wasFirst := t.cell == q.heap[0].cell
	q.cells[t.cell-1] = none
	t.cell = 0
	q.stopped++
	if q.stopped > max(len(q.heap)/2, fewStopped) {
		q.sweep()
	}
	for wasFirst && len(q.heap) > 0 && q.release(q.heap[0]) {
		last := len(q.heap) - 1
		q.heap[0] = q.heap[last]
		q.heap = q.heap[:last]
		q.sink(0)
	}
	if len(q.heap) == 0 && len(q.cells) > fewStopped { // a burst has passed
		*q = Queue[T]{}
	}
}

// release frees a slot's cell if its timer has been stopped. Then the slot must leave the heap.
func (q *Queue[T]) release(s slot) bool {
	var none T
	if q.cells[s.cell-1] != none {
		return false
	}
	q.free = append(q.free, s.cell)
	q.stopped--
	return true
}

// sweep makes the heap again, of the timers that run.
func (q *Queue[T]) sweep() {
	q.heap = slices.DeleteFunc(q.heap, q.release)
	for at := len(q.heap) / children; at >= 0; at-- {
		q.sink(at)
	}
}

// sink moves a slot down until none of its children comes before it.
func (q *Queue[T]) sink(at int) {
	for first := at*children + 1; first < len(q.heap); first = at*children + 1 {
		least := first
		for i := first + 1; i < min(first+children, len(q.heap)); i++ {
			if q.heap[i].before(&q.heap[least]) {
				least = i
			}
		}
		if !q.heap[least].before(&q.heap[at]) {
			return
		}
		q.heap[at], q.heap[least] = q.heap[least], q.heap[at]
		at = least
	}
}

// First returns the item with the earliest deadline.
func (q *Queue[T]) First() (item T, ok bool) {
	if len(q.heap) == 0 {
		return item, false
	}
	return q.cells[q.heap[0].cell-1], true
}

// All visits every item: the earliest first, the rest only roughly in order.
func (q *Queue[T]) All() iter.Seq[T] {
	return func(yield func(T) bool) {
		var none T
		for _, s := range q.heap {
			if item := q.cells[s.cell-1]; item != none && !yield(item) {
				return
			}
		}
	}
}
