package admission

import (
	"container/heap"
	"slices"
	"sync/atomic"
	"time"
)

// A marked answer takes shrink from a window, and any other adds grow. So a window halves in
// each round trip while all its calls are marked, and grows by a quarter while none is.
const shrink, grow = 0.5, 0.25

// Unproven is the most that a window for new work allows a caller that has not been using half of it.
// The first marks come back only after several rounds of the log. Without it, a few gateways can
// by then have more under way than a leader can refuse before the doors give up, which marks nothing.
const Unproven = 1024

// UnprovenFinishing is the same for finishing calls, since a door cannot tell the false ones.
const UnprovenFinishing = 4096

// A stream that starts within pressedFor of a mark for its member gets one part in pressedShare of its caller's limit.
const pressedFor, pressedShare = time.Second, 128

// A Pressure is when a door last saw one of a member's calls marked. It is safe for concurrent use.
type Pressure struct{ until atomic.Int64 }

// Marked says that a call of the member's has been marked.
func (p *Pressure) Marked(now time.Duration) { p.until.Store(int64(now + pressedFor)) }

func (p *Pressure) holds(now time.Duration) bool { return now < time.Duration(p.until.Load()) }

// A Window bounds the calls that a door has under way for one caller. The caller is told its
// size. One that sends more gains nothing: the excess is parked, and is refused only after
// RefuseAfter. So refusals come no faster than the limit allows in that time, polite or not.
type Window[T any] struct {
	// Invariant: the calls that are under way, parked or late are at most limit together.
	limit int
	size  float64 // from 1 to limit
	// Beyond unproven, it grows only while half of it is in use.
	unproven int
	// Roomy is for finishing calls: a mark leaves the room that is not in use. Otherwise: one late
	// vote shuts the window; waiters, whose calls take a second each, cannot get through; they are dropped.
	Roomy bool

	underWay int
	parked   fifo[waiting[T]] // for room
	late     byDeadline[T]    // they were parked for too long to be sent, and wait to be refused
	delayed  fifo[waiting[T]] // they are under way still, but have been refused
}

type waiting[T any] struct {
	item     T
	until    time.Duration
	deadline time.Duration // by which it is refused, if it is parked
}

// byDeadline is a heap, since one of a caller's connections may be read later than another.
type byDeadline[T any] []waiting[T]

func (h byDeadline[T]) Len() int           { return len(h) }
func (h byDeadline[T]) Less(i, j int) bool { return h[i].deadline < h[j].deadline }
func (h byDeadline[T]) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *byDeadline[T]) Push(x any)        { *h = append(*h, x.(waiting[T])) }

func (h *byDeadline[T]) Pop() any {
	n := len(*h) - 1
	last := (*h)[n]
	*h = slices.Delete(*h, n, n+1)
	if n == 0 {
		*h = nil
	}
	return last
}

// A Step is what a door must do with a call.
type Step uint8

// The steps.
const (
	None   Step = iota // keep it, for Next to give back
	Send               // pass it on, and call Answered or Delay with its answer
	Refuse             // it has not been passed on
	Answer             // it was delayed: give its caller the answer now
)

// NewWindow returns a window that is as open as it may be without being used.
func NewWindow[T any](limit, unproven int) Window[T] {
	var w Window[T]
	w.Reopen(limit, unproven)
	return w
}

// Reopen makes a window as open as a new one, with another limit. It keeps its calls, even if they are more than that.
func (w *Window[T]) Reopen(limit, unproven int) {
	w.limit = limit
	w.unproven = unproven
	w.size = float64(min(limit, unproven))
}

// Start says that the caller has a new stream. If its member has its share already, the window starts narrow.
// Otherwise callers that move in an overload bring all that they have held back, and a leader does nothing but refuse it.
func (w *Window[T]) Start(member *Pressure, now time.Duration) {
	if member.holds(now) {
		w.size = min(w.size, float64(max(w.limit/pressedShare, 1)))
	}
}

