package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
)

const (
	// registerWithin is how long a call waits for the registers. A write that takes longer goes on, and confirms the call's repeat.
	registerWithin = time.Second
	// checkRegisterEvery is the mean time that a server leaves another to enter a revocation.
	checkRegisterEvery = 5 * time.Second
	// rereadRegisterEvery is how soon each server mends a bucket that was emptied. It looks for its name in a folder far oftener.
	rereadRegisterEvery = 10 * time.Minute
	// For its first noteWithin, a server looks oftener, until it has noted which folder is the place.
	noteEvery, noteWithin = 250 * time.Millisecond, 30 * time.Second
	// entriesPerReading limits what is entered twice when all the servers find the same entries missing.
	entriesPerReading = 64
)

// A registrar keeps one backup.Register. The server that takes an operator's call enters that revocation at once.
// Every server later enters any that its replica has and the register lacks, as after an outage of the place.
type registrar struct {
	backup.Register
	due chan struct{} // has it look without waiting, until it has entered the server's name
	// activated is false from a restore to its activation. Until then the server does not enter its name. Otherwise: the place
	// is lost with the disks; the servers are restored again; the empty register that they begin is taken for whole.
	activated func() bool
	// One looks for this server's name there, and one for the others'.
	own, others *backup.Mount
	server      *server

	mu        sync.Mutex
	entered   backup.Entries // as of the last reading, and since
	confirmed backup.Entries // those that a call has entered while the place was mounted, since the last reading lacked them
	owed      backup.Entries // one for each revoked terminal; nil until the replica knows who is revoked
	failure   error          // of the last attempt to catch up
}

func (s *server) openRegistrars() error {
	if s.self.DoorOnly { // it takes no revocation, and need not reach the place
		return nil
	}
	registers, err := backup.Registers(s.current(), ".") // the addresses are resolved already
	activated := func() bool {
		return slices.ContainsFunc(s.replicas(), func(h *hosted) bool { return h.listIsComplete.Load() }) ||
			slices.ContainsFunc(s.node.Replicas(), (*node.Replica).ActivatedAfterRestore)
	}
	recollection := s.recollection()
	for _, r := range registers {
		s.registrars = append(s.registrars, &registrar{Register: r, server: s, activated: activated, due: make(chan struct{}, 1),
			own: &backup.Mount{Register: r}, others: &backup.Mount{Register: r, Recollection: recollection}, entered: backup.Entries{}, confirmed: backup.Entries{}})
	}
	return err
}

// owe is given all whom the replica has revoked, and then each further one. It never waits for the place.
func (r *registrar) owe(terminals []domain.TerminalID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.owed == nil {
		r.owed = backup.Entries{}
	}
	select {
	case r.due <- struct{}{}:
	default:
	}
	for _, terminal := range terminals {
		r.owed[backup.RevokedEntry(terminal)] = true
	}
}

// missing returns what to enter next. The server's own entry comes only when all else is there.
func (r *registrar) missing(own backup.Entry) []backup.Entry {
	r.mu.Lock()
	defer r.mu.Unlock()
	lacking := r.lacking()
	if r.owed != nil && len(lacking) == 0 && !r.entered[own] && r.activated() {
		return []backup.Entry{own}
	}
	return lacking[:min(len(lacking), entriesPerReading)]
}

func (r *registrar) lacking() []backup.Entry {
	return slices.DeleteFunc(slices.Collect(maps.Keys(r.owed)), func(e backup.Entry) bool { return r.entered[e] })
}

func (r *registrar) read(ctx context.Context) (backup.Entries, error) {
	found, err := r.Read(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		r.entered = maps.Clone(found)
		maps.DeleteFunc(r.confirmed, func(e backup.Entry, _ bool) bool { return !found[e] })
	}
	return found, err
}

func (r *registrar) enter(ctx context.Context, e backup.Entry) error {
	if err := r.others.CheckKnown(ctx, r.server.current(), r.server.self.ID); err != nil {
		return err
	}
	if err := r.Add(ctx, e); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.entered[e] = true
	return nil
}

