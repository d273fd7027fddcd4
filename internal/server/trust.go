package server

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// Servers call each other to compare whom they trust, and then to swap the keys of session tickets.

const (
	// trustProtocol names such a call.
	trustProtocol = "tollgate-trust/1"
	// ticketsFile and trustFile are in the data folder.
	ticketsFile = "ticket-keys"
	trustFile   = "newest-ca.pem"
	// swapEvery is the mean time after which a server that missed a new key has it.
	swapEvery = 10 * time.Minute
	// A server that was out of reach is called again after callAgainAfter, or by a wary one after callSoonAfter.
	callAgainAfter = 2 * time.Second
	callSoonAfter  = 200 * time.Millisecond
	// informWithin is how long a server that starts waits to hear from the others whom they no longer trust.
	informWithin = 300 * time.Millisecond
)

// shareTrust keeps the withdrawals and the keys of session tickets fresh, and the same at every server.
func (s *server) shareTrust(ctx context.Context) {
	open := sync.OnceFunc(func() { close(s.informed) })
	time.AfterFunc(informWithin, open)
	for ctx.Err() == nil {
		trust := s.keeper.Trust()
		var becomesSure <-chan struct{}
		if s.wary() {
			becomesSure = s.wariness.over
		}
		if err := s.keeper.SaveTrust(filepath.Join(s.Data, trustFile)); err != nil {
			s.Log.Warn("cannot save a copy of ca.pem", "error", err)
		}
		if err := s.tickets.Rotate(); err != nil {
			s.Log.Warn("cannot save the keys of session tickets", "error", err)
		}
		round, end := context.WithCancel(ctx)
		go func() {
			s.callEveryone(round)
			if round.Err() == nil {
				open()
			}
		}()
		s.awaitNextRound(ctx, trust, becomesSure)
		end()
	}
}

// callEveryone returns once it has tried each server. It goes on calling those that were out of reach,
// since one of the two may trust a thief whom the other knows to be revoked.
func (s *server) callEveryone(ctx context.Context) {
	var firstCalls sync.WaitGroup
	for _, other := range s.current().Present() {
		if other.ID == s.self.ID {
			continue
		}
		firstCalls.Go(func() {
			if s.transport.CallAside(ctx, other.ID, trustProtocol, s.compareTrust) != nil {
				go s.keepCalling(ctx, other.ID)
			}
		})
	}
	firstCalls.Wait()
}

func (s *server) keepCalling(ctx context.Context, id domain.MachineID) {
	for {
		pause := callAgainAfter
		if s.wary() {
			pause = callSoonAfter
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
		if s.current().Known(id) != nil || s.transport.CallAside(ctx, id, trustProtocol, s.compareTrust) == nil {
			return
		}
	}
}

// awaitNextRound returns early if the server's trust changes, since that may have withdrawn
// every key, and when it becomes sure, since wary servers may be waiting for its word.
func (s *server) awaitNextRound(ctx context.Context, shared *identity.Trust, becomesSure <-chan struct{}) {
	due := time.Now().Add(swapEvery/2 + rand.N(swapEvery))
	for time.Now().Before(due) && ctx.Err() == nil && s.keeper.Trust() == shared {
		select {
		case <-time.After(time.Second):
		case <-becomesSure:
			return
		case <-ctx.Done():
		}
	}
}

// A stance follows the trust that a server shows.
type stance struct {
	Sure        bool
	Withdrawals uint32
}

// compareTrust is run at both ends of a call. It fails only if the two servers could not compare whom they trust.
func (s *server) compareTrust(other *tls.Conn) error {
	// In this order, and before the swap. Otherwise a server could show an old trust, learn better, and then say that it is sure.
	ours := stance{Sure: !s.wary()}
	ours.Withdrawals = s.keeper.Trust().Withdrawals()
	var theirs stance
	err := s.keeper.SwapTrust(other)
	if err == nil {
		err = binary.Write(other, binary.BigEndian, ours)
	}
	if err == nil {
		err = binary.Read(other, binary.BigEndian, &theirs)
	}
	if err == nil {
		err = s.hear(other.ConnectionState(), theirs)
	}
	if err != nil {
		s.Log.Debug("could not compare ca.pem with another server's", "error", err)
		return err
	}
	if _, err := s.identify(other.ConnectionState()); err != nil { // a door that has been removed gets no keys, and one that is new tries again
		return err
	}
	if !ours.Sure || !theirs.Sure {
		return nil
	}
	if err := s.tickets.Swap(other, other.ConnectionState().PeerCertificates[0]); err != nil {
		s.Log.Info("could not swap the keys of session tickets", "error", err)
	}
	return nil
}
