package server

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// A witness that has been moved answers only once no replica can count any predecessor in its place: those have read the cluster file, or all the shard's
// replicas have. Otherwise: the files arrive in a bad order; both answer; two majorities of the shard's witnesses have no member in common.
// Once the layout is published, a predecessor's word is not enough, since its layout goes back with its disk.
// A shard's first witnesses wait for most of its replicas, which then elect no leader that does without them.

const (
	// In movesProtocol a server says how many of the cluster file's moves of witnesses it has followed.
	movesProtocol = "tollgate-witness-moves/1"
	// In dutyProtocol it is sent a domain.Duty, and says whether it has seen that this may begin.
	dutyProtocol  = "tollgate-witness-duty/1"
	askMovesEvery = 500 * time.Millisecond
)

func (s *server) withheld(duty domain.Duty) bool {
	_, takenUp := s.takenUp.Load(duty)
	return duty.Move != 0 && !takenUp
}

func (s *server) tellWitnessMoves(caller *tls.Conn) error {
	return binary.Write(caller, binary.BigEndian, s.witnessMoves.Load())
}

func dutyFile(duty domain.Duty) string {
	return fmt.Sprintf("witness-of-shard-%d-by-move-%d", duty.Shard, duty.Move)
}

func (s *server) tellOfDuty(caller *tls.Conn) error {
	var duty domain.Duty
	if err := binary.Read(caller, binary.BigEndian, &duty); err != nil {
		return err
	}
	return binary.Write(caller, binary.BigEndian, clusterfile.Marked(s.Data, dutyFile(duty)))
}

// takeUpDuties notes each in the data folder once it may begin, since those that it asks may be down or removed later.
// The shard's replicas note that too, for a witness that loses its disk.
func (s *server) takeUpDuties(ctx context.Context) {
	for ticks := time.Tick(askMovesEvery); ctx.Err() == nil; <-ticks {
		for _, witness := range s.topology.Machines() {
			for _, duty := range s.topology.Duties(witness) {
				concerned := witness == s.self.ID || s.topology.ReplicaOn(s.self.ID, duty.Shard) != 0
				if concerned && s.withheld(duty) && s.mayBegin(ctx, duty) {
					s.mark(s.Data, dutyFile(duty), true)
					s.takenUp.Store(duty, true)
				}
			}
		}
	}
}

// mayBegin never takes a server's removal for its word, since it may still run.
func (s *server) mayBegin(ctx context.Context, duty domain.Duty) bool {
	if duty.Move == 0 || clusterfile.Marked(s.Data, dutyFile(duty)) {
		return true
	}
	move, through, predecessor := s.current().OriginOf(duty)
	replicas := s.topology.MachinesOf(duty.Shard)
	lags := func(id domain.MachineID) bool { return !s.hasFollowed(ctx, id, through) }
	hasSeen := func(id domain.MachineID) bool { return s.hasSeenBegin(ctx, id, duty) }
	lagging := len(slices.DeleteFunc(slices.Clone(replicas), func(id domain.MachineID) bool { return !lags(id) }))
	return lagging == 0 ||
		move.From == 0 && lagging <= len(replicas)/2 ||
		move.From != 0 && s.current().Published.Edition == 0 && !lags(move.From) && s.mayBegin(ctx, predecessor) ||
		hasSeen(move.To) || slices.ContainsFunc(replicas, hasSeen)
}

func (s *server) hasFollowed(ctx context.Context, id domain.MachineID, moves uint32) bool {
	its := s.witnessMoves.Load()
	ask := func(other *tls.Conn) error { return binary.Read(other, binary.BigEndian, &its) }
	return (id == s.self.ID || s.answers(ctx, id, movesProtocol, ask)) && its >= moves
}

func (s *server) hasSeenBegin(ctx context.Context, id domain.MachineID, duty domain.Duty) (seen bool) {
	ask := func(other *tls.Conn) error {
		if err := binary.Write(other, binary.BigEndian, duty); err != nil {
			return err
		}
		return binary.Read(other, binary.BigEndian, &seen)
	}
	return id != s.self.ID && s.answers(ctx, id, dutyProtocol, ask) && seen
}

func (s *server) answers(ctx context.Context, id domain.MachineID, protocol string, ask func(*tls.Conn) error) bool {
	return s.topology.HasMachine(id) && s.node.Mesh.Alive(id) && s.transport.CallAside(ctx, id, protocol, ask) == nil
}