// confirm does not go by what has been entered, which may lie in a bare mount point.
func (s *server) confirm(ctx context.Context, r *registrar, e backup.Entry) error {
	r.mu.Lock()
	confirmed := r.confirmed[e]
	r.mu.Unlock()
	var err error
	switch {
	case confirmed:
		return nil
	case s.current().Rehearsal(): // whose servers may never enter their names
		err = r.enter(ctx, e)
	default:
		err = s.whileMounted(ctx, r.others, func() error { return r.enter(ctx, e) })
	}
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.confirmed[e] = true
	return nil
}

// nextLook hurries only to enter the server's name, without which a restore needs an operator's word.
func (r *registrar) nextLook(own backup.Entry) (time.Duration, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.entered[own] || r.failure != nil {
		return rand.N(2 * checkRegisterEvery), nil
	}
	return askAgainAfter, r.due
}

func (r *registrar) keep(ctx context.Context, own backup.Entry) {
	reread := time.Tick(rereadRegisterEvery)
	for began := time.Now(); ; {
		pause, due := r.nextLook(own)
		if !r.others.Noted() && time.Since(began) < noteWithin {
			pause = min(pause, noteEvery)
		}
		select {
		case <-due:
		case <-reread:
			_, _ = r.read(ctx) // if it fails, the last reading stands
		case <-time.After(pause):
			if lacks, _ := r.own.Lacks(ctx, own); lacks && r.activated() {
				_, _ = r.read(ctx) // likewise
			}
		case <-ctx.Done():
			return
		}
		err := r.catchUp(ctx, own)
		r.mu.Lock()
		r.failure = err
		r.mu.Unlock()
		if err == nil && r.activated() {
			_ = r.others.Check(ctx, r.server.current(), r.server.self.ID) // so that a server which never leads notes the folder too
		}
	}
}

func (r *registrar) catchUp(ctx context.Context, own backup.Entry) error {
	added := backup.Entries{}
	for len(r.missing(own)) > 0 {
		if _, err := r.read(ctx); err != nil {
			return err
		}
		for _, e := range r.missing(own) {
			if added[e] {
				return fmt.Errorf("its place does not list %s, which it has just stored", e)
			}
			added[e] = true
			if err := r.enter(ctx, e); err != nil {
				return err
			}
		}
	}
	return nil
}

// problem is empty unless the place has failed, and lacks a revocation.
func (r *registrar) problem() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.failure == nil || len(r.lacking()) == 0 {
		return ""
	}
	return fmt.Sprintf("%d revocations may not be in the register, so a restore could forget them: %v", len(r.lacking()), r.failure)
}

func (s *server) registerProblems() (problems []string) {
	for _, r := range s.registrars {
		if problem := r.problem(); problem != "" {
			problems = append(problems, problem)
		}
	}
	return problems
}

// askRegistrars has all do something at once, and waits for them no longer than registerWithin.
func (s *server) askRegistrars(do func(*registrar) error) (err error) {
	results := make(chan error, len(s.registrars))
	for _, r := range s.registrars {
		go func() { results <- do(r) }()
	}
	late := time.After(registerWithin)
	for range s.registrars {
		select {
		case result := <-results:
			err = errors.Join(err, result)
		case <-late:
			return errors.New("its place has not answered")
		}
	}
	return err
}

// RegisterRevoked follows a revocation that every shard has applied.
func (s *server) RegisterRevoked(ctx context.Context, terminal domain.TerminalID) error {
	err := s.askRegistrars(func(r *registrar) error {
		return s.confirm(context.WithoutCancel(ctx), r, backup.RevokedEntry(terminal))
	})
	if err != nil {
		return domain.Refuse(domain.Unavailable, "%s is revoked in the running cluster, but a restore could forget that until the register has it: %v: "+
			"the servers keep trying, so repeat this until it succeeds", terminal, err).InDoubt()
	}
	return nil
}

// barRegistered is for servers that have been restored a second time, and have forgotten whom they revoked after the first.
func (s *server) barRegistered(ctx context.Context) {
	if s.current().Restore == nil || !s.node.KeepsOut() {
		return
	}
	err := s.askRegistrars(func(r *registrar) error {
		found, err := r.read(ctx)
		for _, terminal := range found.Revoked() {
			s.node.Bar(terminal)
		}
		return err
	})
	if err != nil {
		s.Log.Warn("cannot read the register of the revoked", "error", err)
	}
}
