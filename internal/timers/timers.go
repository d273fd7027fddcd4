// Package timers is a queue of deadlines for a state machine.
package timers

import (
	"container/heap"
	"iter"

	"github.com/tollgate-clearing/tollgate/internal/codec"
	"github.com/tollgate-clearing/tollgate/internal/domain"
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

func (t *Timer) Code(c *codec.Coder) {
	codec.Int(c, &t.Due)
	codec.Uint(c, &t.Arrival)
}

type timed interface{ timer() *Timer }

// A Queue holds things in order of their deadlines.
type Queue[T timed] struct{ items byDue[T] }

// Set starts item's timer, or moves it.
func (q *Queue[T]) Set(item T, due domain.LeaseTime) {
	t := item.timer()
	t.Due = due
	if t.place == 0 {
		heap.Push(&q.items, item)
	} else {
		heap.Fix(&q.items, t.place-1)
	}
}

// Stop stops item's timer if it runs.
func (q *Queue[T]) Stop(item T) {
	if t := item.timer(); t.place != 0 {
		heap.Remove(&q.items, t.place-1)
	}
}

// First returns the item with the earliest deadline.
func (q *Queue[T]) First() (item T, ok bool) {
	if len(q.items) == 0 {
		return item, false
	}
	return q.items[0], true
}

// All visits every item: the earliest first, the rest only roughly in order.
func (q *Queue[T]) All() iter.Seq[T] {
	return func(yield func(T) bool) {
		for _, item := range q.items {
			if !yield(item) {
				return
			}
		}
	}
}

type byDue[T timed] []T

func (h byDue[T]) Len() int { return len(h) }

func (h byDue[T]) Less(i, j int) bool {
	a, b := h[i].timer(), h[j].timer()
	return a.Due < b.Due || a.Due == b.Due && a.Arrival < b.Arrival
}

func (h byDue[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].timer().place, h[j].timer().place = i+1, j+1
}

func (h *byDue[T]) Push(x any) {
	*h = append(*h, x.(T))
	x.(T).timer().place = len(*h)
}

func (h *byDue[T]) Pop() any {
	last := len(*h) - 1
	item := (*h)[last]
	clear((*h)[last:])
	*h = (*h)[:last]
	item.timer().place = 0
	return item
}
