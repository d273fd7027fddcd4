package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node"
)

// This is what an operator does to one server.

const (
	// inquireWithin is how long the other servers have to say that an operator has been revoked.
	inquireWithin = time.Second
	askAgainAfter = 100 * time.Millisecond
)

// thisBoot makes the versions of one process differ from those of any other.
var thisBoot = maphash.MakeSeed()

// stateVersion names all that an operator's decision rests on: about a replica, on its goroutine, or with nil about the whole server.
func (s *server) stateVersion(r *run) uint64 {
	if r == nil {
		return maphash.Comparable(thisBoot, s.acts.Load())
	}
	status := r.Raft.Status()
	return maphash.Comparable(thisBoot, [...]uint64{s.acts.Load(), uint64(r.ID), status.Term, uint64(status.Leader), status.Incarnation})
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

// subjectOf returns the replica that an act is on, or nil if it is on a whole server that has not just one.
func (s *server) subjectOf(act call.ServerAct, shard *uint32) (*hosted, *domain.Problem) {
	where := act.Where()
	where.Server = cmp.Or(where.Server, s.self.ID)
	_, drains := act.(*call.Drain)
	switch {
	case where.Server != s.self.ID && !s.topology.DoorOnly(where.Server):
		return nil, domain.Refuse(domain.Malformed, "server %d is not only a door: ask it to drain itself", where.Server)
	case where.Server != s.self.ID, drains && len(s.replicas()) != 1:
		return nil, nil
	}
	return s.replicaOf(shard)
}

// onSubject is onReplica, or with nil runs f on a goroutine of its own, since the server's disk may hang too.
func onSubject[T any](ctx context.Context, h *hosted, f func(*run) T) (none T, _ error) {
	if h != nil {
		return onReplica(ctx, h, f)
	}
	result := make(chan T, 1)
	go func() { result <- f(nil) }()
	select {
	case got := <-result:
		return got, nil
	case <-ctx.Done():
	case <-time.After(postedCallTimeout):
	}
	return none, domain.Refuse(domain.Unavailable, "the server has yet to carry that out: see tollgate status").InDoubt()
}

// Operate carries an act out, and has it recorded.
func (s *server) Operate(ctx context.Context, operator domain.TerminalID, shard *uint32, act call.ServerAct) error {
	if err := s.ConfirmOperator(ctx, operator); err != nil {
		return err
	}
	h, problem := s.subjectOf(act, shard)
	if problem != nil {
		return problem
	}
	// A call that is late already never reaches a second, which might record it.
	if problem, err := onSubject(ctx, h, func(r *run) *domain.Problem { return s.admit(r, act) }); err != nil {
		return err
	} else if problem != nil {
		return problem
	}
	if h != nil {
		act.Where().To = h.Shard
	}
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
	o, err := onSubject(ctx, h, func(r *run) (o outcome) {
		if decided.CompareAndSwap(false, true) {
			o.handing, o.problem = s.perform(r, u, sync.OnceFunc(func() { close(tried) }))
			done <- mayHaveEffect(o.problem)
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
		err = h.awaitSuccessor(ctx)
	}
	select {
	case <-tried:
	case <-ctx.Done():
	}
	return err
}

func mayHaveEffect(p *domain.Problem) bool { return p == nil || p.Unknown }

// perform runs on the replica's goroutine, if the act is on one. With a second, a full disk prevents no act: it is a reason to drain the server.
func (s *server) perform(r *run, u *unrecordedAct, tried func()) (handing bool, problem *domain.Problem) {
	own := u.act.Where().Server == s.self.ID
	if own && !s.acting.TryLock() { // a replica must not wait for another's disk
		return false, domain.Refuse(domain.VersionConflict, "server %d is carrying out another act: call Describe, and send its state_version", s.self.ID)
	} else if own {
		defer s.acting.Unlock()
	}
	if problem := s.admit(r, u.act); problem != nil {
		return false, problem
	}
	if err := s.keepUnrecorded(u); err != nil && !s.needsSecond() {
		problem = domain.Refuse(domain.Unavailable, "server %d did nothing, since it cannot keep the record of it: %v", s.self.ID, err)
	} else if own {
		handing, problem = s.carryOut(r, u.act)
	} else {
		problem = s.drainDoor(u)
	}
	if !mayHaveEffect(problem) {
		s.dropUnrecorded(u)
		return false, problem
	}
	if own {
		s.acts.Add(1)
	}
	s.recordOwn(u, tried)
	return handing, problem
}

func (s *server) admit(r *run, act call.ServerAct) *domain.Problem {
	switch where := act.Where(); {
	case where.Server == s.self.ID && where.Version != s.stateVersion(r):
		return versionConflict(s.self.ID)
	case s.unrecorded.Load() >= maxUnrecorded:
		return domain.Refuse(domain.Overloaded, "%d acts on server %d wait to be recorded: give a shard a leader", maxUnrecorded, s.self.ID)
	}
	return nil
}

func versionConflict(id domain.MachineID) *domain.Problem {
	return domain.Refuse(domain.VersionConflict, "server %d is not in the state that the call names: call Describe, and send its state_version", id)
}

// carryOut reports whether the act has started a hand-over by its replica.
func (s *server) carryOut(r *run, act call.ServerAct) (handing bool, _ *domain.Problem) {
	switch act := act.(type) {
	case *call.Vouch:
		problem := r.Vouch()
		if problem == nil { // the true disk has all the withdrawals that the server ever had
			s.becomeSure()
		}
		return false, problem
	case *call.HandOver:
		successor := s.topology.ReplicaOn(act.Successor, r.ShardID)
		if act.Successor == s.self.ID {
			return false, domain.Refuse(domain.Malformed, "server %d cannot hand over to itself: name another, or none", s.self.ID)
		} else if act.Successor != 0 && successor == 0 {
			return false, domain.Refuse(domain.Unavailable, "no such replica of this shard is answering, since server %d has none: see tollgate status", act.Successor)
		}
		return true, r.Raft.GiveWay(successor)
	case *call.Drain:
		s.setDraining(!act.Undo)
		return r != nil && r.drain(!act.Undo), nil
	}
	panic(fmt.Sprintf("server: a %T is no act that it knows", act))
}

func (s *server) setDraining(on bool) {
	s.door.SetDraining(on)
	s.draining.Store(on)
	for _, r := range s.node.Replicas() {
		r.Wake()
	}
}

// In drainProtocol a server that has confirmed an operator sends a door a drainOrder. The door answers whether that was its version.
const drainProtocol = "tollgate-drain/1"

type drainOrder struct {
	Version uint64
	Undo    bool
}

func (s *server) drainDoor(u *unrecordedAct) *domain.Problem {
	act := u.act.(*call.Drain)
	var sent, done bool
	ctx, cancel := context.WithTimeout(context.Background(), secondWithin)
	defer cancel()
	err := s.transport.CallAside(ctx, act.Server, drainProtocol, func(door *tls.Conn) error {
		sent = true
		return errors.Join(binary.Write(door, binary.BigEndian, drainOrder{act.Version, act.Undo}), binary.Read(door, binary.BigEndian, &done))
	})
	switch {
	case err != nil:
		problem := domain.Refuse(domain.Unavailable, "server %d has not answered server %d: %v", act.Server, s.self.ID, err)
		problem.Unknown = sent
		return problem
	case !done:
		return versionConflict(act.Server)
	}
	return nil
}

// beDrained is the other end of drainDoor.
func (s *server) beDrained(caller *tls.Conn) error {
	var order drainOrder
	if err := binary.Read(caller, binary.BigEndian, &order); err != nil {
		return err
	}
	s.acting.Lock()
	current := s.self.DoorOnly && order.Version == s.stateVersion(nil)
	if current {
		s.setDraining(!order.Undo)
		s.acts.Add(1)
	}
	s.acting.Unlock()
	return binary.Write(caller, binary.BigEndian, current)
}
