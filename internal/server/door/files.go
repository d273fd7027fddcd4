package door

import (
	"crypto/tls"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/accept"
	"github.com/tollgate-clearing/tollgate/proto/frame"
)

// OperatorFiles is how many connections operators can open at a door that is full for terminals.
const OperatorFiles = 32

// SetFiles changes Config.Files. Connections that are open stay so.
func (d *Door) SetFiles(n int) { d.files.Store(int64(n)) }

// takeFile counts a new connection, or reports that there is no file for it. conn.drop gives the file back.
func (d *Door) takeFile(who domain.TerminalID) bool {
	// Strangers that came while files were plentiful may hold more than were set aside for them.
	files := int(d.files.Load())
	room := files - max(d.Gate.Strangers()-accept.LeastFiles, 0)
	if who.Operator() && !d.Backend.Revoked(who) {
		room += OperatorFiles
	}
	open := d.counts.connections.Add(1)
	if files == 0 || open <= int64(room) || d.displaceFor(who) {
		return true
	}
	d.counts.connections.Add(-1)
	return false
}

// displaceFor closes a connection that has less right to its file than a new one, and reports whether there was any.
func (d *Door) displaceFor(who domain.TerminalID) bool {
	if who.Operator() || d.Backend.Revoked(who) {
		return false
	}
	loser := d.holders.takeFor(who, d.now())
	if loser != nil {
		d.counts.connectionsDropped.Add(1)
		loser.drop()
	}
	return loser != nil
}

// neededFiles is how many connections any caller may need at one door: one to poll, and one to call.
const neededFiles = 2

// holders knows whose the files are, but for operators'. Anyone may use those that nobody else wants.
//
// Invariant (termination): no member or caller keeps another out by coming first.
type holders struct {
	mu       sync.Mutex // nothing is taken under it
	byMember map[domain.MemberID]*memberFiles
	greedy   map[domain.TerminalID]bool // the callers that have over neededFiles
}

type memberFiles struct {
	total    int
	byCaller map[domain.TerminalID][]*conn // oldest first
}

func (h *holders) of(id domain.TerminalID) (conns []*conn, ofMember int) {
	if m := h.byMember[id.Member()]; m != nil {
		return m.byCaller[id], m.total
	}
	return nil, 0
}

func (h *holders) set(id domain.TerminalID, conns []*conn) {
	if h.byMember == nil {
		h.byMember = map[domain.MemberID]*memberFiles{}
		h.greedy = map[domain.TerminalID]bool{}
	}
	m := h.byMember[id.Member()]
	if m == nil {
		m = &memberFiles{byCaller: map[domain.TerminalID][]*conn{}}
		h.byMember[id.Member()] = m
	}
	m.total += len(conns) - len(m.byCaller[id])
	m.byCaller[id] = conns
	h.greedy[id] = true
	if len(conns) <= neededFiles {
		delete(h.greedy, id)
	}
	if len(conns) == 0 {
		delete(m.byCaller, id)
	}
	if m.total == 0 {
		delete(h.byMember, id.Member())
	}
}

func (h *holders) add(c *conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if id := c.caller().id; !id.Operator() {
		conns, _ := h.of(id)
		h.set(id, append(conns, c))
	}
}

func (h *holders) remove(c *conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.forget(c)
}

func (h *holders) forget(c *conn) {
	conns, _ := h.of(c.caller().id)
	remove(&conns, c)
	h.set(c.caller().id, conns)
}

// takeFor returns the connection that must make way for a caller, or nil. That is one of the caller with the most, or else of the member with the most.
// The loser keeps as many as the newcomer then has, so it cannot take the file back. One that keeps a place or a lease goes only if its member has no other.
func (h *holders) takeFor(who domain.TerminalID, now time.Duration) *conn {
	h.mu.Lock()
	defer h.mu.Unlock()
	own, ofMember := h.of(who)
	var loser *conn
	most := len(own) + 1
	for id := range h.greedy {
		if conns, _ := h.of(id); len(conns) > most {
			if c := newestUnclaimed(conns, now); c != nil {
				loser = c
				most = len(conns)
			}
		}
	}
	m := h.byMember[largest(h.byMember, func(m *memberFiles) int { return m.total })]
	if loser == nil && m != nil && m.total > ofMember+1 && len(own) < neededFiles {
		loser = m.leastNeeded(now)
	}
	if loser != nil {
		h.forget(loser)
	}
	return loser
}

func (m *memberFiles) leastNeeded(now time.Duration) (claimed *conn) {
	for _, conns := range m.byCaller {
		if c := newestUnclaimed(conns, now); c != nil {
			return c
		}
		claimed = conns[len(conns)-1]
	}
	return claimed
}

func newestUnclaimed(conns []*conn, now time.Duration) *conn {
	for _, c := range slices.Backward(conns) {
		if !c.claims(now) {
			return c
		}
	}
	return nil
}

// turnAway closes a connection for which there is no file. It cannot linger, so the caller may not hear why.
func (d *Door) turnAway(stranger *accept.Stranger, secure *tls.Conn) {
	d.counts.turnedAway.Add(1)
	full := domain.Refuse(domain.Overloaded, "server %d has as many connections as its limit on open files allows: try another", d.Server)
	if secure.ConnectionState().NegotiatedProtocol == frame.Protocol {
		sayProblem(secure, full)
	}
	stranger.Refuse(full)
}
