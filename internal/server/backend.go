package server

import (
	"context"
	"fmt"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
	"github.com/tollgate-clearing/tollgate/internal/node/router"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
)

// This is the server as its door sees it.

func (s *server) Submit(c call.Call, waited time.Duration, done router.Done) {
	s.node.Router.SubmitLate(c, waited, done)
}

func (s *server) Arrive(t domain.TerminalID, forMember bool) { s.node.Announcer.Arrive(t, forMember) }
func (s *server) Depart(t domain.TerminalID)                 { s.node.Announcer.Depart(t) }
func (s *server) Resumptions() uint32                        { return s.node.Router.Resumptions() }
func (s *server) knowsIDTime() bool                          { return s.node.Mesh.IDTimeIsCurrent() }
func (s *server) IDTime() domain.IDTime                      { return s.node.IDTime() }
func (s *server) Revoked(t domain.TerminalID) bool           { return s.node.Revoked(t) }

// KeepsOut says why a restored cluster's door cannot let a caller in yet, or returns nil.
func (s *server) KeepsOut(who domain.TerminalID, enrolledIn domain.Generation) error {
	switch first := s.current().FirstGeneration(); {
	case !who.Operator() && s.node.IDTime().Generation() < first:
		return fmt.Errorf("this server has an empty disk and has heard no other, so it would give %s ids from before the restore", who)
	case enrolledIn < first && s.node.KeepsOut():
		return domain.Refuse(domain.Unavailable, "%s was enrolled before the restore, and may have been revoked since the backup: it must wait for tollgate activate --revoked", who)
	}
	return nil
}

// revokedLister returns what keeps the data folder's list of the revoked, for a restore to repeat.
func (s *server) revokedLister() func([]domain.TerminalID, bool) {
	list := &backup.RevokedWriter{Dir: s.Data, Cluster: s.keeper.Cluster()}
	return func(terminals []domain.TerminalID, complete bool) {
		s.listIsComplete.Store(complete)
		for _, r := range s.registrars {
			r.owe(terminals)
		}
		list.Complete = complete
		if err := list.Add(terminals); err != nil {
			s.Log.Error("could not list the revoked, so a restore must take them from other servers", "error", err)
		}
	}
}

func (s *server) AwaitPostings(member domain.MemberID, cursors []uint64, waited time.Duration, done func(more bool)) []domain.ShardID {
	return s.node.Router.AwaitPostings(member, cursors, waited, done)
}

func (s *server) Watch(caller domain.TerminalID, id domain.PaymentID, done func(*domain.Payment)) {
	s.node.Router.Watch(caller, id, done)
}

// Flush sends at the end of the poller's pass on a quiet path, and lets calls gather on a busy one.
func (s *server) Flush() { s.flush.Wake() }

func (s *server) leaders() (ids []uint32) {
	for shard := range s.topology.Shards() {
		if id := s.topology.MachineOf(s.node.Mesh.Leader(domain.ShardID(shard)).Replica); id != 0 && s.node.Mesh.Alive(id) {
			ids = append(ids, uint32(id))
		}
	}
	return ids
}

// postedCallTimeout keeps an operator's call from hanging on a stalled disk.
const postedCallTimeout = 1500 * time.Millisecond

// onReplica posts f to the replica's goroutine, and waits for its result.
func onReplica[T any](ctx context.Context, s *server, f func() T) (none T, _ error) {
	ctx, cancel := context.WithTimeout(ctx, postedCallTimeout)
	defer cancel()
	result := make(chan T, 1)
	stuck := domain.Refuse(domain.Unavailable, "server %d's replica is not responding: check its disk", s.self.ID)
	select {
	case s.posted <- func() {
		if ctx.Err() == nil {
			result <- f()
		}
	}:
		s.notifier.Notify()
	case <-ctx.Done():
		return none, stuck
	}
	select {
	case r := <-result:
		return r, nil
	case <-ctx.Done():
		return none, stuck.InDoubt()
	}
}

// resignLeadership gives leadership up for good.
func (s *server) resignLeadership(ctx context.Context) error {
	handing, err := onReplica(ctx, s, func() bool { return s.drainReplica(true) })
	if !handing {
		return err
	}
	return s.awaitSuccessor(ctx)
}

// drainReplica starts or ends draining, and reports whether a handover has started.
// If no replica can take over, none starts, and there is nothing to wait for.
func (s *server) drainReplica(on bool) (handing bool) {
	s.replica.Raft.SetDraining(on)
	return on && s.replica.Raft.HandOver(0) == nil
}

func (s *server) awaitSuccessor(ctx context.Context) error {
	for deadline := time.Now().Add(postedCallTimeout); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		status, err := onReplica[replica.Status](ctx, s, s.replica.Raft.Status)
		if err != nil || status.Leader != 0 && status.Leader != s.replica.ID {
			return err
		}
	}
	return domain.Refuse(domain.Unavailable, "no other replica has taken over yet: see tollgate status").InDoubt()
}
