package transport

import (
	"context"
	"crypto/tls"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// asideProtocol names, in the handshake, a short connection that carries no packets.
// It is for secrets, which packets would take through other servers and into the node.
const asideProtocol = "tollgate-aside/1"

// CallAside runs Config.Aside here and at another server, at the two ends of a
// connection of their own. It fails if that server cannot be reached, or if Aside does.
func (t *Transport) CallAside(ctx context.Context, id domain.ServerID) error {
	ctx, cancel := context.WithTimeout(ctx, deadAfter)
	defer cancel()
	dialer := tls.Dialer{Config: t.DialTLS(id).Clone()}
	dialer.Config.NextProtos = []string{asideProtocol}
	conn, err := dialer.DialContext(ctx, "tcp", t.Address(id))
	if err != nil {
		return err
	}
	return t.serveAside(conn.(*tls.Conn))
}

func (t *Transport) serveAside(conn *tls.Conn) error {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(deadAfter)) // if it fails, so does the first read
	return t.Aside(conn)
}
