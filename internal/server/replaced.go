package server

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// checkReplacedEvery is how often a server looks in the place of its backups for the mark of a restore.
const checkReplacedEvery = time.Second

// replacedFile, in the server's folder, has the mark that it has read. Otherwise it would serve again at the place's next outage.
func replacedFile(cluster string) string { return "replaced-" + cluster }

func replacedError(cluster string, shownBy any) error {
	return fmt.Errorf("cluster %s has been replaced, as %s shows: never start this server again, and keep its data folder, which may have payments that the new cluster lacks", cluster, shownBy)
}

func (b *bundle) checkNotReplaced() error {
	if name := replacedFile(b.config.ID); clusterfile.Marked(b.Data, name) {
		return replacedError(b.config.ID, filepath.Join(b.Data, name))
	}
	return nil
}

// stopOnceReplaced is for a server that a restore took for lost, and that was only cut off, or has been started again.
//
// Invariant (exclusion): only the cluster's own folder can sign that mark, so being able to write to the place stops nobody.
func (s *server) stopOnceReplaced(ctx context.Context) {
	config := s.current()
	if config.Backups.Address == "" || s.self.DoorOnly {
		return
	}
	place, err := backup.OpenPlace(config.Backups.Address)
	if err != nil {
		s.fail(err)
		return
	}
	for ctx.Err() == nil {
		warrants, _ := place.ReplacedMarks(ctx, config.ID) // the shipper reports a place that fails
		for _, warrant := range warrants {
			if statement, signed := s.keeper.Warranted(warrant); signed && string(statement) == backup.Replaced {
				s.fail(errors.Join(replacedError(config.ID, place), atomicfile.Write(filepath.Join(s.Data, replacedFile(config.ID)), warrant, 0o600)))
				return
			}
		}
		select {
		case <-time.After(checkReplacedEvery):
		case <-ctx.Done():
		}
	}
}
