package door

import (
	"sync"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// maxUnfinished bounds the bytes of the long frames that a door is reading.
const maxUnfinished = 64 << 20

// unfinished shares out the memory for frames that have begun to arrive. When it is full, the member that
// holds most loses a connection. Making it wait would not do: one terminal that stalled would then
// stop the long batches of its member's others.
type unfinished struct {
	mu sync.Mutex
	// Invariant: total is the sum of the members' totals, and at most maxUnfinished.
	total    int
	byMember map[domain.MemberID]*holding
}

type holding struct {
	total  int
	byConn map[*conn]int
}

// hold records how many bytes a connection now holds, and returns the connections that must be closed.
func (u *unfinished) hold(c *conn, bytes int) (doomed []*conn) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.set(c, bytes)
	for u.total > maxUnfinished {
		heaviest := largest(u.byMember, func(h *holding) int { return h.total })
		worst := largest(u.byMember[heaviest].byConn, func(bytes int) int { return bytes })
		u.set(worst, 0)
		doomed = append(doomed, worst)
	}
	return doomed
}

func (u *unfinished) set(c *conn, bytes int) {
	member := c.caller().id.Member()
	h := u.byMember[member]
	if h == nil {
		h = &holding{byConn: map[*conn]int{}}
		u.byMember[member] = h
	}
	u.total += bytes - h.byConn[c]
	h.total += bytes - h.byConn[c]
	h.byConn[c] = bytes
	if bytes == 0 {
		delete(h.byConn, c)
	}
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
