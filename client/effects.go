package client

import (
	"cmp"
	"context"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/clientcore"
	"github.com/tollgate-clearing/tollgate/proto/tcp"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// effects does what the core asks. The client's lock is held.
type effects struct{ *Client }

func connOf(s *clientcore.Stream) *Conn { return s.Data.(*Conn) }

func (c effects) Connect(s *clientcore.Stream, limit time.Duration) {
	conn := c.newConn(s)
	ctx, cancel := context.WithTimeout(c.ctx, limit)
	conn.cancel = cancel
	go func() {
		defer cancel()
		stream, first, err := conn.greet(ctx)
		c.step(func(now clientcore.Time) {
			switch {
			case conn.err != nil && err == nil:
				go stream.close()
			case err != nil:
				if s.StandbyFor == 0 && conn.err == nil {
					c.failure = err
				}
				c.core.Failed(now, s, err.problem())
			default:
				conn.stream, conn.welcome, c.failure = stream, first.Welcome, nil
				c.core.Opened(now, s, clientcore.BatchOf(first.ServerBatch))
				if first.Leave && c.core.First() == nil {
					c.failure = leaving(s.Address)
				}
				// A new goroutine, so that the stack that the handshake needed is freed.
				c.later = append(c.later, func() { go conn.read(first) })
			}
		})
	}()
}

func (c effects) Send(s *clientcore.Stream, tag uint64, state *clientcore.Call) {
	call, conn := state.Data.(*call), connOf(s)
	call.conn = conn
	if call.plain != nil {
		go conn.runPlain(call, tag)
		return
	}
	request, encoded := call.message()
	if o := &c.cfg.Observer; call.raw || o.Sending != nil || o.Answered != nil {
		call.attempt = &Attempt{Server: conn.welcome.Server, RequestBytes: encoded, Sent: c.stepBegan}
		if call.raw || !o.OnlyBytes {
			call.attempt.Request = &pb.Request{Tag: tag, Body: cmp.Or(request, call.original()).Body}
		}
		if o.Sending != nil {
			o.Sending(call.attempt)
		}
	}
	conn.post(encoded, tag)
}

func (c effects) Lost(_ *clientcore.Stream, state *clientcore.Call) {
	if a := state.Data.(*call).attempt; a != nil {
		c.finish(a, time.Now())
	}
}

// finish completes an attempt, and has the observer told before the call's caller is.
func (c *Client) finish(a *Attempt, received time.Time) {
	a.Received = received
	if c.cfg.Observer.Answered != nil {
		c.answered = append(c.answered, a)
	}
}

func (c effects) Done(state *clientcore.Call) {
	call := state.Data.(*call)
	if call.Problem != nil {
		call.err = c.explain(call)
	}
	c.finished = append(c.finished, call)
}

func (c effects) Ping(s *clientcore.Stream) { connOf(s).postAlone(nil) }

func (c effects) Hello(s *clientcore.Stream) {
	connOf(s).postAlone(encodeHello(s.Hello(c.cfg.listens())))
}

func (c effects) KeepAlive(s *clientcore.Stream, times int) {
	tcp, idle := connOf(s).tcp.Load(), c.cfg.keepAlive()
	if tcp != nil && idle > 0 {
		_ = tcp.SetKeepAlivePeriod(time.Duration(times) * idle) // if it fails, the connection is closed already
	}
}

func (c effects) ResendWithin(s *clientcore.Stream, longest time.Duration) {
	if socket := connOf(s).tcp.Load(); socket != nil {
		tcp.ResendWithin(socket, longest)
	}
}

func (c effects) Close(s *clientcore.Stream) {
	conn := connOf(s)
	switch {
	case conn.err != nil:
	case c.ctx.Err() != nil:
		conn.err = ErrClosed
	default:
		conn.err = errLeft
	}
	if conn.cancel != nil {
		conn.cancel()
	}
	// Closing can wait seconds for a frozen server to take its last bytes.
	if conn.stream != nil {
		go conn.stream.close()
	}
	if conn.channel != nil {
		go conn.channel.Close()
	}
	c.closed = append(c.closed, conn)
}

func (c effects) Wake(at clientcore.Time) {
	wait := at - time.Since(c.started)
	if c.timer == nil {
		c.timer = time.AfterFunc(wait, c.tick)
	} else {
		c.timer.Reset(wait)
	}
}
