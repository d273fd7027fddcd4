package transport

import (
	"context"
	"crypto/tls"
	"net"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/proto/tcp"
)

// An Aside is one end of a short connection that carries no packets. It is for secrets, which
// packets would take through other servers, and for whatever else is no business of the node's.
type Aside func(*tls.Conn) error

// CallAside runs talk here, and at another server the one of its Config.Asides that a protocol
// names. It fails if that server cannot be reached, or if talk does.
func (t *Transport) CallAside(ctx context.Context, id domain.MachineID, protocol string, talk Aside) error {
	conn, err := tcp.Dial(ctx, &net.Dialer{Timeout: deadAfter}, t.Address(id))
	if err != nil {
		return err
	}
	settings := t.DialTLS(id).Clone()
	settings.NextProtos = []string{protocol}
	return talk.run(tls.Client(conn, settings))
}

// Unspoken reports whether CallAside failed because the other server's release lacks the protocol. Package tls has only a text for that.
func Unspoken(err error) bool {
	return err != nil && strings.HasSuffix(err.Error(), "remote error: tls: no application protocol")
}

func (talk Aside) run(conn *tls.Conn) error {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(deadAfter)) // if it fails, so does the first read
	if err := conn.Handshake(); err != nil {
		return err
	}
	return talk(conn)
}
