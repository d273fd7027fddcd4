package clientcore

import (
	"crypto/tls"
	"sync/atomic"
)

// A Ticket is a driver's tls.ClientSessionCache. It keeps only the newest session, which any server will resume.
// Unlike the rest of this package, it is safe for concurrent use.
type Ticket struct {
	newest atomic.Pointer[tls.ClientSessionState]
}

// Get implements tls.ClientSessionCache.
func (t *Ticket) Get(string) (*tls.ClientSessionState, bool) {
	session := t.newest.Load()
	return session, session != nil
}

// Put ignores nil, with which crypto/tls would drop the ticket after any handshake that breaks or
// times out. Those are common in just the rush that the ticket is for.
func (t *Ticket) Put(_ string, session *tls.ClientSessionState) {
	if session != nil {
		t.newest.Store(session)
	}
}
