package door

import (
	"container/list"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A waitingList is a queue of streams, from which any can leave. Members take turns, and each one's streams go in order.
// Otherwise: one member floods a door from thousands of tills; the others' few wait behind them until they give up.
type waitingList struct {
	turns  list.List // of lanes, none of them empty
	lanes  map[domain.MemberID]*lane
	places map[*session]*list.Element
}

// A lane has one member's waiters.
type lane struct {
	list.List
	turn *list.Element
}

type waiter struct {
	stream *session
	member domain.MemberID
}

// join leaves a stream in the place that it has.
func (l *waitingList) join(w waiter) {
	if l.places == nil {
		l.lanes, l.places = map[domain.MemberID]*lane{}, map[*session]*list.Element{}
	}
	if l.places[w.stream] != nil {
		return
	}
	own := l.lanes[w.member]
	if own == nil {
		own = new(lane)
		own.turn = l.turns.PushBack(own)
		l.lanes[w.member] = own
	}
	l.places[w.stream] = own.PushBack(w)
}

func (l *waitingList) leave(s *session) {
	place := l.places[s]
	if place == nil {
		return
	}
	delete(l.places, s)
	member := place.Value.(waiter).member
	own := l.lanes[member]
	own.Remove(place)
	if own.Len() == 0 {
		l.turns.Remove(own.turn)
		delete(l.lanes, member)
	}
}

// next removes and returns the waiter whose turn it is, if there is one.
func (l *waitingList) next() (_ waiter, ok bool) {
	turn := l.turns.Front()
	if turn == nil {
		return waiter{}, false
	}
	l.turns.MoveToBack(turn)
	w := turn.Value.(*lane).Front().Value.(waiter)
	l.leave(w.stream)
	return w, true
}
