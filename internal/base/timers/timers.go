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
	place   int // in the heap, from 1; or in the line, from -1 down; 0 when stopped
}

func (t *Timer) timer() *Timer { return t }

// Running reports whether the timer is in a queue.
func (t *Timer) Running() bool { return t.place != 0 }

func (t *Timer) Fields(c *codec.Coder) {
	codec.Int(c, &t.Due)
	codec.Uint(c, &t.Arrival)
}

type timed interface {
	comparable
	timer() *Timer
}

// A Queue holds things in order of their deadlines. Most timers are set in that order, so they only join the end of a line. The others
// go in a heap, with four children to a node and the deadlines inline, since 300,000 timers miss the processor's caches at every step.
type Queue[T timed] struct {
	heap []slot[T]
	// Invariant: the line is in order. A timer that has stopped leaves a gap, but line[head] and the last are none, and only gaps come before head.
	line       []slot[T]
	head, gaps int
}

const children = 4

type slot[T timed] struct {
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
	s := slot[T]{due, t.Arrival, item}
	if t.place > 0 {
		q.settle(t.place-1, s)
		return
	}
	if t.place < 0 {
		q.leaveLine(t)
	}
	if !q.fitsLine(&s) { // or one distant deadline would keep all the others out
		last := q.line[len(q.line)-1]
		q.leaveLine(last.item.timer())
		q.push(last)
	}
	if !q.fitsLine(&s) {
		q.push(s)
		return
	}
	if len(q.line) == cap(q.line) && 2*q.gaps > len(q.line) {
		q.closeGaps()
	}
	q.line = append(q.line, s)
	t.place = -len(q.line)
}

func (q *Queue[T]) fitsLine(s *slot[T]) bool {
	return len(q.line) == 0 || q.line[len(q.line)-1].before(s)
}

func (s *slot[T]) gap() bool {
	var none T
	return s.item == none
}

func (q *Queue[T]) leaveLine(t *Timer) {
	q.line[-t.place-1] = slot[T]{}
	t.place = 0
	q.gaps++
	if q.gaps == len(q.line) {
		*q = Queue[T]{heap: q.heap, line: q.line[:0]}
		return
	}
	for q.line[q.head].gap() {
		q.head++
	}
	for q.line[len(q.line)-1].gap() {
		q.line = q.line[:len(q.line)-1]
		q.gaps--
	}
}

func (q *Queue[T]) closeGaps() {
	*q = Queue[T]{heap: q.heap, line: slices.DeleteFunc(q.line, func(s slot[T]) bool { return s.gap() })}
	for i := range q.line {
		q.line[i].item.timer().place = -i - 1
	}
}

func (q *Queue[T]) push(s slot[T]) {
	q.heap = append(q.heap, slot[T]{})
	q.settle(len(q.heap)-1, s)
}

// Stop stops item's timer if it runs.
func (q *Queue[T]) Stop(item T) {
	t := item.timer()
	if t.place < 0 {
		q.leaveLine(t)
	}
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
	switch {
	case len(q.line) > 0 && (len(q.heap) == 0 || q.line[q.head].before(&q.heap[0])):
		return q.line[q.head].item, true
	case len(q.heap) > 0:
		return q.heap[0].item, true
	}
	return item, false
}

// All visits every item, in no fixed order.
func (q *Queue[T]) All() iter.Seq[T] {
	return func(yield func(T) bool) {
		for _, slots := range [...][]slot[T]{q.line[q.head:], q.heap} {
			for i := range slots {
				if !slots[i].gap() && !yield(slots[i].item) {
					return
				}
			}
		}
	}
}
