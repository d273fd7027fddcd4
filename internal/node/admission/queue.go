package admission

import (
	"math"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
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

// A Queue holds a leader's calls until they go into an entry. Operators go first. Then members
// take turns, by cost. In its turn a member's finishing calls go first, since they need no budget.
// So however much one member sends, another's call waits for one turn of each that is waiting.
type Queue[T any] struct {
	*Ledger

	control fifo[queued[T]]
	members map[domain.MemberID]*lanes[T] // only operators can add members
	// Invariant: these are the members that have anything queued, each once.
	turns fifo[*lanes[T]]

	length  int
	backlog int // the cost of what is queued, less Other
	others  int // members that have Other work queued
}

type queued[T any] struct {
	item    T
	cost    int
	arrived time.Duration
}

// lanes are one member's calls, by class, each in order of arrival.
type lanes[T any] struct {
	id     domain.MemberID
	lane   [call.Control]fifo[queued[T]]
	spent  [call.Control]ratelimit.Bucket
	length int
	credit int // what is left of its turn; a costly call leaves it below zero
}

// NewQueue returns an empty queue.
func NewQueue[T any](budgets Budgets) *Queue[T] {
	return &Queue[T]{Ledger: NewLedger(budgets), members: map[domain.MemberID]*lanes[T]{}}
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
	m := q.lanesOf(w.Member)
	if w.Class != call.Finishing && !quota.Admits(m.lane[w.Class].len(), q.length, capacity) {
		return false
	}
	if m.length == 0 {
		q.turns.push(m)
	}
	if w.Class != call.Other {
		q.backlog += w.Cost
	} else if m.lane[call.Other].len() == 0 {
		q.others++
	}
	m.lane[w.Class].push(next)
	m.length++
	q.length++
	return true
}

func (q *Queue[T]) lanesOf(member domain.MemberID) *lanes[T] {
	m := q.members[member]
	if m == nil {
		m = &lanes[T]{id: member}
		q.members[member] = m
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
	// Only operators' own calls can hold up theirs. Without a bound, bulk reads that time out and are repeated would stop the shard for good.
	flooded := q.control.len() > limit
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
}

// dropOld spares finishing work, which was paid for when its payment or its lease was admitted.
func (q *Queue[T]) dropOld(m *lanes[T], now time.Duration, do func(T, Verdict)) {
	for _, class := range [...]call.Class{call.Proposal, call.Other} {
		for lane := &m.lane[class]; lane.len() > 0 && now-lane.first().arrived >= dropAfter; {
			do(q.remove(m, class).item, Dropped)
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
		next := q.remove(m, class)
		m.credit -= next.cost
		cost += next.cost
		if class != call.Finishing {
			m.spent[class].Charge(now, ratelimit.Cost(next.cost, q.rate(m.id, class)))
		}
		if now-next.arrived > markAfter && !q.light(m) {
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

func (q *Queue[T]) remove(m *lanes[T], class call.Class) queued[T] {
	next := m.lane[class].pop()
	m.length--
	q.length--
	if class != call.Other {
		q.backlog -= next.cost
	} else if m.lane[class].len() == 0 {
		q.others--
	}
	return next
}

// rate returns a member's budget for a class. Members that wait for Other work share its total equally.
func (q *Queue[T]) rate(member domain.MemberID, class call.Class) int {
	budget := q.budgets.Of(member)
	if class == call.Proposal {
		return budget.Payments
	}
	return shareOf(q.budgets.Total().OtherWork, q.others, budget.OtherWork)
}

func shareOf(total, sharers, most int) int { return max(1, min(most, total/max(sharers, 1))) }
