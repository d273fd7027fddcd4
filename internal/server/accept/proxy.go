package accept

import (
	"bufio"
	"fmt"
	"net"
	"net/netip"

	"github.com/pires/go-proxyproto"
)

// ExpectProxies has each connection from a proxy begin with a header of the PROXY protocol, which says whose it is. No other's
// header is read, and a proxy's is never optional: otherwise a caller could choose the address in the log. Call it before Serve.
func (p *Port) ExpectProxies(isProxy func(netip.Addr) bool) { p.isProxy = isProxy }

// introduce reads a proxy's header, within the stranger's limits. It refuses the stranger if that fails.
func (s *Stranger) introduce() (ok bool) {
	if s.port.isProxy == nil || !s.port.isProxy(s.Conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()) {
		return true
	}
	in := bufio.NewReader(s)
	header, err := proxyproto.Read(in)
	if err != nil {
		s.Refuse(fmt.Errorf("a proxy that the cluster file names must begin with a PROXY header: %w", err))
		return false
	}
	s.ahead, _ = in.Peek(in.Buffered())
	if header.Command.IsProxy() { // and not the proxy's own check of health
		s.from = header.SourceAddr
	}
	s.Rest()
	return true
}

// RemoteAddr returns the caller's address, as its proxy gave it if it came through one.
func (s *Stranger) RemoteAddr() net.Addr {
	if s.from != nil {
		return s.from
	}
	return s.Conn.RemoteAddr()
}
