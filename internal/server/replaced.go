package server

import (
	"context"
	"fmt"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/server/backup"
)

// checkReplacedEvery is how often a server looks in the place of its backups for the mark of a restore.
const checkReplacedEvery = time.Second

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
				s.fail(fmt.Errorf("cluster %s has been replaced, as %s shows: never start this server again, and keep its data folder, which may have payments that the new cluster lacks", config.ID, place))
				return
			}
		}
		select {
		case <-time.After(checkReplacedEvery):
		case <-ctx.Done():
		}
	}
}
