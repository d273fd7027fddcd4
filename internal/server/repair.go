package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
	"github.com/tollgate-clearing/tollgate/internal/node/router"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/layout"
)

// Each leader repairs its own shard. clusterfile.Config.Repair chooses the move, the shard consents in its log, and shard 0 logs the next edition.

// absences are what a replica has lately missed of its shard's other seats.
type absences struct {
	// out has the replicas that are out of service. down has the replicas that do not run, and the witnesses whose servers are silent.
	out, down layout.Absences
}

// watchSeats looks at the shard's seats until ctx ends, and repairs them while the replica leads.
func (h *hosted) watchSeats(ctx context.Context) {
	select {
	case <-h.server.started:
	case <-ctx.Done():
	}
	var starts layout.Starts
	for ticks := time.Tick(layout.LookEvery); ctx.Err() == nil; <-ticks {
		seats := h.server.topology.Seats(h.Shard)
		out, down := h.missed(seats)
		starts, down = starts.After(seats.Replicas, down, h.server.node.Mesh.Alive)
		was, led := h.absences.Load(), h.server.node.Mesh.Abreast(h.ID)
		h.absences.Store(&absences{was.out.After(out, led), was.down.After(down, led)})
		outlook := ""
		if len(down) > 0 {
			outlook = h.repair(ctx)
		}
		h.outlook.Store(&outlook)
	}
}

func (h *hosted) missed(seats domain.Seats) (out, down []domain.Seat) {
	mesh := h.server.node.Mesh
	for i, id := range h.server.topology.Replicas(h.Shard) {
		if id != h.ID && !mesh.Abreast(id) {
			out = append(out, seats.Replicas[i])
		}
		if id != h.ID && !mesh.ReplicaAlive(id) {
			down = append(down, seats.Replicas[i])
		}
	}
	return out, append(down, slices.DeleteFunc(slices.Clone(seats.Witnesses), func(w domain.Seat) bool { return mesh.Alive(w.Machine) })...)
}

// repair makes one move if the replica leads, and one is due. It returns a sentence on what will happen.
func (h *hosted) repair(ctx context.Context) (outlook string) {
	s, held := h.server, h.server.Holding()
	config := held.Config
	status, err := onReplica(ctx, h, func(r *run) replica.Status { return r.Raft.Status() })
	if err != nil || status.Role != "leader" || !s.topology.Born(h.Shard) || s.Version() < version.Fourth {
		return ""
	}
	if s.published.Load() != int64(config.Published.Edition) { // what it has missed may be of other seats
		return "Nothing is rebuilt by itself until this server follows the newest layout."
	}
	m, err := config.Repair(h.damage(status, config.RepairAfter))
	if err == nil {
		err = h.makeRepair(ctx, held, status, m)
	} else if _, early := config.Repair(h.damage(status, 0)); early == nil {
		return fmt.Sprintf("What stays down for %v is rebuilt elsewhere.", config.RepairAfter)
	} else {
		err = early
	}
	if err != nil {
		return fmt.Sprintf("Nothing is being rebuilt: %v.", err)
	}
	return fmt.Sprintf("%v.", m)
}

// damage takes a seat for dead if it is down now, and has been for so long.
func (h *hosted) damage(status replica.Status, deadAfter time.Duration) clusterfile.Damage {
	s, mesh := h.server, h.server.node.Mesh
	out, down := h.missed(s.topology.Seats(h.Shard))
	d := clusterfile.Damage{Shard: h.Shard, Out: slices.Clone(status.MissingWitnesses), Dead: h.absences.Load().down.Lasted(down, deadAfter)}
	for _, seat := range slices.Concat(out, down) {
		d.Out = append(d.Out, seat.Machine)
	}
	for _, id := range s.topology.Machines() { // and not only those with replicas, or a dead spare would be chosen
		if !mesh.Alive(id) {
			d.Silent = append(d.Silent, id)
		}
		for _, r := range s.topology.ReplicasOn(id) {
			if mesh.ReplicaShortOfRoom(r) {
				d.Full = append(d.Full, id)
			}
			if leader := mesh.Leader(s.topology.ShardOf(r)).Replica; leader != 0 && mesh.ReplicaAlive(leader) && !mesh.Abreast(r) {
				d.Copying = append(d.Copying, id)
			}
		}
	}
	return d
}

// makeRepair fails if any other edition has been logged since the one that the move was planned from.
func (h *hosted) makeRepair(ctx context.Context, held *layout.Holding, status replica.Status, m clusterfile.Move) error {
	s := h.server
	consent, set, err := held.ProposeRepair(m, status.Term)
	if err != nil {
		return err
	}
	if err := s.CheckKeepers(ctx, set.Layout); err != nil {
		return err
	}
	if err := s.askAsRepairer(consent); err != nil {
		return fmt.Errorf("the shard has not consented: %w", err)
	}
	if again, err := held.Config.Repair(h.damage(status, held.Config.RepairAfter)); err != nil || again != m {
		return errors.New("its servers have changed meanwhile")
	}
	if err := s.askAsRepairer(set); err != nil {
		return fmt.Errorf("shard 0 has not logged the move: %w", err)
	}
	h.log.Warn("rebuilding a dead seat", "move", m.String(), "edition", set.Edition)
	return s.SpreadLayout(set.Layout)
}

func (s *server) askAsRepairer(request call.Request) error {
	answer := make(chan call.Answer, 1)
	s.Submit(router.Submission{Call: call.Call{Caller: call.Repairer, Request: request, Resumptions: s.Resumptions()},
		Done: func(a call.Answer, _ bool) { answer <- a }})
	s.Flush()
	if problem, failed := (<-answer).(*domain.Problem); failed {
		return errors.New(problem.Message)
	}
	return nil
}
