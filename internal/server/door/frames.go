package door

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
	"github.com/tollgate-clearing/tollgate/proto/frame"
)

// maxInline is the longest batch that the poller decodes itself. The worst bytes take 140 ms a MiB.
const maxInline = 16 << 10

// frames carries one session straight over TLS. The poller reads it, so neither
// its reads nor its writes block, and an idle one has no goroutine.
type frames struct {
	conn    *conn
	held    int      // of in's bytes, as the door was last told
	session *session // nil once it has ended
	done    func()   // with the caller's count of streams

	// Invariant: a dropped connection has no buffer here, since the door's holdings no longer count it. Otherwise: a heavy
	// one is dropped; its reader rests, or waits for the poller; its caller connects again and fills another, and so on.
	inMu sync.Mutex // held during a read, which ends when the socket is closed
	in   frame.Reader

	restedAt time.Duration // when it last ended a wait for its caller's debts, or for room in its outbox

	// What in last returned, for the session's next step.
	kind    frame.Kind
	message []byte
	err     error

	// Invariant: while resting, all here but in is one goroutine's, and not the poller's.
	resting atomic.Bool
}

func (d *Door) serveFrames(c *conn) {
	f := &frames{conn: c}
	f.in = frame.Reader{From: f, Limit: maxMessage}
	c.frames.Store(f)
	raw := c.under.Conn.(*netpoll.Conn)
	raw.Share = &c.caller().member.share
	c.under.queue = netpoll.NewQueue(raw)
	var p *domain.Problem
	f.done, p = c.caller().open(true)
	if p == nil {
		f.session = d.newSession(c, f)
		raw.Waiting = f.session.out.apologise
	} else {
		d.counts.overQuota.Add(1)
		f.refuse(p)
	}
	if err := d.Poller.Watch(raw, netpoll.Untrusted, f.read); err != nil {
		c.drop()
		if p == nil {
			f.done()
		}
	}
}

// Read is for f.in. It first accounts for what that holds already.
func (f *frames) Read(b []byte) (int, error) {
	f.hold(f.in.Held())
	if begun := f.held > 0 || len(b) < frame.HeaderSize; begun { // before the read, which waits on systems other than Linux
		f.conn.awaitedSince.CompareAndSwap(0, int64(f.conn.under.door.now()))
	}
	n, err := f.conn.Conn.Read(b)
	if n > 0 {
		f.conn.awaitedSince.Store(0)
	}
	return n, err
}

func (f *frames) hold(bytes int) {
	if bytes != f.held {
		f.conn.hold(bytes - f.held)
		f.held = bytes
	}
}

// read takes every batch that has come. What would hold the poller up is done in a rest.
func (f *frames) read(task *netpoll.Task) (finished bool) {
	if f.resting.Load() {
		return false
	}
	var rest func()
	if f.session != nil {
		rest = f.takeBatches(task)
	} else if f.drain() {
		return true
	}
	if under := f.conn.under; rest == nil && under.halted {
		rest = f.repay
	}
	if rest != nil {
		f.resting.Store(true)
		go f.rest(rest, task)
	}
	return false
}

func (f *frames) rest(do func(), task *netpoll.Task) {
	do()
	f.resting.Store(false)
	task.Wake()
}

// repay waits for all that is the caller's own doing.
func (f *frames) repay() {
	f.conn.under.repay()
	if f.session != nil {
		f.session.out.awaitRoom()
	}
	f.restedAt = f.conn.under.door.now()
}

// takeBatches goes on until a read would block, or must rest.
func (f *frames) takeBatches(task *netpoll.Task) (rest func()) {
	for rest == nil {
		f.kind, f.message, f.err = f.next()
		if f.err == netpoll.ErrWouldBlock {
			return nil
		}
		f.conn.under.partial.whole.Store(true)
		f.session.unread = task.Unread()
		f.session.rested = max(f.session.unread-(f.conn.under.door.now()-f.restedAt), 0)
		if len(f.message) > maxInline {
			return f.stepAside
		}
		rest = f.step()
	}
	return rest
}

// next reads nothing of a closed connection: after freeBuffer, what TLS still has may be the middle of a frame.
func (f *frames) next() (frame.Kind, []byte, error) {
	f.inMu.Lock()
	defer f.inMu.Unlock()
	if f.conn.under.closed.Load() {
		return 0, nil, net.ErrClosed
	}
	kind, message, err := f.in.Next()
	if len(message) > maxInline {
		f.hold(f.in.Held())
	}
	return kind, message, err
}

// freeBuffer may be called by anyone once the connection is closed. The buffer is not reused, since a step may be decoding it.
func (f *frames) freeBuffer() {
	f.inMu.Lock()
	defer f.inMu.Unlock()
	f.in = frame.Reader{}
}

