package loadclient

import (
	"context"
	"net"

	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

// Crowd is the most lines that one process may have connect at once, unless they are Crowded.
const Crowd = 1000

// A real terminal has a processor of its own, and thousands of lines share one. Go runs what is
// ready in order, so a request to be written or an answer to be read would wait behind every
// handshake. Therefore a handshake computes only in its turn. It holds none while it waits
// for its server, so a slow server is dialled no less than a quick one.
var handshakes = netpoll.NewTurns(maxComputing)

// A load process has one to three threads.
const maxComputing = 2

// A handshake is one attempt to connect. Nil is one that takes no turns.
type handshake struct {
	ctx  context.Context
	turn netpoll.Turn
	over bool
}

// beginHandshake returns when the process has time for another, or the context has ended.
func beginHandshake(ctx context.Context) *handshake {
	h := &handshake{ctx: ctx, turn: netpoll.Turn{Of: handshakes}}
	h.turn.TakeUnless(ctx.Done())
	return h
}

// await gives up the turn while it waits for the server.
func (h *handshake) await(server func()) {
	if h == nil || h.over {
		server()
		return
	}
	h.turn.Give()
	server()
	h.turn.TakeUnless(h.ctx.Done())
}

func (h *handshake) end() {
	if h != nil {
		h.turn.Give()
		h.ctx = nil
		h.over = true
	}
}

// takingTurns is a connection whose reads wait through its handshake.
type takingTurns struct {
	net.Conn
	handshake *handshake
}

func (c takingTurns) Read(b []byte) (n int, err error) {
	c.handshake.await(func() { n, err = c.Conn.Read(b) })
	return n, err
}
