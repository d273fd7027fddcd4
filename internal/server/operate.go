package server

import (
	"context"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"sync"
	"sync/atomic"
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
	// A call that is late already never reaches a second, which might record it.
	if problem, err := onReplica(ctx, s, func() *domain.Problem { return s.admit(act) }); err != nil {
		return err
	} else if problem != nil {
		return problem
	}
	act.Where().Server = s.replica.ID
	act.Where().DoneAt = s.node.Clock.Wall()
	u := &unrecordedAct{operator: operator, act: act}

	// Whichever comes first says whether the act was done: the replica's side, or the end of this call.
	var decided atomic.Bool
	done := make(chan bool, 1)
	defer func() {
		if decided.CompareAndSwap(false, true) {
			done <- false
		}
	}()
	if s.needsSecond() {
		if problem := s.findSecond(ctx, u.encode(), sync.OnceValue(func() bool { return <-done })); problem != nil {
			return problem
		}
	}

	type outcome struct {
		problem *domain.Problem
		handing bool
	}
	tried := make(chan struct{})
	// One call posted to the replica does it all. Otherwise this process could stand still after the
	// check, or the caller could give up before the record.
	o, err := onReplica(ctx, s, func() (o outcome) {
		if decided.CompareAndSwap(false, true) {
			o.handing, o.problem = s.perform(u, sync.OnceFunc(func() { close(tried) }))
			done <- o.problem == nil
		}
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

// perform belongs to the replica's side. With a second, a full disk prevents no act: it is a reason to drain the server.
func (s *server) perform(u *unrecordedAct, tried func()) (handing bool, problem *domain.Problem) {
	if problem := s.admit(u.act); problem != nil {
		return false, problem
	}
	if err := s.keepUnrecorded(u); err != nil && !s.needsSecond() {
		problem = domain.Refuse(domain.Unavailable, "server %d did nothing, since it cannot keep the record of it: %v", s.self.ID, err)
	} else {
		handing, problem = s.carryOut(u.act)
	}
	if problem != nil {
		s.dropUnrecorded(u)
		return false, problem
	}
	s.acts++
	s.recordOwn(u, tried)
	return handing, nil
}

func (s *server) admit(act call.ServerAct) *domain.Problem {
	switch {
	case act.Where().Version != s.stateVersion(s.replica.Raft.Status()):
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
		problem := s.replica.Raft.Vouch()
		if problem == nil { // the true disk has all the withdrawals that the server ever had
			s.becomeSure()
		}
		return false, problem
	case *call.HandOver:
		if act.Successor == s.replica.ID {
			return false, nil
		}
		return true, s.replica.Raft.HandOver(act.Successor)
	case *call.Drain:
		s.door.SetDraining(!act.Undo)
		return s.drainReplica(!act.Undo), nil
	}
	panic(fmt.Sprintf("server: a %T is no act that it knows", act))
}
