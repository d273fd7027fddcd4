package door

import (
	"crypto/tls"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/accept"
	"github.com/tollgate-clearing/tollgate/proto/frame"
)

// OperatorFiles is how many connections operators can open at a door that is full for terminals.
const OperatorFiles = 32

// SetFiles changes Config.Files. Connections that are open stay so.
func (d *Door) SetFiles(n int) { d.files.Store(int64(n)) }

// takeFile counts a new connection, or reports that there is no file for it. conn.drop gives the file back.
func (d *Door) takeFile(who domain.TerminalID) bool {
	// Strangers that came while files were plentiful may hold more than were set aside for them.
	files := int(d.files.Load())
	room := files - max(d.Gate.Strangers()-accept.LeastFiles, 0)
	if who.Operator() && !d.Backend.Revoked(who) {
		room += OperatorFiles
	}
	open := d.counts.connections.Add(1)
	if files == 0 || open <= int64(room) {
		return true
	}
	d.counts.connections.Add(-1)
	return false
}

// turnAway closes a connection for which there is no file. It cannot linger, so the caller may not hear why.
func (d *Door) turnAway(stranger *accept.Stranger, secure *tls.Conn) {
	d.counts.turnedAway.Add(1)
	full := domain.Refuse(domain.Overloaded, "server %d has as many connections as its limit on open files allows: try another", d.Server)
	if secure.ConnectionState().NegotiatedProtocol == frame.Protocol {
		sayProblem(secure, full)
	}
	stranger.Refuse(full)
}
