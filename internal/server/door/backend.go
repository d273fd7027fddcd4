// Package door is the untrusted edge of a server. It authenticates terminals,
// checks and limits what they send, and passes it to the owning shard's leader.
package door

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/router"
	"github.com/tollgate-clearing/tollgate/internal/server/operator"
)

// A Backend is the rest of the server. Its methods may be called from any goroutine.
type Backend interface {
	// Submit checks some calls and queues them for their shards' leaders. It does not keep the slice. Each
	// one's Done is called exactly once, perhaps before Submit returns, and must not block or call Submit.
	Submit(...router.Submission)
	// Watch is router.Router's.
	Watch(caller domain.TerminalID, id domain.PaymentID, done func(*domain.Payment))
	// AwaitPostings is router.Router's.
	AwaitPostings(member domain.MemberID, cursors []uint64, waited time.Duration, done func(more bool)) (unread []domain.ShardID)
	// Flush sends what Submit has queued. Call it once after each batch.
	Flush()
	// Arrive and Depart say that a terminal now listens at this door, or no
	// longer does. Arriving again, as a new stream does, brings the open
	// invitations again.
	Arrive(domain.TerminalID, domain.Listening)
	Depart(domain.TerminalID)
	// Resumptions is router.Router's.
	Resumptions() uint32
	// Version is the highest that any shard is known to have reached, so every server understands it.
	Version() version.Number
	// IDTime is the time for new ids, which goes out with every batch.
	IDTime() domain.IDTime
	// Revoked reports whether this server's replica has applied the revocation.
	Revoked(domain.TerminalID) bool

	operator.Backend
}
