package transport

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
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

func TestAServerThatIsMovedWhileItsOldMachineRunsIsDialledAtTheNewOne(t *testing.T) {
	shorttest.Skip(t)
	p := newPair(t)
	one, old := p.run(1), p.run(2)
	talk := func() {
		one.Write(2, nil, []byte("hello"))
		one.Flush(2)
		old.Write(1, nil, []byte("hello"))
		old.Flush(1)
	}
	p.await(p.packets, "2 says hello", talk)

	moved, calls := must(net.Listen("tcp", "127.0.0.1:0")), make(chan string, 1)
	defer moved.Close()
	go func() {
		if c, err := moved.Accept(); err == nil {
			c.Close()
			calls <- "dialled"
		}
	}()
	p.movedTo.Store(moved.Addr().String())
	p.await(calls, "dialled", talk)
}
