package server

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const (
	// ticketsFile is in the data folder.
	ticketsFile = "ticket-keys"
	// swapEvery is the mean time after which a server that missed a new key has it.
	swapEvery = 10 * time.Minute
)

// shareTickets keeps the keys of session tickets fresh, and the same at every server.
// Nothing is tried again before its time: a server that is down now calls the others when it starts.
func (s *server) shareTickets(ctx context.Context) {
	for ctx.Err() == nil {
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
		select {
		case <-time.After(swapEvery/2 + rand.N(swapEvery)):
		case <-ctx.Done():
		}
	}
}

func (s *server) swapTickets(server io.ReadWriter) {
	if err := s.tickets.Swap(server); err != nil {
		s.Log.Info("could not swap the keys of session tickets", "error", err)
	}
}
