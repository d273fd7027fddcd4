package server

import (
	"context"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/node/replica"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

const (
	lookForImpasseEvery = 500 * time.Millisecond
	// impasseAfter leaves time for reports that are out of date to be replaced, and for word of a birth to arrive.
	impasseAfter = 2 * time.Second
)

// A remedy changes a replica's folder while that is closed.
type remedy func(store.Options) error

// awaitRemedy returns once the replica's shard refuses to run for a reason that this server can mend, or with nil when ctx ends.
func (h *hosted) awaitRemedy(ctx context.Context) remedy {
	wellAt := time.Now()
	for ticks := time.Tick(lookForImpasseEvery); h.Moves > 0 || !h.server.topology.Born(h.Shard); {
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
		impasse, _ := onReplica(ctx, h, func(r *run) *replica.Impasse { return r.Raft.Impasse() }) // one that does not answer shows none
		switch {
		case impasse == nil:
			wellAt = time.Now()
		case time.Since(wellAt) < impasseAfter:
		case h.server.node.Mesh.SurelyUnborn(h.Shard):
			if !impasse.Fresh && h.isOnlyACopy(ctx) {
				h.log.Warn("this unborn shard has lost too many disks, and begins again as a copy of its parent")
				return store.Empty
			}
		case impasse.Lacking && h.Moves > 0:
			if inherit := h.fetchLeftovers(ctx, impasse); inherit != nil {
				return inherit
			}
		}
	}
	return nil
}

// isOnlyACopy asks the replica's own disk. Otherwise: the parent's disks go back to before the split; it says that the child is unborn; the child's last disk is emptied.
func (h *hosted) isOnlyACopy(ctx context.Context) bool {
	born, err := onReplica(ctx, h, func(r *run) bool { return r.HoldsBirth() })
	return err == nil && !born
}

// workAndMend is openAndWork, but closes the replica for each remedy, and opens it again.
func (h *hosted) workAndMend(ctx context.Context, disk store.Options) error {
	for {
		working, stop := context.WithCancel(ctx)
		found := make(chan remedy, 1)
		go func() {
			mend := h.awaitRemedy(working)
			if mend != nil {
				stop()
			}
			found <- mend
		}()
		err := h.openAndWork(working, disk)
		stop()
		mend := <-found
		if err != nil || mend == nil || ctx.Err() != nil {
			return err
		}
		if err := mend(disk); err != nil {
			h.log.Error("could not mend the replica's folder", "error", err)
		}
	}
}
