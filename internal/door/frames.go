package door

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/domain"
	"github.com/tollgate-clearing/tollgate/internal/frame"
)

// frames carries one session straight over TLS. Its writes never block.
type frames struct {
	conn *conn
	in   frame.Reader
}

// serveFrames is the connection's only goroutine.
func (d *Door) serveFrames(c *conn) {
	defer c.Close()
	f := &frames{conn: c, in: frame.Reader{From: c.Conn, Limit: maxMessage}}
	done, p := c.caller().open(true)
	if p != nil {
		d.counts.overQuota.Add(1)
		f.refuse(p)
		return
	}
	defer done()
	if p, ok := errors.AsType[*domain.Problem](d.serveSession(c, f)); ok {
		f.refuse(p)
	}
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
	f.conn.SetDeadline(time.Now().Add(linger))
	io.Copy(io.Discard, f.conn.under)
}
