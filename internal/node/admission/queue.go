package admission

import (
	"cmp"
	"math"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/intmap"
	"github.com/tollgate-clearing/tollgate/internal/base/quota"
	"github.com/tollgate-clearing/tollgate/internal/base/ratelimit"
)

const (
	// capacity bounds the calls in a queue. It is shared out by member and class, and a call beyond that share is refused.
	capacity = 1 << 17
	// turn is the cost that a member may spend before the next is served.
	turn = 8
	// burst is how much of its rate a member may use at once.
	burst = 100 * time.Millisecond
)

// Work describes a call to the queue.
type Work struct {
	// Member is charged for it. For a vote, that is the member that asked for the vote.
	Member domain.MemberID
	Class  call.Class
	// Cost is roughly its time at the leader, counted in small payments.
	Cost int
}

// A Verdict is what the queue has done with a call.
type Verdict uint8

// The verdicts.
const (
	Served  Verdict = iota
	Marked          // served, but late
	Dropped         // and so to be refused
)

// A Queue holds a leader's calls until they go into an entry. Operators' changes go first, and leave members at least
// half of it. Then members, and operators that read, take turns, by cost. In its turn a member's finishing calls go first, since
// they need no budget. So however much one member sends, another's call waits for one turn of each that is waiting.
type Queue[T any] struct {
	*Ledger
	// ReadRate is the cost in a second that operators' reads share, or zero for no limit.
	ReadRate int
	// Reprice, if set, says what a member's call costs when its turn comes. It is charged that, if it is more than it was queued with.
	Reprice func(T) int

	newestFirst bool // once a member's oldest call has waited newestFirstAfter

	control fifo[queued[T]]
	members intmap.Map[domain.MemberID, *lanes[T]] // only operators can add members
	readers map[domain.TerminalID]*lanes[T]        // operators, likewise
	// Invariant: these are the members and readers that have anything queued, each once.
	turns fifo[*lanes[T]]

	length  int
	backlog int // the cost of what is queued, less Other
	others  int // members that have Other work queued
	reading int // operators that have reads queued
}

type queued[T any] struct {
	item    T
	cost    int
	arrived time.Duration
}

// lanes are one member's calls, by class, each in order of arrival.
type lanes[T any] struct {
	id     domain.MemberID
	reader bool // they are an operator's, and only the lane of Other work is used
	lane   [call.Control]fifo[queued[T]]
	spent  [call.Control]ratelimit.Bucket
	length int
	credit int // what is left of its turn; a costly call leaves it below zero
}

// NewQueue returns an empty queue.
func NewQueue[T any](budgets Budgets) *Queue[T] {
	return &Queue[T]{Ledger: NewLedger(budgets), readers: map[domain.TerminalID]*lanes[T]{}}
}

// Len returns how many calls are queued.
func (q *Queue[T]) Len() int { return q.length }

// Backlog returns the cost of the payments and the finishing work that are queued.
func (q *Queue[T]) Backlog() int { return q.backlog }

// Add queues a call, unless its member has its share of the queue.
func (q *Queue[T]) Add(item T, w Work, now time.Duration) bool {
	next := queued[T]{item, w.Cost, now}
	if w.Class == call.Control {
		q.control.push(next)
		q.length++
		return true
	}
	return q.add(q.lanesOf(w.Member), w.Class, next)
}

// AddRead queues an operator's read. Each operator has a turn of its own, so one that reads in bulk holds up neither
// members nor another operator. No budget applies, or a low one could keep operators from reading it to raise it.
func (q *Queue[T]) AddRead(item T, operator domain.TerminalID, cost int, now time.Duration) bool {
	if q.readers[operator] == nil {
		q.readers[operator] = &lanes[T]{reader: true}
	}
	return q.add(q.readers[operator], call.Other, queued[T]{item, cost, now})
}

func (q *Queue[T]) add(m *lanes[T], class call.Class, next queued[T]) bool {
	if class != call.Finishing && !quota.AdmitsAmong(m.lane[class].len(), q.turns.len(), q.length, capacity) {
		return false
	}
	if m.length == 0 {
		q.turns.push(m)
	}
	if class != call.Other {
		q.backlog += next.cost
	} else if m.lane[call.Other].len() == 0 {
		*q.sharers(m)++
	}
	m.lane[class].push(next)
	m.length++
	q.length++
	return true
}

// sharers returns the count of those with whom m shares a rate for Other work.
func (q *Queue[T]) sharers(m *lanes[T]) *int {
	if m.reader {
		return &q.reading
	}
	return &q.others
}

func (q *Queue[T]) lanesOf(member domain.MemberID) *lanes[T] {
	m := q.members.Get(member)
	if m == nil {
		m = &lanes[T]{id: member}
		*q.members.At(member) = m
	}
	return m
}

// Wait returns how long it is until Take has anything to do.
func (q *Queue[T]) Wait(now time.Duration) time.Duration {
	if q.control.len() > 0 {
		return 0
	}
	wait := time.Duration(math.MaxInt64)
	for _, m := range q.turns.items[q.turns.head:] {
		for class := range m.lane {
			if lane := &m.lane[class]; lane.len() > 0 {
				wait = min(wait, m.spent[class].Wait(now, burst), lane.first().arrived+dropAfter-now)
			}
		}
		if wait <= 0 {
			return 0
		}
	}
	return wait
}

