package door

import (
	"crypto/tls"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/proto/frame"
)

// Keys are a server's credentials, which may change while it runs.
type Keys interface {
	// DoorTLS returns new settings, for one handshake.
	DoorTLS() *tls.Config
	Trust() *identity.Trust
	SignReceipt(statement []byte, signed, decided time.Time) (signature, certificate []byte, _ error)
}

// The server's order decides. Most gRPC clients offer only h2, and curl offers
// both, so JSON always comes over HTTP/1.1. See grpchttp1.go for a gRPC client that offers both.
var protocols = []string{frame.Protocol, "http/1.1", "h2"}

func (d *Door) settings() *tls.Config {
	config := d.Keys.DoorTLS()
	config.NextProtos = protocols
	config.DynamicRecordSizingDisabled = true // one record, and so one write, for a batch
	return config
}

// Behind returns, in order, who is connected with a certificate from an earlier authority than the newest.
func (d *Door) Behind() (ids []domain.TerminalID) {
	trust := d.Keys.Trust()
	if len(trust.Authorities) == 1 {
		return nil
	}
	for _, c := range d.allCallers() {
		c.mu.Lock()
		if slices.ContainsFunc(c.conns, func(conn *conn) bool { return trust.Behind(conn.pass) }) {
			ids = append(ids, c.id)
		}
		c.mu.Unlock()
	}
	slices.Sort(ids)
	return ids
}

// expiresSoon leaves time to reach every terminal.
const expiresSoon = 30 * 24 * time.Hour

// expiring counts the callers that are connected with a certificate that expires soon.
func (d *Door) expiring() (callers int64) {
	soon := d.dateAt(d.now()).Add(expiresSoon).Unix()
	for _, c := range d.allCallers() {
		c.mu.Lock()
		if slices.ContainsFunc(c.conns, func(conn *conn) bool { return conn.notAfter < soon }) {
			callers++
		}
		c.mu.Unlock()
	}
	return callers
}
