package door

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/domain"
	"github.com/tollgate-clearing/tollgate/internal/frame"
	"github.com/tollgate-clearing/tollgate/internal/socket"
)

// frames carries one session straight over TLS. The poller reads it, so neither
// its reads nor its writes block, and an idle one has no goroutine.
type frames struct {
	conn    *conn
	in      frame.Reader
	session *session // nil once it has ended
	done    func()   // with the caller's count of streams
}

func (d *Door) serveFrames(c *conn) {
	f := &frames{conn: c, in: frame.Reader{From: c.Conn, Limit: maxMessage}}
	raw := c.under.Conn.(*socket.Conn)
	c.under.queue = socket.NewQueue(raw)
	var p *domain.Problem
	if f.done, p = c.caller().open(true); p == nil {
		f.session = d.newSession(c, f)
	} else {
		d.counts.overQuota.Add(1)
		f.refuse(p)
	}
	if err := d.Poller.Watch(raw, socket.Untrusted, f.read); err != nil {
		if c.cut(); p == nil {
			f.done()
		}
	}
}

// read takes every batch that has come, unless the terminal must wait.
func (f *frames) read(task *socket.Task) (finished bool) {
	under := f.conn.under
	for under.task = task; !under.resting.Load(); {
		if f.session == nil {
			return f.drain()
		}
		switch pause, err := f.session.step(); {
		case err == socket.ErrDry:
			return false
		case err != nil:
			under.rest(func() { f.end(err) })
		case pause > 0 || f.session.out.full():
			under.rest(func() {
				time.Sleep(pause)
				f.session.out.awaitRoom()
			})
		}
	}
	return false
}

func (f *frames) end(why error) {
	f.session.end()
	f.session = nil
	f.done()
	if p, ok := errors.AsType[*domain.Problem](why); ok {
		f.refuse(p)
	} else {
		f.conn.Close()
	}
}

// drain discards what comes after the end, until the connection closes.
func (f *frames) drain() (finished bool) {
	if _, err := io.Copy(io.Discard, f.conn.under); err == socket.ErrDry {
		return false
	}
	f.conn.Close()
	return true
}

func (f *frames) receive(decode func([]byte) *domain.Problem) error {
	kind, message, err := f.in.Next()
	if err != nil {
		if _, ok := errors.AsType[frame.TooLarge](err); ok {
			return domain.Refuse(domain.TooLarge, "%v", err)
		}
		return err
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
	e.framed = frame.Append(e.framed[:0], frame.Batch, e.data)
	_, err := f.conn.Write(e.framed)
	return err
}

func (f *frames) mayBlock() bool           { return f.conn.under.queue.Backlog() > 0 }
func (f *frames) catchUp()                 { f.conn.under.queue.Wait() }
func (f *frames) Context() context.Context { return context.Background() }

// refuse says why the stream ends, and gives the terminal a moment to hang up.
// Closing with its bytes unread would reset the connection, and might lose the reason.
func (f *frames) refuse(p *domain.Problem) {
	message, _ := proto.Marshal(problemOut(p)) // problemOut makes only valid messages
	f.conn.Write(frame.Append(nil, frame.Problem, message))
	time.AfterFunc(linger, func() { f.conn.Close() })
}
