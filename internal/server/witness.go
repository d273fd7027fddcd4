package server

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

func (s *server) wakeWitness() {
	select {
	case s.asked <- struct{}{}:
	default: // it is already due
	}
}

// retryWitnessAfter is short, since a shard that loses a replica stops until its witnesses are back.
const retryWitnessAfter = time.Second

// runWitness returns an error only if the witness cannot be closed.
func (s *server) runWitness(ctx context.Context) error {
	for {
		asked := s.asked
		var retry <-chan time.Time
		if err := s.node.WorkAsWitness(); err != nil {
			s.witnessFailed(errors.Join(err, s.node.Witness.Close()))
			asked = nil
			retry = time.After(retryWitnessAfter)
		} else if s.witnessFailure.Swap(nil) != nil {
			s.Log.Info("the witness works again")
		}
		select {
		case <-asked:
		case <-retry:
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
	problem := fmt.Sprintf("it witnesses nothing, since its own folder has failed: %v. Mend the disk of %s. The server keeps trying", err, s.Data)
	if s.witnessFailure.Swap(&problem) == nil {
		s.Log.Error("the witness has stopped, and the replicas carry on", "error", err)
	}
}

// A witness that has been moved answers only once no replica can count its predecessor: that one has read the cluster file, or all the shard's
// replicas have. Otherwise: the files arrive in a bad order; both answer; two majorities of the shard's witnesses have no member in common.

const (
	// In movesProtocol a server says how many of the cluster file's moves of witnesses it has followed.
	movesProtocol = "tollgate-witness-moves/1"
	askMovesEvery = 500 * time.Millisecond
)

func (s *server) withheld(duty domain.Duty) bool {
	_, takenUp := s.takenUp.Load(duty)
	return duty.Move != 0 && !takenUp
}

func (s *server) tellWitnessMoves(caller *tls.Conn) error {
	return binary.Write(caller, binary.BigEndian, s.witnessMoves.Load())
}

// takeUpDuties notes each in the data folder, since those that it asks may be down after a restart.
func (s *server) takeUpDuties(ctx context.Context) {
	for ticks := time.Tick(askMovesEvery); ctx.Err() == nil; <-ticks {
		for _, duty := range s.topology.Duties(s.self.ID) {
			if !s.withheld(duty) {
				continue
			}
			name := fmt.Sprintf("witness-of-shard-%d-by-move-%d", duty.Shard, duty.Move)
			if clusterfile.Marked(s.Data, name) || s.hasSucceeded(ctx, duty) {
				s.mark(s.Data, name, true)
				s.takenUp.Store(duty, true)
			}
		}
	}
}

// hasSucceeded asks all the shard's earlier witnesses, since it may have been moved twice in a row.
func (s *server) hasSucceeded(ctx context.Context, duty domain.Duty) bool {
	var moves, through uint32
	predecessorsKnow := true
	for i, move := range s.current().WitnessMoves {
		if move.Shard == duty.Shard && moves < duty.Move {
			moves++
			through = uint32(i + 1)
			predecessorsKnow = predecessorsKnow && s.hasFollowed(ctx, move.From, through)
		}
	}
	return predecessorsKnow || !slices.ContainsFunc(s.topology.MachinesOf(duty.Shard), func(id domain.MachineID) bool { return !s.hasFollowed(ctx, id, through) })
}

func (s *server) hasFollowed(ctx context.Context, id domain.MachineID, moves uint32) bool {
	if id == s.self.ID {
		return true
	}
	var its uint32
	ask := func(other *tls.Conn) error { return binary.Read(other, binary.BigEndian, &its) }
	return s.node.Mesh.Alive(id) && s.transport.CallAside(ctx, id, movesProtocol, ask) == nil && its >= moves
}

func (s *server) witnessProblems() (problems []string) {
	if failure := s.witnessFailure.Load(); failure != nil {
		problems = append(problems, *failure)
	}
	for _, duty := range s.topology.Duties(s.self.ID) {
		if s.withheld(duty) {
			problems = append(problems, fmt.Sprintf("it does not witness shard %d yet: give the newest cluster file to the server that did, or to all that have its replicas", duty.Shard))
		}
	}
	return problems
}
