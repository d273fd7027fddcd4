package localcluster

import (
	"bytes"
	"io"
	"net"
	"sync"
	"time"
)

// A proxy forwards connections to one address. While a direction is shut it is
// silent, as a broken network is: nothing arrives, not even a hang-up. What was
// held back arrives late, if the connection is still there.
type proxy struct {
	listener  net.Listener
	out, back gate          // from the dialler, and to it
	delay     time.Duration // each way
}

func newProxy(target string, delay time.Duration) (*proxy, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort(loopback, "0"))
	if err != nil {
		return nil, err
	}
	p := &proxy{listener: listener, delay: delay}
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go p.forward(conn, target)
		}
	}()
	return p, nil
}

func (p *proxy) forward(dialler net.Conn, target string) {
	defer dialler.Close()
	p.out.pass()
	callee, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	go pump(p.delayed(callee), dialler, &p.out)
	pump(p.delayed(dialler), callee, &p.back)
}

func (p *proxy) delayed(to net.Conn) io.WriteCloser {
	if p.delay == 0 {
		return to
	}
	const writesInFlight = 4096 // and then the writer waits, as for a full window
	l := &longLine{delay: p.delay, inFlight: make(chan delayedWrite, writesInFlight), drained: make(chan struct{}), to: to}
	go l.deliver()
	return l
}

// A longLine delays each write, and keeps their order.
type longLine struct {
	to       net.Conn
	delay    time.Duration
	inFlight chan delayedWrite
	drained  chan struct{}
}

type delayedWrite struct {
	due  time.Time
	data []byte
}

func (l *longLine) Write(data []byte) (int, error) {
	l.inFlight <- delayedWrite{time.Now().Add(l.delay), bytes.Clone(data)}
	return len(data), nil
}

func (l *longLine) deliver() {
	defer close(l.drained)
	for w := range l.inFlight {
		time.Sleep(time.Until(w.due))
		_, _ = l.to.Write(w.data) // as in pump
	}
}

// Close hangs up once all that was written has arrived.
func (l *longLine) Close() error {
	close(l.inFlight)
	<-l.drained
	return l.to.Close()
}

// pump copies one direction, and then passes on the hang-up.
func pump(to io.WriteCloser, from net.Conn, g *gate) {
	defer to.Close()
	buffer := make([]byte, 32<<10)
	for {
		n, err := from.Read(buffer)
		g.pass()
		if err != nil {
			return
		}
		// If the far end has gone, the other direction says so when it can.
		_, _ = to.Write(buffer[:n])
	}
}

func (p *proxy) heal() {
	p.out.open()
	p.back.open()
}

// Close stops the proxy. Its connections end when the servers do.
func (p *proxy) Close() error {
	p.heal()
	return p.listener.Close()
}

// A gate starts open.
type gate struct {
	mu     sync.Mutex
	opened chan struct{} // nil while open
}

func (g *gate) shut() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.opened == nil {
		g.opened = make(chan struct{})
	}
}

func (g *gate) open() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.opened != nil {
		close(g.opened)
		g.opened = nil
	}
}

func (g *gate) isOpen() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.opened == nil
}

func (g *gate) pass() {
	g.mu.Lock()
	opened := g.opened
	g.mu.Unlock()
	if opened != nil {
		<-opened
	}
}