// Take passes calls to do, which must not add any, until it has served a cost of
// limit or nothing more may be served. It drops those that have waited too long.
func (q *Queue[T]) Take(now time.Duration, limit int, do func(T, Verdict)) {
	flooded, reserved := q.control.len() > limit, limit/2
	left := reserved + max(0, q.takeControl(now, limit-reserved, flooded, do))
	q.takeControl(now, q.takeTurns(now, left, do), flooded, do)
}

// takeControl returns what is left of the limit. In a flood it drops calls, or those that time out and are repeated would never end.
func (q *Queue[T]) takeControl(now time.Duration, limit int, flooded bool, do func(T, Verdict)) int {
	for q.control.len() > 0 && limit > 0 {
		next := q.control.pop()
		q.length--
		switch waited := now - next.arrived; {
		case flooded && waited >= dropAfter:
			do(next.item, Dropped)
			continue
		case flooded && waited > markAfter:
			do(next.item, Marked)
		default:
			do(next.item, Served)
		}
		limit -= next.cost
	}
	return limit
}

// takeTurns returns what is left of the limit.
func (q *Queue[T]) takeTurns(now time.Duration, limit int, do func(T, Verdict)) int {
	for stuck := 0; limit > 0 && stuck < q.turns.len(); {
		m := q.turns.pop()
		q.dropOld(m, now, do)
		if _, ready := m.next(now); ready {
			limit -= q.takeTurn(m, now, do)
			stuck = 0
		} else if m.length > 0 {
			stuck++
		}
		if m.length > 0 {
			q.turns.push(m)
		}
	}
	return limit
}

// dropAllOld drops the calls that have waited too long, and serves none.
func (q *Queue[T]) dropAllOld(now time.Duration, do func(T, Verdict)) {
	for range q.turns.len() {
		m := q.turns.pop()
		q.dropOld(m, now, do)
		if m.length > 0 {
			q.turns.push(m)
		}
	}
}

// dropOld spares finishing work, which was paid for when its payment or its lease was admitted.
func (q *Queue[T]) dropOld(m *lanes[T], now time.Duration, do func(T, Verdict)) {
	for _, class := range [...]call.Class{call.Proposal, call.Other} {
		for lane := &m.lane[class]; lane.len() > 0 && now-lane.first().arrived >= dropAfter; {
			do(q.remove(m, class, false).item, Dropped)
		}
	}
}

func (q *Queue[T]) takeTurn(m *lanes[T], now time.Duration, do func(T, Verdict)) (cost int) {
	m.credit = min(m.credit, 0) + turn
	for m.credit > 0 {
		class, ready := m.next(now)
		if !ready {
			break
		}
		standing := now - m.lane[class].first().arrived
		next := q.remove(m, class, q.newestFirst && standing > newestFirstAfter)
		if q.Reprice != nil {
			next.cost = max(next.cost, q.Reprice(next.item))
		}
		m.credit -= next.cost
		cost += next.cost
		if class != call.Finishing {
			m.spent[class].Charge(now, ratelimit.Cost(next.cost, q.rate(m, class)))
		}
		if standing > markAfter && !q.light(m) {
			do(next.item, Marked)
		} else {
			do(next.item, Served)
		}
	}
	return cost
}

// light reports whether the member whose turn it is has under half the average number of calls queued. Its wait is
// then others' doing. Otherwise: a flood begins; everyone waits once; a gateway's window shuts, and takes seconds to open.
func (q *Queue[T]) light(m *lanes[T]) bool { return 2*m.length*(q.turns.len()+1) < q.length }

// next returns the class that the member is to be served from: finishing work, or
// else whichever of the others is within its budget and has waited longer.
func (m *lanes[T]) next(now time.Duration) (_ call.Class, ready bool) {
	may := func(class call.Class) bool { return m.lane[class].len() > 0 && m.spent[class].Wait(now, burst) == 0 }
	switch proposal, other := may(call.Proposal), may(call.Other); {
	case may(call.Finishing):
		return call.Finishing, true
	case proposal && (!other || m.lane[call.Proposal].first().arrived <= m.lane[call.Other].first().arrived):
		return call.Proposal, true
	default:
		return call.Other, other
	}
}

func (q *Queue[T]) remove(m *lanes[T], class call.Class, newest bool) (next queued[T]) {
	if newest {
		next = m.lane[class].popLast()
	} else {
		next = m.lane[class].pop()
	}
	m.length--
	q.length--
	if class != call.Other {
		q.backlog -= next.cost
	} else if m.lane[class].len() == 0 {
		*q.sharers(m)--
	}
	return next
}

// rate returns a member's budget for a class. Members that wait for Other work share its total equally.
func (q *Queue[T]) rate(m *lanes[T], class call.Class) int {
	if m.reader {
		return shareOf(cmp.Or(q.ReadRate, math.MaxInt32), q.reading, math.MaxInt32)
	}
	budget := q.budgets.Of(m.id)
	if class == call.Proposal {
		return budget.Payments
	}
	return shareOf(q.budgets.Total().OtherWork, q.others, budget.OtherWork)
}

func shareOf(total, sharers, most int) int { return max(1, min(most, total/max(sharers, 1))) }
