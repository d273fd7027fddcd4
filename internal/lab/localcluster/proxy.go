package localcluster

import (
	"net"
	"sync"
)

// A proxy forwards connections to one address. While a direction is shut it is
// silent, as a broken network is: nothing arrives, not even a hang-up. What was
// held back arrives late, if the connection is still there.
type proxy struct {
	listener  net.Listener
	out, back gate // from the dialler, and to it
}

func newProxy(target string) (*proxy, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort(loopback, "0"))
	if err != nil {
		return nil, err
	}
	p := &proxy{listener: listener}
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
	go pump(callee, dialler, &p.out)
	pump(dialler, callee, &p.back)
}

// pump copies one direction, and then passes on the hang-up.
func pump(to, from net.Conn, g *gate) {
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
