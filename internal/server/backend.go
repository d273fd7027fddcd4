package server

import (
	"fmt"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/router"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
)

// This is the server as its door sees it.

func (s *server) Submit(calls ...router.Submission) { s.node.Router.SubmitAll(calls...) }

func (s *server) Arrive(t domain.TerminalID, how domain.Listening) { s.node.Announcer.Arrive(t, how) }
func (s *server) Depart(t domain.TerminalID)                       { s.node.Announcer.Depart(t) }
func (s *server) Resumptions() uint32                              { return s.node.Router.Resumptions() }
func (s *server) Version() version.Number                          { return s.node.Mesh.Version() }
func (s *server) knowsIDTime() bool                                { return s.node.Mesh.IDTimeIsCurrent() }
func (s *server) IDTime() domain.IDTime                            { return s.node.IDTime() }
func (s *server) Revoked(t domain.TerminalID) bool                 { return s.node.Revoked(t) }

// KeepsOut says why the door cannot let a caller in yet, or returns nil.
func (s *server) KeepsOut(who domain.TerminalID, enrolledIn domain.Generation) error {
	switch first := s.current().FirstGeneration(); {
	case !s.node.Informed() && !who.Operator():
		return fmt.Errorf("this server runs no replica and has heard no leader, so it cannot tell whether %s has been revoked", who)
	case !s.node.Informed():
		return domain.Refuse(domain.Unavailable, "server %d runs no replica and has heard no leader, so it cannot tell whether %s has been revoked: ask another", s.self.ID, who)
	case !who.Operator() && s.node.IDTime().Generation() < first:
		return fmt.Errorf("this server has an empty disk and has heard no other, so it would give %s ids from before the restore", who)
	case enrolledIn < first && s.node.KeepsOut():
		return domain.Refuse(domain.Unavailable, "%s was enrolled before the restore, and may have been revoked since the backup: it must wait for tollgate activate --revoked", who)
	}
	return nil
}

// revokedLister returns what keeps the data folder's list of the revoked, for a restore to repeat.
func (h *hosted) revokedLister() func([]domain.TerminalID, bool) {
	s := h.server
	list := &backup.RevokedWriter{Dir: h.dir, Cluster: s.keeper.Cluster()}
	return func(terminals []domain.TerminalID, complete bool) {
		h.listIsComplete.Store(complete)
		for _, r := range s.registrars {
			r.owe(terminals)
		}
		list.Complete = complete
		if err := list.Add(terminals); err != nil {
			h.log.Error("could not list the revoked, so a restore must take them from other servers", "error", err)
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
