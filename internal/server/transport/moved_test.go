package transport

import (
	"net"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

func TestAnOldMachineDoesNotDisplaceAMovedServer(t *testing.T) {
	p := newPair(t)
	var l line
	for i, step := range []struct {
		moves   uint32
		adopted bool
	}{
		{0, true},
		{1, true}, // the new machine displaces the old
		{0, false},
		{1, true}, // and itself, after a restart
		{0, false},
	} {
		raw := must(net.Dial("tcp", p.listeners[1].Addr().String()))
		c := &conn{corked: &corked{Queue: netpoll.NewQueue(netpoll.Wrap(raw.(*net.TCPConn)))}}
		defer c.Close()
		if adopted := l.adopt(c, step.moves); adopted != step.adopted || (l.conn.Load() == c) != step.adopted {
			t.Fatalf("connection %d, with %d moves, is adopted: %v", i, step.moves, adopted)
		}
		if i == 3 {
			l.conn.Store(nil) // the new machine goes down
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
