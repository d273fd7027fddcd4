package provision

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// A folder may be an old copy, and a server may have been only cut off. So every restore but a rehearsal
// asks each place that it knows of the same questions. journal/one-life.md has the reasons.

// askWithin is how long each question may hold up a takeover whose first place hangs.
const askWithin = 10 * time.Second

// askPlace bounds the wait for a place that may have been lost, and leaves most of a command's time for the rest.
func askPlace(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	if deadline, ok := ctx.Deadline(); ok {
		limit = min(limit, time.Until(deadline)/3)
	}
	return context.WithTimeout(ctx, limit)
}

// A use is a reason for which a restore knows of a place. One place may have several.
type use uint8

const (
	oldBackups use = 1 << iota
	oldRegister
	earlierBackups
	named
	newBackups
)

// A place is one that a restore knows of, and what it has shown of the origin's clusters.
type place struct {
	backup.Place
	address string
	uses    use
	watch   *backup.Watch
	// patience is the least time for which it must get no log, if nothing else shows that the old servers have stopped.
	patience time.Duration

	// unread is why it has shown nothing. It is ErrBare if it answers, and is empty.
	unread error
	// answers says that it took the first question or, if it is the old cluster's own, the mark. It may still have failed another.
	answers bool
	ships   bool
	mirror  bool
	// generation is the highest that it knows to have been taken.
	generation domain.Generation
	// unmarked are the clusters that use it, and that no restore is known here to have replaced.
	unmarked []string
}

func (p *place) is(u use) bool { return p.uses&u != 0 }

// A survey is of all the places that a restore knows of.
type survey struct {
	origin string
	places []*place
	// old is the folder of the cluster that ran last, or nil.
	old *Folder
}

// listPlaces contacts none of them.
func (r Restore) listPlaces(origin string, old *Folder, config *clusterfile.Config) (*survey, error) {
	s := &survey{origin: origin, old: old}
	var errs []error
	if old != nil {
		if old.Config.Backups.Address != "" {
			errs = append(errs, s.add(old.BackupsAddress(), oldBackups|oldRegister))
		} else {
			for _, p := range old.Config.Archive.Places {
				errs = append(errs, s.add(p.From(old.Bundle(1)), oldRegister))
			}
		}
		earlier, err := old.record()
		errs = append(errs, err)
		for _, address := range earlier.Places {
			errs = append(errs, s.add(address, earlierBackups))
		}
	}
	if from := r.place(); from != "" && backup.IsPlace(from) {
		errs = append(errs, s.add(from, named))
	}
	if config.Backups.Address != "" {
		errs = append(errs, s.add(config.Backups.Address, newBackups))
	}
	return s, errors.Join(errs...)
}

func (s *survey) add(address string, u use) error {
	address, err := clusterfile.Absolute(address)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(s.places, func(p *place) bool { return p.address == address }); i >= 0 {
		s.places[i].uses |= u
		return nil
	}
	opened, err := backup.OpenPlace(address)
	if err != nil {
		return err
	}
	s.places = append(s.places, &place{Place: opened, address: address, uses: u, watch: opened.Watch(s.origin)})
	return nil
}

// find returns the first place that has a use, or nil.
func (s *survey) find(u use) *place {
	if i := slices.IndexFunc(s.places, func(p *place) bool { return p.is(u) }); i >= 0 {
		return s.places[i]
	}
	return nil
}

// ask puts the questions to every place at once.
func (s *survey) ask(ctx context.Context) error {
	_ = each(s.places, func(p *place) error { // which never fails
		p.unread = p.ask(ctx, s.origin)
		return nil
	})
	return ctx.Err()
}

// knock is the first question, which shows whether the place is there.
func (p *place) knock(ctx context.Context, origin string) error {
	register, err := backup.OpenRegister(p.address, origin)
	if err != nil {
		return err
	}
	if !p.is(named) { // the restore has to wait for that one anyway
		var cancel context.CancelFunc
		ctx, cancel = askPlace(ctx, askWithin)
		defer cancel()
	}
	if _, err := register.LastEntered(ctx, origin); !errors.Is(err, backup.ErrBare) {
		return err
	}
	return nil
}

func (p *place) ask(ctx context.Context, origin string) error {
	register, err := backup.OpenRegister(p.address, origin)
	if err != nil {
		return err
	}
	if err := p.knock(ctx, origin); err != nil {
		return err
	}
	p.answers = true // so it gets the time that its listings take
	p.generation, err = register.LastGeneration(ctx, origin)
	if err != nil || p.uses == oldRegister { // an archive's place has no more
		return err
	}
	if _, err := p.watch.Look(ctx); err != nil {
		return err
	}
	for cluster := range p.watch.Generations {
		marks, unread := p.ReplacedMarks(ctx, cluster)
		mirrors, unknown := p.Mirrors(ctx, cluster)
		if err := errors.Join(unread, unknown); err != nil {
			return err
		}
		p.mirror = p.mirror || mirrors && !p.is(oldBackups)
		if len(marks) == 0 {
			p.unmarked = append(p.unmarked, cluster)
		}
	}
	slices.Sort(p.unmarked)
	p.ships, err = p.watch.Ships(ctx, p.patience)
	return err
}

