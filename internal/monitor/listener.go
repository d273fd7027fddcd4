package monitor

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"

	"golang.org/x/net/netutil"

	"github.com/tollgate-clearing/tollgate/internal/identity"
)

const (
	// Beyond maxConnections, newcomers wait. The door needs the descriptors more.
	maxConnections = 64
	// tlsHandshake begins every TLS connection, and no HTTP request.
	tlsHandshake = 0x16
)

// listenForBoth accepts plain and TLS connections on one port.
func listenForBoth(l net.Listener, config *tls.Config) net.Listener {
	return eitherListener{netutil.LimitListener(l, maxConnections), config}
}

type eitherListener struct {
	net.Listener
	config *tls.Config
}

func (l eitherListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &eitherConn{Conn: c, config: l.config}, nil
}

// An eitherConn finds out what it is at its first read.
type eitherConn struct {
	net.Conn
	config *tls.Config
	inner  net.Conn
}

func (c *eitherConn) Read(b []byte) (int, error) {
	if c.inner == nil {
		first := make([]byte, 1)
		if _, err := io.ReadFull(c.Conn, first); err != nil {
			return 0, err
		}
		c.inner = rereadConn{c.Conn, io.MultiReader(bytes.NewReader(first), c.Conn)}
		if first[0] == tlsHandshake {
			c.inner = tls.Server(c.inner, c.config)
		}
	}
	return c.inner.Read(b)
}

func (c *eitherConn) Write(b []byte) (int, error) {
	if c.inner == nil {
		return c.Conn.Write(b)
	}
	return c.inner.Write(b)
}

type rereadConn struct {
	net.Conn
	all io.Reader
}

func (c rereadConn) Read(b []byte) (int, error) { return c.all.Read(b) }

type connKey struct{}

// callerOf returns the operator that made a request, if it came over TLS.
func callerOf(r *http.Request) (identity.Identity, bool) {
	secure, ok := r.Context().Value(connKey{}).(*eitherConn).inner.(*tls.Conn)
	if !ok {
		return identity.Identity{}, false
	}
	who, err := identity.Of(secure.ConnectionState())
	return who, err == nil
}
