package server

import (
	"context"
	"errors"
)

func (s *server) wakeWitness() {
	select {
	case s.asked <- struct{}{}:
	default: // it is already due
	}
}

func (s *server) runWitness(ctx context.Context) error {
	for {
		if err := s.node.WorkAsWitness(); err != nil {
			return errors.Join(err, s.node.Witness.Close())
		}
		select {
		case <-s.asked:
		case <-ctx.Done():
			return s.node.Witness.Close()
		}
	}
}
