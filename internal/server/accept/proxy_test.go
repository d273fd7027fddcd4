package accept

import (
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/pires/go-proxyproto"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
)

func TestOnlyANamedProxySaysWhoIsCalling(t *testing.T) {
	shorttest.Skip(t)
	till := &net.TCPAddr{IP: net.IPv4(192, 0, 2, 7), Port: 4000}
	header := func(version byte) string {
		return string(must(proxyproto.HeaderProxyFromAddrs(version, till, till).Format()))
	}
	local := string(must(proxyproto.HeaderProxyFromAddrs(2, nil, nil).Format()))
	for name, c := range map[string]struct {
		named      bool
		sent       string
		from, read string // or empty, if it is refused
	}{
		"version 1":              {true, header(1) + "hello", "192.0.2.7:", "hello"},
		"version 2":              {true, header(2) + "hello", "192.0.2.7:", "hello"},
		"a check of health":      {true, local + "hello", "127.0.0.1:", "hello"},
		"a caller's own header":  {true, header(2) + header(1), "192.0.2.7:", header(1)},
		"no header":              {true, "hello", "", ""},
		"half a header":          {true, header(2)[:20], "", ""},
		"one that is not named":  {false, header(1), "127.0.0.1:", header(1)},
		"a header, and far more": {true, header(2) + strings.Repeat("x", 2*maxBytes), "192.0.2.7:", strings.Repeat("x", maxBytes-len(header(2)))},
	} {
		t.Run(name, func(t *testing.T) {
			p, l, greeted := newPort(Door, ampleFiles), must(net.Listen("tcp", "127.0.0.1:0")), make(chan [2]string, 1)
			p.ExpectProxies(func(a netip.Addr) bool { return c.named && a.IsLoopback() })
			go p.Serve(t.Context(), l, func(s *Stranger) {
				read, _ := io.ReadAll(s)
				greeted <- [2]string{s.RemoteAddr().String(), string(read)}
				s.Close()
			})
			caller := must(net.Dial("tcp", l.Addr().String())).(*net.TCPConn)
			defer caller.Close()
			io.WriteString(caller, c.sent)
			caller.CloseWrite()
			io.Copy(io.Discard, caller)
			select {
			case got := <-greeted:
				if c.from == "" || !strings.HasPrefix(got[0], c.from) || got[1] != c.read {
					t.Errorf("it came from %s, and said %.80q", got[0], got[1])
				}
			default:
				if c.from != "" || p.Refused() != 1 {
					t.Errorf("it was not greeted, and %d were refused", p.Refused())
				}
			}
		})
	}
}