// Size returns how many calls may be under way.
func (w *Window[T]) Size() int { return int(w.size) }

// Held returns how many calls the window has not finished with.
func (w *Window[T]) Held() int { return w.underWay + w.parked.len() + len(w.late) }

// Offer takes a new call.
func (w *Window[T]) Offer(item T, now time.Duration) Step { return w.OfferLate(item, 0, now) }

// OfferLate is Offer for a call that has lain unread. That time counts, unless it has used the whole deadline up.
func (w *Window[T]) OfferLate(item T, unread, now time.Duration) Step {
	switch {
	case w.Held() >= w.limit:
		return Refuse
	case w.parked.len() == 0 && w.underWay < w.Size():
		w.underWay++
		return Send
	}
	until, deadline := now+ParkFor, now+RefuseAfter-unread
	if deadline >= now {
		until = min(until, deadline)
	}
	w.parked.push(waiting[T]{item: item, until: until, deadline: deadline})
	return None
}

// Answered says that a call that was sent has its answer.
func (w *Window[T]) Answered(marked bool) {
	// Room that is not in use would have to go before anything changed. But a window that is half in use keeps its room.
	// Otherwise: answers come an entry at a time; each leaves room that the caller has had no time to fill; the next
	// mark takes that too; the window shuts in one round trip, and the leader idles while it opens again.
	if marked && !w.Roomy && w.Size() > 2*w.underWay {
		w.narrowTo(float64(w.underWay + 1))
	}
	w.resize(marked)
	w.underWay--
}

// Delay is Answered for a call that a leader refused for want of room or budget. It keeps its
// place until ParkFor after it arrived, or else its caller could ask again at once, for ever.
func (w *Window[T]) Delay(item T, arrived time.Duration) {
	w.size = max(w.size-1, 1) // there was no room for it, so none must take its place
	w.delayed.push(waiting[T]{item: item, until: arrived + ParkFor})
}

// narrowTo leaves as much as a door that is far behind does. Only a leader's refusals take more.
// Otherwise: a leader stands still for 100 ms; it marks all that waited; a gateway with two calls under way is left room for one;
// each of its payments waits for a voter; it holds the rest back until their callers give up, though the leader is idle.
func (w *Window[T]) narrowTo(size float64) {
	w.size = min(w.size, max(size, float64(w.limit>>mostHalvings), 1))
}

func (w *Window[T]) resize(marked bool) {
	if marked {
		w.narrowTo(w.size - shrink)
	} else if w.Size() < max(w.unproven, 2*w.underWay) {
		w.size = min(w.size+grow, float64(w.limit))
	}
}

// Next returns a call whose wait is over, and what to do with it. Call it until it says None.
func (w *Window[T]) Next(now time.Duration) (item T, _ Step) {
	for w.parked.len() > 0 && w.parked.first().until <= now {
		heap.Push(&w.late, w.parked.pop())
	}
	switch {
	case w.delayed.len() > 0 && w.delayed.first().until <= now:
		w.underWay--
		return w.delayed.pop().item, Answer
	case len(w.late) > 0 && w.late[0].deadline <= now:
		return heap.Pop(&w.late).(waiting[T]).item, Refuse
	case w.parked.len() > 0 && w.underWay < w.Size():
		w.underWay++
		return w.parked.pop().item, Send
	}
	return item, None
}

// Due returns when Next must be called, if any call waits.
func (w *Window[T]) Due(now time.Duration) (at time.Duration, waits bool) {
	at = now + ParkFor
	if len(w.late) > 0 {
		at = min(at, w.late[0].deadline)
	}
	if w.delayed.len() > 0 {
		at = min(at, w.delayed.first().until)
	}
	if w.parked.len() > 0 {
		at = min(at, w.parked.first().until)
		if w.underWay < w.Size() {
			at = now
		}
	}
	return at, w.delayed.len()+w.parked.len()+len(w.late) > 0
}