func (f *frames) step() (rest func()) {
	switch pause, err := f.session.step(); {
	case err != nil:
		return func() { f.end(err) }
	case pause > 0 || f.conn.caller().inDebt.Load() || f.session.out.full():
		return func() {
			f.conn.under.debt = pause
			f.repay()
		}
	}
	return nil
}

// stepAside takes a long batch.
func (f *frames) stepAside() {
	asked := time.Now()
	turn := f.conn.turnFor(len(f.message))
	f.session.unread += time.Since(asked)
	rest := f.step()
	turn.Give()
	if rest != nil {
		rest()
	}
}

// turnFor waits, if a message is long, for its member's turn to decode one, on one of a few threads. Otherwise hundreds
// of callers would each be ready to run ahead of the poller and the replica, each with fifty times its message in memory.
func (c *conn) turnFor(bytes int) (turn netpoll.Turn) {
	if d := c.under.door; bytes > maxInline {
		entrance, _ := d.entrances.LoadOrStore(c.caller().id.Member(), d.longBatches.NewEntrance())
		turn.Of = entrance.(*netpoll.Turns)
		turn.TakeUnless(c.alive.Done()) // a closed connection's message is no longer counted, so it must not be kept
	}
	return turn
}

// decodeInTurn is for gRPC and JSON.
func (v *visit) decodeInTurn(data []byte, decode func([]byte) *domain.Problem) *domain.Problem {
	c, asked := v.conn, time.Now()
	turn := c.turnFor(len(data))
	defer turn.Give()
	v.queued += time.Since(asked)
	if c.under.closed.Load() {
		return domain.Refuse(domain.Unavailable, "the connection has closed: connect again")
	}
	return decode(data)
}

func (f *frames) end(why error) {
	f.conn.awaitedSince.Store(0)
	f.session.end()
	f.session = nil
	f.freeBuffer()
	f.hold(0)
	f.done()
	if p, ok := errors.AsType[*domain.Problem](why); ok {
		f.refuse(p)
	} else {
		f.conn.Close()
	}
}

// drain discards what comes after the end, until the connection closes.
func (f *frames) drain() (finished bool) {
	if _, err := io.Copy(io.Discard, f.conn.under); err == netpoll.ErrWouldBlock {
		return false
	}
	f.conn.Close()
	return true
}

func (f *frames) receive(decode func([]byte) *domain.Problem) error {
	kind := f.kind
	message := f.message
	err := f.err
	f.message = nil // a rest may follow, which must not keep the buffer
	if err != nil {
		if _, ok := errors.AsType[frame.TooLarge](err); ok {
			return domain.Refuse(domain.TooLarge, "%v", err)
		}
		return err
	}
	if len(message) > maxInline && f.conn.under.closed.Load() { // it may have had no turn
		return net.ErrClosed
	}
	if kind != frame.Batch {
		return domain.Refuse(domain.Malformed, "a frame of kind %d: send only batches, of kind %d", kind, frame.Batch)
	}
	if p := decode(message); p != nil {
		return p
	}
	return nil
}

func (f *frames) send(e *encoder) error {
	if size := len(e.Bytes()); size > frame.MaxSize { // no answer is known to be so long, but one must cost only its own stream
		f.refuse(domain.Refuse(domain.TooLarge, "an answer of %d bytes does not fit in a frame: ask for less at a time", size))
		return frame.TooLarge{Size: size, Limit: frame.MaxSize}
	}
	e.framed = frame.Append(e.framed[:0], frame.Batch, e.Bytes())
	_, err := f.conn.Write(e.framed)
	return err
}

func (f *frames) mayBlock() bool           { return f.conn.under.queue.Backlog() > 0 }
func (f *frames) Context() context.Context { return context.Background() }

func (f *frames) catchUp() {
	backlog := f.conn.under.queue.Backlog()
	f.conn.hold(backlog)
	f.conn.under.queue.Wait()
	f.conn.hold(-backlog)
}

// refuse says why the stream ends, and gives the terminal a moment to hang up.
// Closing with its bytes unread would reset the connection, and might lose the reason.
func (f *frames) refuse(p *domain.Problem) {
	sayProblem(f.conn, p)
	time.AfterFunc(linger, func() { f.conn.Close() })
}

func sayProblem(to io.Writer, p *domain.Problem) {
	message, _ := proto.Marshal(wire.ProblemOut(p))            // wire.ProblemOut makes only valid messages
	_, _ = to.Write(frame.Append(nil, frame.Problem, message)) // a courtesy, before closing
}
