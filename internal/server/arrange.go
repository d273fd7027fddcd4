package server

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

// This is how a server follows its cluster file.

// replicas returns those that the server hosts, in order of shard. The caller must not change the slice.
func (s *server) replicas() []*hosted { return *s.hosted.Load() }

// replicaOf returns the replica that an operator's call names. It need not name a server's only one.
func (s *server) replicaOf(shard *uint32) (*hosted, *domain.Problem) {
	all := s.replicas()
	switch {
	case len(all) == 0:
		return nil, domain.Refuse(domain.NotFound, "server %d has no replica: see tollgate status", s.self.ID)
	case shard == nil && len(all) == 1:
		return all[0], nil
	case shard == nil:
		return nil, domain.Refuse(domain.Malformed, "server %d has %d replicas: name one by its shard", s.self.ID, len(all))
	}
	for _, h := range all {
		if uint32(h.Shard) == *shard {
			return h, nil
		}
	}
	return nil, domain.Refuse(domain.NotFound, "server %d has no replica of shard %d: see tollgate status", s.self.ID, *shard)
}

// arrange stops the replicas that a file has taken away, and starts those that it has brought. One goroutine at a time may call it.
func (s *server) arrange(ctx context.Context, config *clusterfile.Config) error {
	if err := s.noteSeats(config); err != nil {
		return err
	}
	wanted := config.ReplicasOn(s.self.ID)
	same := func(h *hosted, r clusterfile.Replica) bool { return h.ID == r.ID && h.Moves == r.Moves }
	var kept, gone []*hosted
	var left []string
	for _, h := range s.replicas() {
		if slices.ContainsFunc(wanted, func(r clusterfile.Replica) bool { return same(h, r) }) {
			kept = append(kept, h)
		} else {
			h.log.Info("the replica has been moved to another server, and its files here are of no more use", "data", h.dir)
			gone = append(gone, h)
			left = append(left, h.dir)
		}
	}
	resignAll(gone)
	if err := stopAll(gone); err != nil {
		s.Log.Warn("a replica that has been moved did not close", "error", err)
	}
	s.hosted.Store(new(slices.Clone(kept)))

	if err := s.topology.Rearrange(config.Layout()); err != nil {
		return err
	}
	s.witnessMoves.Store(uint32(len(config.WitnessMoves)))
	s.markLeftovers(config, left)
	s.transport.Expect(domain.MachineID(len(config.Servers)))
	if err := s.shareFiles(len(config.Present()), len(wanted)); err != nil {
		return err
	}
	s.node.Mesh.ShareHostWith(config.ReplicasBeside(s.self.ID))
	s.poller.AllowHands(pollerHands(len(wanted), netpoll.Threads()))
	for _, h := range kept {
		h.retrySoon() // it may have stopped for want of this file
	}
	for _, r := range wanted {
		if !slices.ContainsFunc(kept, func(h *hosted) bool { return same(h, r) }) {
			kept = append(kept, s.host(ctx, r))
		}
	}
	slices.SortFunc(kept, func(a, b *hosted) int { return cmp.Compare(a.Shard, b.Shard) })
	s.hosted.Store(&kept)
	s.edition.Store(config.Edition())
	return nil
}

// pollerHands returns how many threads may read and write sockets. A flood must leave the replicas theirs, and one hand is enough to feed one.
func pollerHands(replicas, threads int) int {
	if replicas == 0 {
		return threads
	}
	return max(min(replicas, threads/2), 1)
}

func resignAll(replicas []*hosted) {
	ctx, cancel := context.WithTimeout(context.Background(), stopWithin)
	defer cancel()
	var all sync.WaitGroup
	for _, h := range replicas {
		all.Go(func() { h.resign(ctx) })
	}
	all.Wait()
}

// closeWithin is how long a server waits for a replica to close, whose disk may hang.
const closeWithin = 10 * time.Second

func stopAll(replicas []*hosted) (err error) {
	for _, h := range replicas {
		h.stop()
	}
	ctx, cancel := context.WithTimeout(context.Background(), closeWithin)
	defer cancel()
	for _, h := range replicas {
		select {
		case closed := <-h.done:
			err = cmp.Or(err, closed)
		case <-ctx.Done():
			if r := h.running.Swap(nil); r != nil {
				r.Leave()
				err = cmp.Or(err, error(domain.Refuse(domain.Unavailable, "the replica of shard %d hangs: check its disk", h.Shard)))
			}
		}
	}
	return err
}
