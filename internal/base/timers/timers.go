// Package timers is a queue of deadlines for a state machine.
package timers

import (
	"iter"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A Timer is embedded in whatever has a deadline.
type Timer struct {
	Due domain.LeaseTime
	// Arrival is unique in its queue and breaks ties, so that a replica that
	// has reloaded its timers fires them in the same order as one that has not.
	Arrival uint64
	place   int // in the heap, from 1; 0 when stopped
}

func (t *Timer) timer() *Timer { return t }

// Running reports whether the timer is in a queue.
func (t *Timer) Running() bool { return t.place != 0 }

func (t *Timer) Fields(c *codec.Coder) {
	codec.Int(c, &t.Due)
	codec.Uint(c, &t.Arrival)
}

type timed interface{ timer() *Timer }

// A Queue holds things in order of their deadlines. It is a heap with four
// children to a node and the deadlines inline, since 300,000 timers miss the
// processor's caches at every step.
type Queue[T timed] struct{ heap []slot[T] }

const children = 4

type slot[T any] struct {
	due     domain.LeaseTime
	arrival uint64
	item    T
}

func (s *slot[T]) before(t *slot[T]) bool {
	return s.due < t.due || s.due == t.due && s.arrival < t.arrival
}

// Set starts item's timer, or moves it.
func (q *Queue[T]) Set(item T, due domain.LeaseTime) {
	t := item.timer()
	t.Due = due
	if t.place == 0 {
		q.heap = append(q.heap, slot[T]{})
		t.place = len(q.heap)
	}
	q.settle(t.place-1, slot[T]{due, t.Arrival, item})
}

// Stop stops item's timer if it runs.
func (q *Queue[T]) Stop(item T) {
	t := item.timer()
	if t.place == 0 {
		return
	}
	hole, end := t.place-1, len(q.heap)-1
	last := q.heap[end]
	t.place = 0
	q.heap[end] = slot[T]{}
	q.heap = q.heap[:end]
	if hole < end {
		q.settle(hole, last)
	}
}

// settle moves a hole up or down to where s belongs, and puts it there.
func (q *Queue[T]) settle(hole int, s slot[T]) {
	for parent := (hole - 1) / children; hole > 0 && s.before(&q.heap[parent]); parent = (hole - 1) / children {
		q.put(hole, q.heap[parent])
		hole = parent
	}
	for first := hole*children + 1; first < len(q.heap); first = hole*children + 1 {
		least := first
		for i := first + 1; i < min(first+children, len(q.heap)); i++ {
			if q.heap[i].before(&q.heap[least]) {
				least = i
			}
		}
		if !q.heap[least].before(&s) {
			break
		}
		q.put(hole, q.heap[least])
		hole = least
	}
	q.put(hole, s)
}

func (q *Queue[T]) put(at int, s slot[T]) {
	q.heap[at] = s
	s.item.timer().place = at + 1
}

// First returns the item with the earliest deadline.
func (q *Queue[T]) First() (item T, ok bool) {
	if len(q.heap) == 0 {
		return item, false
	}
	return q.heap[0].item, true
}

// All visits every item: the earliest first, the rest only roughly in order.
func (q *Queue[T]) All() iter.Seq[T] {
	return func(yield func(T) bool) {
		for i := range q.heap {
			if !yield(q.heap[i].item) {
				return
			}
		}
	}
}
