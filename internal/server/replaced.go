package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
)

// replacedFile, in the server's folder, has the mark that it has read. Otherwise it would serve again at the place's next outage.
func replacedFile(cluster string) string { return "replaced-" + cluster }

func replacedError(cluster string, shownBy any) error {
	return fmt.Errorf("cluster %s has been replaced, as %s shows: never start this server again, and keep its data folder, which may have payments that the new cluster lacks", cluster, shownBy)
}

func (b *bundle) checkNotReplaced() error {
	path := filepath.Join(b.Data, replacedFile(b.config.ID))
	_, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, replacedError(b.config.ID, path))
}

// stopOnceReplaced is for a server that a restore took for lost, and that was only cut off, or has been started again.
//
// Invariant (exclusion): only the cluster's own folder can sign that mark, so being able to write to the place stops nobody.
func (s *server) stopOnceReplaced(ctx context.Context) {
	config := s.current()
	if s.self.DoorOnly {
		return
	}
	s.leaveMarks(ctx)
	if config.Backups.Address == "" {
		return
	}
	place, err := backup.OpenPlace(config.Backups.Address)
	if err != nil {
		s.fail(err)
		return
	}
	look := func(ctx context.Context) bool {
		warrants, err := place.ReplacedMarks(ctx, config.ID)
		s.lookout.noteOutcome(warrants, err)
		for _, warrant := range warrants {
			if statement, signed := s.keeper.Warranted(warrant); signed && string(statement) == backup.Replaced {
				s.fail(errors.Join(replacedError(config.ID, place), atomicfile.Write(filepath.Join(s.Data, replacedFile(config.ID)), warrant, 0o600)))
				return true
			}
		}
		return false
	}
	s.lookout.run(ctx, look)
}

// Holds reports whether the leader should log nothing yet, since the cluster may have been replaced while this server stood still.
func (b backups) Holds() bool { return b.replica.server.lookout.holds() }

// leaveMarkWithin bounds one attempt at a place that hangs.
const leaveMarkWithin = 10 * time.Second

// leaveMarks is for a restored cluster whose restore could not reach the old cluster's place.
// It tries each mark until that is there, since the old servers may come back with their place.
func (s *server) leaveMarks(ctx context.Context) {
	marks, err := backup.ReadMarks(s.Bundle)
	if err != nil {
		s.fail(err)
	}
	for _, m := range marks {
		go func() {
			for ctx.Err() == nil && s.leaveMark(ctx, m) != nil {
				select {
				case <-time.After(checkReplacedEvery):
				case <-ctx.Done():
				}
			}
		}()
	}
}

func (s *server) leaveMark(ctx context.Context, m backup.Mark) error {
	ctx, cancel := context.WithTimeout(ctx, leaveMarkWithin)
	defer cancel()
	if err := m.Leave(ctx); err != nil {
		return err
	}
	config := s.current()
	registers, err := backup.Registers(config, ".") // the addresses are resolved already
	if err != nil {
		return err
	}
	var last domain.Generation
	for _, r := range registers {
		seen, err := r.LastEntered(ctx, config.Origin())
		if err != nil && !errors.Is(err, backup.ErrBare) { // as it is until the activation, which then tells the place itself
			return err
		}
		last = max(last, seen)
	}
	return m.LeaveLate(ctx, config.Origin(), last)
}
