package server

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

const (
	// ticketsFile is in the data folder.
	ticketsFile = "ticket-keys"
	// swapEvery is the mean time after which a server that missed a new key has it.
	swapEvery = 10 * time.Minute
	// informWithin is how long a server that starts waits to hear from the others whom they no longer trust.
	informWithin = 300 * time.Millisecond
)

// shareTickets keeps the keys of session tickets fresh, and the same at every server.
// Nothing is tried again before its time: a server that is down now calls the others when it starts.
func (s *server) shareTickets(ctx context.Context) {
	open := sync.OnceFunc(func() { close(s.informed) })
	time.AfterFunc(informWithin, open)
	for ctx.Err() == nil {
		trust := s.keeper.Trust()
		if err := s.tickets.Rotate(); err != nil {
			s.Log.Warn("cannot save the keys of session tickets", "error", err)
		}
		var calls sync.WaitGroup
		for i := range s.topology.Servers() {
			if id := domain.ServerID(i + 1); id != s.self.ID {
				calls.Go(func() { s.transport.CallAside(ctx, id) })
			}
		}
		calls.Wait()
		open()
		s.awaitNextSwap(ctx, trust)
	}
}

// awaitNextSwap returns early if the server's trust changes, since that may have withdrawn every key.
func (s *server) awaitNextSwap(ctx context.Context, shared *identity.Trust) {
	due := time.Now().Add(swapEvery/2 + rand.N(swapEvery))
	for time.Now().Before(due) && ctx.Err() == nil && s.keeper.Trust() == shared {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
	}
}

func (s *server) swapTickets(server *tls.Conn) {
	if err := s.keeper.SwapTrust(server); err != nil {
		s.Log.Info("could not compare ca.pem with another server's", "error", err)
	} else if err := s.tickets.Swap(server, server.ConnectionState().PeerCertificates[0]); err != nil {
		s.Log.Info("could not swap the keys of session tickets", "error", err)
	}
}
