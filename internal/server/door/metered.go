package door

import (
	"context"
	"math"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

// A read that takes foundEmpty has waited for its bytes to come.
const foundEmpty = 50 * time.Millisecond

// A metered connection lies under TLS, and paces what is read.
type metered struct {
	net.Conn
	door    *Door
	from    net.Addr       // the caller's, and not its proxy's
	caller  *caller        // set before the first read
	queue   *netpoll.Queue // takes the writes, if the connection carries frames
	debt    time.Duration  // for the last read
	partial partial
	halted  bool // reads return ErrWouldBlock until repay is called
	closed  atomic.Bool
	alive   context.Context // its conn's
	// pausedUntil is when the door last went back to reading. Till then the caller's silence was not its own doing.
	pausedUntil atomic.Int64
	// These are for gRPC and JSON, which the poller does not time: how long the door's own pauses
	// may have held up the bytes that are still in the socket, and those that were last read.
	socketHeld, lastHeld atomic.Int64

	longestResend atomic.Int64 // as the kernel was last told
}

func (s *metered) Read(b []byte) (int, error) {
	if s.queue == nil {
		s.repay()
	} else if s.debt > 0 || s.caller.inDebt.Load() && !s.closed.Load() || s.queue.Backlog() > maxBacklog { // TLS answers some records by itself, which no outbox bounds
		s.halted = true
		return 0, netpoll.ErrWouldBlock
	}
	n, err := s.timeRead(b)
	if n > 0 { // This slows every kind of flood, also those that never amount to a request.
		now := s.door.now()
		s.debt = s.door.spendBytes(s.caller, n, now)
		s.partial.noteRead(n, now)
	}
	return n, err
}

func (s *metered) timeRead(b []byte) (int, error) {
	if s.queue != nil {
		return s.Conn.Read(b)
	}
	began := s.door.now()
	n, err := s.Conn.Read(b)
	if s.door.now()-began >= foundEmpty {
		s.socketHeld.Store(0)
	}
	s.lastHeld.Store(s.socketHeld.Load())
	if n < len(b) {
		s.socketHeld.Store(0)
	}
	return n, err
}

// unread returns how long the door may have left the last request of gRPC or JSON unread.
func (s *metered) unread() time.Duration { return time.Duration(s.lastHeld.Load()) }

// awaitWelcome returns once a new connection's handshake and its caller's debts are paid for, or it is closed.
func (s *metered) awaitWelcome() {
	d, began := s.door, s.door.now()
	paidAt := began + s.caller.chargeHandshake(began)
	savedAt := began + d.payForHandshake(s.caller, began)
	// Its member may have credit to spare before then. Those that came together look at different moments.
	for nap := 4 * time.Millisecond; d.now() < savedAt && !s.closed.Load(); nap = min(2*nap, 250*time.Millisecond) {
		paid := d.chargeSpareCredit(s.caller, handshakeCost, d.now())
		if paid {
			break
		}
		s.pausedUntil.Store(int64(d.now() + nap))
		s.nap(rand.N(nap))
	}
	s.debt = paidAt - d.now()
	s.repay()
}

// repay waits until the connection may be read again, or is closed. A caller's debt
// can grow with each new connection, and their memory must not be kept for so long.
func (s *metered) repay() {
	if s.debt > 0 || s.caller.inDebt.Load() {
		s.pausedUntil.Store(math.MaxInt64)
		defer func() { s.pausedUntil.Store(int64(s.door.now())) }()
	}
	if s.debt > 0 {
		s.nap(s.debt)
	}
	// Refunds may end the wait for credit at any time, so it is looked at again, ever less often.
	for nap := time.Millisecond; !s.closed.Load(); nap = min(2*nap, time.Second) {
		wait := s.door.creditWait(s.caller)
		if wait == 0 {
			break
		}
		s.nap(min(wait+time.Millisecond, nap))
	}
	if s.queue != nil {
		s.queue.Wait()
	}
	s.debt = 0
	s.halted = false
}

// keptWaiting reports whether the connection has been in repay within the last second.
func (s *metered) keptWaiting(now time.Duration) bool {
	until := time.Duration(s.pausedUntil.Load())
	return until != 0 && until > now-time.Second
}

func (s *metered) nap(d time.Duration) {
	began := s.door.now()
	sleep(s.alive, d)
	took := int64(s.door.now() - began)
	s.socketHeld.Add(took)
	s.lastHeld.Add(took)
}

func (s *metered) RemoteAddr() net.Addr { return s.from }

func (s *metered) Close() error {
	s.closed.Store(true)
	return s.Conn.Close()
}

func (s *metered) Write(b []byte) (int, error) {
	if s.queue != nil {
		return s.queue.Write(b)
	}
	return s.Conn.Write(b)
}
