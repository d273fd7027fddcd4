// Package admission decides whose work a shard does next, and whose waits. It is the whole of
// Tollgate's overload control, and has no clock, socket or goroutine. docs/admission.md and README.md explain it.
//
// A leader has one Queue, which serves members in turn and holds each to its budget. So a member
// that sends too much delays mostly itself. The Queue marks the calls that were delayed.
//
// Before that, a new payment passes a Valve for each shard that it needs. Those narrow while a Gauge finds the shard
// overloaded, so the excess waits before it has cost anything, and what has begun is finished quickly.
//
// A door has a Window for each caller, which shrinks when that caller's calls are marked. So
// the excess waits at the client, where it costs the servers nothing. A caller that ignores
// its window soon uses up its member's Credit at that door, and is then left unread.
package admission

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

const (
	// markAfter is the wait in a leader's queue beyond which a call is marked. It is
	// several rounds of the log, so that windows never shrink enough to leave a leader idle.
	markAfter = 100 * time.Millisecond
	// dropAfter is the wait beyond which a call is refused. It leaves time to log the
	// call and answer it before its door gives up.
	dropAfter = 700 * time.Millisecond
	// ParkFor is how long a call may wait at a door and still be sent on. The router
	// counts that towards its deadline.
	ParkFor = 300 * time.Millisecond
	// RefuseAfter is when a call that was parked in vain is refused: at its deadline,
	// since a client that ignores its window asks again at once, and each try costs the door time.
	RefuseAfter = call.AnswerWithin
	// RetryAfter is the hint that comes with a refusal.
	RetryAfter = 500 * time.Millisecond
)

// A fifo is a queue that lets go of its memory when it is empty, unless that is small.
type fifo[T any] struct {
	items []T
	head  int
}

func (f *fifo[T]) len() int  { return len(f.items) - f.head }
func (f *fifo[T]) first() *T { return &f.items[f.head] }

func (f *fifo[T]) push(item T) {
	if len(f.items) == cap(f.items) && f.head > len(f.items)/2 {
		n := copy(f.items, f.items[f.head:])
		clear(f.items[n:])
		f.items = f.items[:n]
		f.head = 0
	}
	f.items = append(f.items, item)
}

func (f *fifo[T]) pop() T {
	item := f.items[f.head]
	clear(f.items[f.head : f.head+1])
	f.head++
	if f.len() == 0 {
		f.items = f.items[:0]
		f.head = 0
		if cap(f.items) > 256 {
			f.items = nil
		}
	}
	return item
}

func (f *fifo[T]) popLast() T {
	if f.len() == 1 {
		return f.pop()
	}
	last := len(f.items) - 1
	item := f.items[last]
	f.items = slices.Delete(f.items, last, last+1)
	return item
}
