package door

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/accept"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/proto/frame"
)

const (
	// A connection is not read while more than maxBacklog bytes wait for the kernel to take them.
	maxBacklog = 64 << 10
	// A revoked caller keeps a new connection for revokedFor, and until the next sweep, to be told why it is refused.
	revokedFor = 2 * time.Second
)

// greet learns who is calling, and hands the connection to whatever speaks its protocol.
func (d *Door) greet(stranger *accept.Stranger) {
	noticeDeath(stranger.Conn.Conn.(*net.TCPConn))
	s := &metered{Conn: stranger.Conn, door: d, from: stranger.RemoteAddr()}
	s.boundResends()
	trust, resumptions := d.Keys.Trust(), d.Backend.Resumptions()
	secure, err := stranger.Handshake(d.settings(), s)
	if err != nil {
		return
	}
	state := secure.ConnectionState()
	who, err := identity.Of(state)
	if err != nil {
		stranger.Refuse(err)
		return
	}
	enrolledIn := identity.EnrolledIn(state)
	wait, err := d.keepsOut(who.Terminal, enrolledIn)
	if err != nil {
		stranger.Refuse(&identity.Refusal{Reason: identity.Foreign, Err: err})
		return
	}
	if !d.takeFile(who.Terminal) {
		d.turnAway(stranger, secure)
		return
	}
	if state.DidResume {
		d.counts.resumed.Add(1)
	}
	c := &conn{Conn: secure, under: s, role: who.Role, pass: trust.PassOf(state), notAfter: state.PeerCertificates[0].NotAfter.Unix()}
	c.cameEarly = wait != nil
	c.enrolledIn = enrolledIn
	forgetCertificates(state)
	s.alive, c.kill = context.WithCancel(context.Background())
	c.alive = s.alive
	others := d.connect(who, c)
	// Asked after the connection is filed, so that a revocation is either seen here or evicts it.
	revoked := d.Backend.Revoked(who.Terminal)
	if revoked {
		d.port.Note(c.RemoteAddr(), &identity.Refusal{Reason: identity.Revoked, Err: fmt.Errorf("%s has been revoked", who)})
		c.caller().restrict(c, d.now()+revokedFor)
	}
	if min(resumptions, c.caller().resumptions) != d.Backend.Resumptions() {
		c.caller().hangUp() // on its other connections too, so that its next attempt begins afresh
		return
	}
	d.makeRoom()
	if !revoked { // which is only to be told so
		s.awaitWelcome()
	}
	if s.closed.Load() {
		return
	}
	switch state.NegotiatedProtocol {
	case frame.Protocol:
		d.serveFrames(c)
	case "h2":
		d.grpcConns.Give(c.carryHTTP2(others))
	default:
		d.serveByFirstBytes(c, others)
	}
}

// carryHTTP2 is told how many other connections its caller had when this one came.
func (c *conn) carryHTTP2(others int) *http2Conn {
	h := newHTTP2(c)
	c.http2.Store(h)
	if others >= freeConnections {
		c.hold(http2Bytes)
	} else {
		c.free.Store(freeCalls * callBytes)
	}
	return h
}

// keepsOut returns the answer to every call of a caller that must wait after a restore, or an error if it is not even to be welcomed.
func (d *Door) keepsOut(who domain.TerminalID, enrolledIn domain.Generation) (*domain.Problem, error) {
	if d.KeepsOut == nil {
		return nil, nil
	}
	err := d.KeepsOut(who, enrolledIn)
	if problem, told := errors.AsType[*domain.Problem](err); told {
		return problem, nil
	}
	return nil, err
}

// mustWait says why a connection is served no call and listens to nothing, or is nil.
func (c *conn) mustWait() *domain.Problem {
	if !c.cameEarly {
		return nil
	}
	problem, err := c.under.door.keepsOut(c.caller().id, c.enrolledIn)
	if err != nil {
		return domain.Refuse(domain.Unavailable, "%v", err)
	}
	return problem
}

// forgetCertificates frees a third of the heap that an idle connection keeps.
// crypto/tls shares these slices with its caller, and asks that they be left alone.
// But after the handshake only ConnectionState reads them, and conn hides that method.
func forgetCertificates(state tls.ConnectionState) { clear(state.PeerCertificates) }

// A conn is an authenticated connection.
type conn struct {
	net.Conn
	under *metered
	// role is not kept with the caller, since two certificates may give one number different roles.
	role     identity.Role
	pass     identity.Pass
	notAfter int64         // the date on which its certificate ends, in seconds
	expires  time.Duration // on the door's clock, if it is revoked, and otherwise 0; guarded by the caller's lock

	// cameEarly is set if its caller had to wait after a restore when it connected.
	cameEarly  bool
	enrolledIn domain.Generation

	held         atomic.Int64 // bytes, in the door's holdings
	free         atomic.Int64 // of those, how many are not counted
	awaitedSince atomic.Int64 // when the last bytes of an unfinished frame came, or zero
	claimsUntil  atomic.Int64 // until when it is taken to keep a place in a queue, or a lease
	leases       atomic.Pointer[longLeases]

	http2  atomic.Pointer[http2Conn] // if it carries gRPC over HTTP/2
	frames atomic.Pointer[frames]    // if it carries frames

	alive context.Context // until it is dropped
	kill  context.CancelFunc
}

func (c *conn) caller() *caller { return c.under.caller }

func (c *conn) gateway() bool { return c.role == identity.RoleGateway }

// expired takes the door's clock. The caller's lock is held.
func (c *conn) expired(now time.Duration) bool {
	return c.expires != 0 && now > c.expires || c.under.door.dateAt(now).Unix() > c.notAfter
}

// drop closes the connection without a word, so it cannot block.
func (c *conn) drop() {
	_ = c.under.Close() // only a socket
	if c.caller().disconnect(c) {
		c.under.door.counts.connections.Add(-1)
		c.recount()
		c.kill()
		if h := c.http2.Load(); h != nil {
			h.endAll()
		}
		if f := c.frames.Load(); f != nil {
			go f.freeBuffer() // it waits for a read that has begun
		}
	}
}

func (c *conn) Close() error {
	defer c.drop()
	return c.Conn.Close()
}