// origin returns that of the clusters which a restore by hand reads. If it cannot be told, reading the backup says why.
func (r Restore) origin(ctx context.Context) string {
	if !backup.IsPlace(r.Backup) {
		if m, err := backup.ReadManifest(r.Backup); err == nil {
			return m.Origin
		}
		return ""
	}
	place, err := backup.OpenPlace(r.Backup)
	if err != nil {
		return ""
	}
	bases, _ := place.Bases(ctx, r.Cluster) // as above
	if i := slices.IndexFunc(bases, func(b *backup.Base) bool { return !b.Rehearsal || r.Cluster != "" }); i >= 0 {
		return bases[i].Origin
	}
	return ""
}

// survey asks the old doors and the places, and fails unless the old cluster may be taken for lost.
func (r Restore) survey(ctx context.Context, config *clusterfile.Config) (s *survey, err error) {
	if r.Rehearsal {
		return &survey{}, nil
	}
	var old *Folder
	var origin string
	var doors roll
	if r.Replaces == "" {
		origin = r.origin(ctx)
	} else {
		old, err = Open(r.Replaces)
		if err != nil {
			return nil, fmt.Errorf("--replaces: %w", err)
		}
		origin = old.Config.Origin()
		doors, err = old.checkDoors(ctx, r.Stopped)
		if err != nil {
			return nil, err
		}
	}
	s, err = r.listPlaces(origin, old, config)
	if err != nil {
		return nil, err
	}
	if own := s.find(oldBackups); own != nil && !r.Stopped && doors.mayBeCutOff() {
		own.patience = backup.SlowestUpload
	}
	if err := s.ask(ctx); err != nil {
		return nil, err
	}
	for _, p := range s.places {
		if p.ships {
			return nil, fmt.Errorf("some of the old servers still run, since their logs keep arriving in %s: stop them all, for good, and any mirror, and run this again. %s", p, toPractise)
		}
		if p.answers && !p.is(named) {
			if err := r.checkWatched(p, p.unread); err != nil {
				return nil, err
			}
		}
	}
	if !r.Stopped {
		if err := s.checkNeedsNoWord(doors); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// checkWatched is given the outcome of watching a place that is known to be there.
//
// Invariant (exclusion): a watch that fails shows nothing. Only an operator's word makes up for it, and not in the place that is restored from.
func (r Restore) checkWatched(p *place, failure error) error {
	switch {
	case failure == nil || errors.Is(failure, backup.ErrBare):
		return nil
	case p.is(named):
		return fmt.Errorf("cannot tell whether the old servers have stopped: %w: run this again", failure)
	case r.Stopped:
		return nil
	}
	return fmt.Errorf("cannot tell whether the old servers have stopped: %w: run this again or, if that place is failing for good, stop them all and give --stopped", failure)
}

// checkSourceWatched follows the reading, whose own error says more of a place that is lost.
func (r Restore) checkSourceWatched(s *survey) error {
	if p := s.find(named); p != nil {
		return r.checkWatched(p, p.unread)
	}
	return nil
}

const toPractise = "To practise, use tollgate up --restore, with neither --replaces nor --generation"

// checkNeedsNoWord fails where a practice would look the same as a disaster.
//
// Invariant: a cluster is marked, or shares its place with a later one, only if an operator has said that it is lost.
// --stopped says so. So does --replaces, if the cluster's own place or all its doors bear that out.
func (s *survey) checkNeedsNoWord(doors roll) error {
	own := s.find(oldBackups)
	if silent := doors[silent]; len(silent) > 0 && (own == nil || own.unread != nil) {
		return fmt.Errorf("%d of the old servers may only be cut off, such as server %d at %s, and no place of theirs shows that they have stopped: "+
			"if that cluster is lost, stop them all, for good, and give --stopped. %s", len(silent), silent[0].ID, silent[0].Door, toPractise)
	}
	for _, p := range s.places {
		i := slices.IndexFunc(p.unmarked, func(cluster string) bool { return p.watch.Own[cluster] && !p.mirror || p.is(newBackups) })
		if s.old == nil && i >= 0 {
			return fmt.Errorf("%s is used by cluster %s, which nothing has replaced: if that is lost, stop its servers, for good, and give --stopped. %s", p, p.unmarked[i], toPractise)
		}
	}
	return nil
}
