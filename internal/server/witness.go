package server

import (
	"context"
	"errors"
	"fmt"

	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

func (s *server) wakeWitness() {
	select {
	case s.asked <- struct{}{}:
	default: // it is already due
	}
}

// runWitness returns an error only if the witness cannot be closed.
func (s *server) runWitness(ctx context.Context) error {
	for {
		if err := s.node.WorkAsWitness(); err != nil {
			s.witnessFailed(errors.Join(err, s.node.Witness.Close()))
			return nil
		}
		select {
		case <-s.asked:
		case <-ctx.Done():
			return s.node.Witness.Close()
		}
	}
}

// witnessFailed leaves several replicas running, since they may have disks of their own.
func (s *server) witnessFailed(err error) {
	if len(s.replicas()) <= 1 {
		s.fail(store.ExplainFull(explainStop(err)))
		return
	}
	s.Log.Error("the witness has stopped, and the replicas carry on", "error", err)
	s.witnessFailure.Store(new(fmt.Sprintf("it witnesses nothing, since its own folder has failed: mend the disk of %s, and restart the server: %v", s.Data, err)))
}
