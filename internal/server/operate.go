package server

import (
	"context"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
)

// This is what an operator does to one server.

const (
	// inquireWithin is how long the other servers have to say that an operator has been revoked.
	inquireWithin = time.Second
	askAgainAfter = 100 * time.Millisecond
	// maxUnrecorded bounds the acts that wait for a shard to have a leader. Beyond it, acts are refused.
	maxUnrecorded = 256
)

// thisBoot makes the versions of one process differ from those of any other.
var thisBoot = maphash.MakeSeed()

// stateVersion names all that an operator's decision about this server rests on. It belongs to the replica's side.
func (s *server) stateVersion(status replica.Status) uint64 {
	return maphash.Comparable(thisBoot, [...]uint64{s.acts, status.Term, uint64(status.Leader), status.Incarnation})
}

// ConfirmOperator asks the whole cluster, since this server's replica may have missed a revocation.
func (s *server) ConfirmOperator(ctx context.Context, operator domain.TerminalID) error {
	inquiry := s.node.Inquire(operator, rand.Uint64())
	defer inquiry.Close()
	var askedAt time.Time
	for began := time.Now(); inquiry.Verdict() < node.Cleared && time.Since(began) < inquireWithin && ctx.Err() == nil; {
		if time.Since(askedAt) >= askAgainAfter {
			askedAt = time.Now()
			inquiry.Ask()
		}
		time.Sleep(time.Millisecond)
	}
	switch inquiry.Verdict() {
	case node.Revoked:
		return domain.Refuse(domain.Revoked, "%s has been revoked for good: use another operator's credentials", operator)
	case node.TooFew:
		return domain.Refuse(domain.Unavailable, "server %d cannot tell whether %s has been revoked: most replicas of some shard must be up and within its reach",
			s.self.ID, operator)
	}
	return ctx.Err()
}

// Operate carries an act out, and has it recorded.
func (s *server) Operate(ctx context.Context, operator domain.TerminalID, act call.ServerAct) error {
	if err := s.ConfirmOperator(ctx, operator); err != nil {
		return err
	}
	type outcome struct {
		problem *domain.Problem
		handing bool
	}
	tried := make(chan struct{})
	// One call posted to the replica does it all. Otherwise this process could stand still after the
	// check, or the caller could give up before the record.
	o, err := onReplica(ctx, s, func() (o outcome) {
		o.problem = s.admit(act)
		if o.problem != nil {
			return o
		}
		act.Where().Server = s.self.ID
		act.Where().DoneAt = s.node.Clock.Wall()
		s.keepUnrecorded(operator, act)
		o.handing, o.problem = s.carryOut(act)
		if o.problem != nil {
			s.dropUnrecorded(act)
			return o
		}
		s.acts++
		s.unrecorded.Add(1)
		go s.record(operator, act, tried)
		return o
	})
	if err != nil {
		return err
	}
	if o.problem != nil {
		return o.problem
	}
	if o.handing {
		err = s.awaitSuccessor(ctx)
	}
	select {
	case <-tried:
	case <-ctx.Done():
	}
	return err
}

func (s *server) admit(act call.ServerAct) *domain.Problem {
	switch {
	case act.Where().Version != s.stateVersion(s.node.Replica.Status()):
		return domain.Refuse(domain.VersionConflict, "server %d is not in the state that the call names: call Describe, and send its state_version", s.self.ID)
	case s.unrecorded.Load() >= maxUnrecorded:
		return domain.Refuse(domain.Overloaded, "%d acts on server %d wait to be recorded: give a shard a leader", maxUnrecorded, s.self.ID)
	}
	return nil
}

// carryOut reports whether the act has started a hand-over.
func (s *server) carryOut(act call.ServerAct) (handing bool, _ *domain.Problem) {
	switch act := act.(type) {
	case *call.Vouch:
		if act.AcceptLoss {
			return false, s.node.Replica.AcceptLoss()
		}
		return false, s.node.Replica.Vouch()
	case *call.HandOver:
		if act.Successor == s.self.ID {
			return false, nil
		}
		return true, s.node.Replica.HandOver(act.Successor)
	case *call.Drain:
		s.door.SetDraining(!act.Undo)
		return s.drainReplica(!act.Undo), nil
	}
	panic(fmt.Sprintf("server: a %T is no act that it knows", act))
}

// record offers an act to each shard in turn, this server's first, until one has
// it. It closes tried after the first attempt.
func (s *server) record(operator domain.TerminalID, act call.ServerAct, tried chan<- struct{}) {
	defer s.unrecorded.Add(-1)
	where := act.Where()
	kind, details := call.Describe(act)
	s.Log.Info("an operator has acted", "operator", operator, "act", kind, "details", details)

	for attempt := 0; ; attempt++ {
		where.To = domain.ShardID((int(s.self.Shard) + attempt) % s.topology.Shards())
		answer := make(chan call.Answer, 1)
		s.Submit(call.Call{Caller: operator, Request: act}, 0, func(a call.Answer, _ bool) { answer <- a })
		s.Flush()
		_, recorded := (<-answer).(*domain.Done)
		if attempt == 0 {
			close(tried)
		}
		if recorded {
			s.dropUnrecorded(act)
			return
		}
		time.Sleep(askAgainAfter)
	}
}
