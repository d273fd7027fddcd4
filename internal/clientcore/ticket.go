package clientcore

import (
	"crypto/tls"
	"fmt"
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

const ticketLabel = "tollgate %d\n"

// TicketLabel begins each ticket that a door gives. It says how many revoked servers and retired authorities the
// door knew of when the ticket's key was made. Any others may have that key.
func TicketLabel(withdrawals int) []byte { return fmt.Appendf(nil, ticketLabel, withdrawals) }

// SafeTickets offers a session only if its key was made after all the withdrawals that the client knows of.
// A server that resumes shows no certificate. So otherwise: the client learns of a revocation; a server that
// has not gives it a ticket; the thief has that ticket's key, and poses as that server.
type SafeTickets struct {
	tls.ClientSessionCache
	Withdrawals int
}

// Get implements tls.ClientSessionCache.
func (s SafeTickets) Get(key string) (*tls.ClientSessionState, bool) {
	session, ok := s.ClientSessionCache.Get(key)
	if !ok || session == nil {
		return nil, false
	}
	ticket, state, err := session.ResumptionState()
	if err != nil || state == nil {
		return nil, false
	}
	knownToClient := 0
	for _, label := range state.Extra {
		knownToClient = max(knownToClient, withdrawalsIn(label))
	}
	if min(withdrawalsIn(ticket), knownToClient) < s.Withdrawals {
		return nil, false
	}
	return session, true
}

// Put notes what the client knew when it took a ticket. Whoever it has shut out since may have chosen the ticket's own label.
func (s SafeTickets) Put(key string, session *tls.ClientSessionState) {
	if _, state, err := session.ResumptionState(); err == nil && state != nil {
		state.Extra = append(state.Extra, TicketLabel(s.Withdrawals))
	}
	s.ClientSessionCache.Put(key, session)
}

func withdrawalsIn(labelled []byte) (known int) {
	_, _ = fmt.Sscanf(string(labelled), ticketLabel, &known) // one without a label knows of none
	return known
}
