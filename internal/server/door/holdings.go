package door

import (
	"sync"
	"time"
	"unsafe"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
)

const (
	// One member's connections may hold maxUnfinished bytes of a door's memory, and all members' maxHeld.
	maxUnfinished = 64 << 20
	maxHeld       = 128 << 20
	// A connection's bytes are counted in whole grains, so most connections never take the door's lock.
	grain = 32 << 10
	// A connection that holds less than heavyFrom is never turned away for want of memory.
	heavyFrom = 256 << 10
	// callBytes is what an open call takes besides its headers and messages: a goroutine, and a library's records.
	callBytes = 16 << 10
	// fieldBytes is what a header takes besides its text.
	fieldBytes = 128
)

// holdings is the one account of the memory that callers hold at a door, whatever the transport: messages
// that have begun to arrive, open calls, and answers and notices that have not left.
//
// Near a bound, heavy connections get no new calls or notices. At the bound, the member that holds most loses its
// heaviest connection. Making it wait would not do: one terminal that stalled would then stop its member's others.
type holdings struct {
	mu sync.Mutex // nothing is taken under it
	// Invariant: total is the sum of the members' totals, and at most maxHeld. Each of those is at most maxUnfinished.
	total    int
	byMember map[domain.MemberID]*holding // those that hold any
}

type holding struct {
	total  int
	byConn map[*conn]int
}

// hold adds to the bytes that a connection holds, or takes from them. It may be called under any lock.
func (c *conn) hold(change int) {
	after := c.held.Add(int64(change))
	if after/grain != (after-int64(change))/grain {
		c.recount()
	}
}

func (c *conn) recount() {
	d := c.under.door
	for _, doomed := range d.holdings.recount(c) {
		d.counts.connectionsDropped.Add(1)
		go doomed.drop()
	}
}

// recount returns the connections that must be closed.
func (h *holdings) recount(c *conn) (doomed []*conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if c.under.closed.Load() {
		h.set(c, 0)
		return nil
	}
	h.set(c, max(int(c.held.Load()/grain*grain-c.free.Load()), 0))
	own := h.byMember[c.caller().id.Member()]
	for h.total > maxHeld || own != nil && own.total > maxUnfinished {
		heaviest := largest(h.byMember, func(m *holding) int { return m.total })
		worst := largest(h.byMember[heaviest].byConn, func(bytes int) int { return bytes })
		worst.under.closed.Store(true)
		h.set(worst, 0)
		doomed = append(doomed, worst)
	}
	return doomed
}

func (h *holdings) set(c *conn, bytes int) {
	member := c.caller().id.Member()
	m := h.byMember[member]
	if m == nil {
		m = &holding{byConn: map[*conn]int{}}
		h.byMember[member] = m
	}
	h.total += bytes - m.byConn[c]
	m.total += bytes - m.byConn[c]
	m.byConn[c] = bytes
	if bytes == 0 {
		delete(m.byConn, c)
	}
	if len(m.byConn) == 0 {
		delete(h.byMember, member)
	}
}

func (h *holdings) bytes() int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return int64(h.total)
}

// crowded reports whether a connection is heavy, and its member near its own bound or its part of the door's.
func (c *conn) crowded() bool {
	if c.held.Load() < heavyFrom {
		return false
	}
	h := &c.under.door.holdings
	h.mu.Lock()
	defer h.mu.Unlock()
	m := h.byMember[c.caller().id.Member()]
	return m != nil && (m.total > maxUnfinished*3/4 || h.total > maxHeld*3/4 && m.total*len(h.byMember) >= h.total)
}

func largest[K comparable, V any](in map[K]V, size func(V) int) (found K) {
	most := -1
	for key, value := range in {
		if size(value) > most {
			found = key
			most = size(value)
		}
	}
	return found
}

// stalled reports whether the caller has left a message half sent, or an answer untaken, for stuckAfter.
// Sessions' outboxes and net/http keep their own time.
func (c *conn) stalled(now time.Duration) bool {
	awaited := time.Duration(c.awaitedSince.Load())
	if h := c.http2.Load(); h != nil {
		var unsent time.Duration
		awaited, unsent = h.waiting()
		if unsent != 0 && now-unsent > stuckAfter {
			return true
		}
	}
	return awaited != 0 && now-max(awaited, time.Duration(c.under.pausedUntil.Load())) > stuckAfter
}

// smallBytes is about what an answer or a notice takes, without its lists.
const smallBytes = 256

func bytesIn[T any](list []T) int { return cap(list) * int(unsafe.Sizeof(list[0])) }

// answerBytes says roughly how much memory an answer takes until it is encoded.
func answerBytes(answer call.Answer) int {
	switch a := answer.(type) {
	case *domain.Payment:
		if a.Detail != nil {
			return smallBytes + len(a.Detail.Terms.Details)
		}
		return smallBytes
	case *domain.Standing, *domain.Lease, *domain.Released, *domain.Done:
		return smallBytes
	case *domain.Account:
		return smallBytes + bytesIn(a.Delegates)
	case *domain.Problem:
		return smallBytes + len(a.Message)
	case *domain.Value:
		return smallBytes + len(a.Data)
	case *domain.Postings:
		return smallBytes + 2*bytesIn(a.Postings) // with their references
	case *domain.Accounts:
		return smallBytes + 2*bytesIn(a.Accounts) // with their delegates
	case *domain.ResourceState:
		return smallBytes + bytesIn(a.Holders) + bytesIn(a.Waiters) + bytesIn(a.SharedWith)
	}
	return smallBytes + 4*proto.Size(wire.AnswerOut(answer))
}

func termsBytes(t *domain.Terms) int {
	return smallBytes + bytesIn(t.Legs) + 2*bytesIn(t.Fences) + bytesIn(t.Voters) + len(t.Memo) + len(t.Details) // fences have names
}
