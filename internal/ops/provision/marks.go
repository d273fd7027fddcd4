package provision

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// This is how a restore ends the clusters before it.

// errGrown makes a restore read again.
var errGrown = errors.New("the old cluster has shipped logs since they were read")

// marksFor returns a mark for each cluster that may ship to a place. The signer may be nil.
// The old folder's gets one even if it seems never to have served, since that folder may be a copy.
func (s *survey) marksFor(p *place, signer *identity.Authority) (marks []backup.Mark, _ error) {
	beside := map[string]string{}
	if p.is(oldBackups) {
		last, err := s.old.LastLife()
		if err != nil {
			return nil, err
		}
		beside[s.old.Config.ID] = last.Cluster
	}
	for cluster := range p.watch.Generations {
		beside[cluster] = ""
	}
	for _, cluster := range slices.Sorted(maps.Keys(beside)) {
		warrants := [][]byte{backup.Unsigned}
		if signer != nil {
			var err error
			warrants, err = signer.For(cluster, 0).Warrants([]byte(backup.Replaced))
			if err != nil {
				return nil, err
			}
		}
		for _, warrant := range warrants {
			marks = append(marks, backup.Mark{Place: p.address, Cluster: cluster, Warrant: warrant, Beside: beside[cluster]})
		}
	}
	return marks, nil
}

// mark ends the old clusters, and returns the marks that have yet to be left. It fails with errGrown if any place has more than was read.
//
// Invariant (durability): the last look at a place follows its mark. So what the old servers shipped before they stopped has been read.
func (s *survey) mark(ctx context.Context, r Restore, signer *identity.Authority) (owed []backup.Mark, _ error) {
	if s.old == nil && !r.Stopped { // nobody has said that any cluster is lost
		return nil, nil
	}
	var mu sync.Mutex
	var stopped atomic.Bool
	err := each(s.places, func(p *place) error {
		marks, err := s.marksFor(p, signer)
		if err != nil || len(marks) == 0 {
			return err
		}
		unleft := marks
		if p.answers || r.Stopped {
			unleft = leave(ctx, marks, backup.Mark.Leave)
		} else if p.knock(ctx, s.origin) == nil { // it has not been watched, so the mark might stop a cluster that runs
			return fmt.Errorf("%s answers only now and then, so perhaps %w", p, errGrown)
		}
		if !p.mirror { // where no old server looks
			mu.Lock()
			owed = append(owed, unleft...)
			mu.Unlock()
		}
		if len(unleft) > 0 && p.unread != nil {
			return nil
		}
		if p.is(oldBackups) && len(unleft) == 0 {
			stopped.Store(true)
			p.answers = true
		}
		grown, err := p.watch.LookAgain(ctx, 0)
		if grown {
			return errGrown
		}
		return cmp.Or(ctx.Err(), r.checkWatched(p, err))
	})
	if err == nil && s.old != nil && !stopped.Load() {
		_, err = s.old.checkDoors(ctx, r.Stopped)
	}
	return owed, err
}

// leave returns the marks that it could not.
func leave(ctx context.Context, marks []backup.Mark, how func(backup.Mark, context.Context) error) (unleft []backup.Mark) {
	ctx, cancel := askPlace(ctx, askWithin)
	defer cancel()
	errs := make([]error, len(marks))
	var attempts sync.WaitGroup
	for i, m := range marks {
		attempts.Go(func() { errs[i] = how(m, ctx) })
	}
	attempts.Wait()
	for i, m := range marks {
		if errs[i] != nil {
			unleft = append(unleft, m)
		}
	}
	return unleft
}

// addresses returns the places to which the old clusters shipped, or were mirrored.
func (s *survey) addresses() (all []string) {
	for _, p := range s.places {
		if p.is(oldBackups|earlierBackups) || len(p.watch.Generations) > 0 {
			all = append(all, p.address)
		}
	}
	return all
}

// bundleMarks has the new servers leave the marks that are owed, since nobody may run a command when their place comes back.
func (f *Folder) bundleMarks() error {
	r, err := f.record()
	if err != nil || len(r.Marks) == 0 {
		return err
	}
	return each(f.Config.Present(), func(s clusterfile.Server) error { return backup.WriteMarks(f.Bundle(s.ID), r.Marks) })
}

// LeaveMarks tries again to leave those that are owed. A place that is still away is no error.
func (f *Folder) LeaveMarks(ctx context.Context) error {
	r, err := f.record()
	if err != nil || len(r.Marks) == 0 {
		return err
	}
	taken, err := f.lastTaken("")
	if err != nil {
		return err
	}
	unleft := leave(ctx, r.Marks, func(m backup.Mark, ctx context.Context) error { return m.LeaveLate(ctx, f.Config.Origin(), taken) })
	return f.changeRecord(func(r *record) { r.Marks = unleft })
}
