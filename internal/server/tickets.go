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
	// callAgainAfter is the pause before a server that was out of reach is called again.
	callAgainAfter = 2 * time.Second
	// informWithin is how long a server that starts waits to hear from the others whom they no longer trust.
	informWithin = 300 * time.Millisecond
)

// shareTickets keeps the keys of session tickets fresh, and the same at every server.
func (s *server) shareTickets(ctx context.Context) {
	open := sync.OnceFunc(func() { close(s.informed) })
	time.AfterFunc(informWithin, open)
	for ctx.Err() == nil {
		trust := s.keeper.Trust()
		if err := s.tickets.Rotate(); err != nil {
			s.Log.Warn("cannot save the keys of session tickets", "error", err)
		}
		round, end := context.WithCancel(ctx)
		var firstCalls sync.WaitGroup
		for i := range s.topology.Servers() {
			id := domain.ServerID(i + 1)
			if id == s.self.ID {
				continue
			}
			firstCalls.Go(func() {
				if s.transport.CallAside(round, id) != nil {
					go s.keepCalling(round, id)
				}
			})
		}
		firstCalls.Wait()
		open()
		s.awaitNextSwap(ctx, trust)
		end()
	}
}

// keepCalling is for a server that was out of reach. One of the two may trust a thief whom the other knows to be revoked.
func (s *server) keepCalling(ctx context.Context, id domain.ServerID) {
	for {
		select {
		case <-time.After(callAgainAfter):
		case <-ctx.Done():
			return
		}
		if s.transport.CallAside(ctx, id) == nil {
			return
		}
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

// swapTickets fails only if the two servers could not compare whom they trust.
func (s *server) swapTickets(server *tls.Conn) error {
	if err := s.keeper.SwapTrust(server); err != nil {
		s.Log.Debug("could not compare ca.pem with another server's", "error", err)
		return err
	}
	if err := s.tickets.Swap(server, server.ConnectionState().PeerCertificates[0]); err != nil {
		s.Log.Info("could not swap the keys of session tickets", "error", err)
	}
	return nil
}
