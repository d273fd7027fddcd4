package transport

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

func TestAnOldMachineDoesNotDisplaceAMovedServer(t *testing.T) {
	p := newPair(t)
	two := &Transport{Config: Config{Self: 2, Servers: 2}, conns: make([]atomic.Pointer[conn], 2)}
	for i, step := range []struct {
		moves   uint32
		adopted bool
	}{
		{0, true},
		{1, true}, // the new machine displaces the old
		{0, false},
		{1, true}, // and itself, after a restart
	} {
		raw := must(net.Dial("tcp", p.listeners[1].Addr().String()))
		c := &conn{Queue: netpoll.NewQueue(netpoll.Wrap(raw.(*net.TCPConn))), moves: step.moves}
		defer c.Close()
		err := two.adopt(1, c)
		if (err == nil) != step.adopted || (two.conns[0].Load() == c) != step.adopted {
			t.Fatalf("connection %d, with %d moves, gave error %v", i, step.moves, err)
		}
	}
}
