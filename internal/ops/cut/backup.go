package cut

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	machine "github.com/tollgate-clearing/tollgate/internal/shard"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A segment that has just been sealed may have a file only at a leader that has since gone.
// The other replicas write theirs within seconds, so a backup asks them again.
const (
	segmentRounds = 10
	betweenRounds = time.Second
)

// maxCopies bounds the segments of one shard that are being copied, each of which is in memory.
const maxCopies = 4

// BackUp copies the cut into a folder: the live state, and the segments that it names. The folder
// may hold an earlier backup of the cluster, whose segments are then kept and not copied again.
// With recipients, which are age's public keys, it is encrypted. If it fails, it leaves no file behind.
func (c *Cut) BackUp(ctx context.Context, dir string, recipients ...string) (*backup.Manifest, error) {
	m := &backup.Manifest{Layout: backup.Layout, Cluster: c.Cluster, Cut: c.Number, Origin: c.Origin, Recipients: slices.Sorted(slices.Values(recipients)),
		Taken: time.Now().UTC().Truncate(time.Second), Shards: make([]backup.File, c.Topology.Shards())}
	w, err := backup.Begin(dir, m)
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	for shard := range domain.ShardID(len(m.Shards)) {
		group.Go(func() error { return c.save(ctx, w, shard) })
	}
	if err := group.Wait(); err != nil {
		w.Abandon()
		return nil, err
	}
	return m, w.Finish()
}

// BackUpTo is BackUp for a place, which keeps its earlier backups. Only the segments that it lacks are copied.
func (c *Cut) BackUpTo(ctx context.Context, place backup.Place, recipients ...string) (backup.Summary, error) {
	w := place.BeginSet(backup.Base{Source: backup.Source{Cluster: c.Cluster}, Origin: c.Origin, Shards: c.Topology.Shards(), Recipients: recipients})
	group, copying := errgroup.WithContext(ctx)
	for shard := range domain.ShardID(len(w.Bases)) {
		group.Go(func() error {
			defer c.progress(shard, "done")
			return w.Write(copying, shard, c.chunks(copying, shard), func(g *machine.Segment) ([]byte, error) {
				c.progress(shard, "copying segment %d", g.Number)
				return c.fetchSegment(copying, shard, g)
			})
		})
	}
	if err := group.Wait(); err != nil {
		w.Abandon(context.WithoutCancel(ctx))
		return backup.Summary{}, err
	}
	if err := w.Finish(ctx); err != nil {
		return backup.Summary{}, err
	}
	return w.Plan().Summary(), nil
}

func (c *Cut) save(ctx context.Context, w *backup.Writer, shard domain.ShardID) error {
	sealed, err := w.WriteRows(shard, c.chunks(ctx, shard))
	if err != nil {
		return err
	}
	// Verifying is most of a segment's cost, so several are copied at once, as far as the processors go round.
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(max(runtime.GOMAXPROCS(0)/c.Topology.Shards(), 1), maxCopies))
	for _, g := range sealed {
		if ctx.Err() != nil {
			return cmp.Or(group.Wait(), ctx.Err())
		}
		if w.Keep(shard, &g) {
			continue
		}
		group.Go(func() error {
			content, err := c.fetchSegment(ctx, shard, &g)
			if err != nil {
				return err
			}
			return w.WriteSegment(shard, &g, content)
		})
		c.progress(shard, "copying segment %d of %d", g.Number, len(sealed))
	}
	if err := group.Wait(); err != nil {
		return err
	}
	c.progress(shard, "done")
	return nil
}

// chunks reads the live rows from one replica. Replicas hold the same ones, so if
// it fails the next goes on from the same key.
func (c *Cut) chunks(ctx context.Context, shard domain.ShardID) backup.Chunks {
	request, replicas := &pb.ReadCutRequest{Cut: c.Number}, c.Topology.MachinesOf(shard)
	var failures []error
	var copied int
	return func() ([]byte, bool, error) {
		for ; len(replicas) > 0; replicas = replicas[1:] {
			chunk, err := c.Replica(replicas[0], shard).ReadCut(ctx, request)
			if err != nil {
				failures = append(failures, fmt.Errorf("server %d: %w", replicas[0], plain(err)))
				continue
			}
			request.After = store.EachRow(chunk.Rows, func(_, _ []byte) {})
			copied += len(chunk.Rows)
			c.progress(shard, "copied %d MB of the live state", copied/1e6)
			return chunk.Rows, chunk.Last, nil
		}
		return nil, false, fmt.Errorf("no replica of shard %d can be read:\n%w", shard, errors.Join(failures...))
	}
}

// fetchSegment returns a sound copy of a segment's file, from any replica or place of the archive that has one.
func (c *Cut) fetchSegment(ctx context.Context, shard domain.ShardID, g *machine.Segment) ([]byte, error) {
	for round := 1; ; round++ {
		var failures []error
		for _, id := range c.Topology.MachinesOf(shard) {
			content, places, err := c.readSegment(ctx, id, shard, "", g)
			if err == nil {
				return content, nil
			}
			failures = append(failures, fmt.Errorf("server %d: %w", id, err))
			for _, place := range places {
				content, _, err := c.readSegment(ctx, id, shard, place, g)
				if err == nil {
					return content, nil
				}
				failures = append(failures, fmt.Errorf("server %d, from place %s: %w", id, place, err))
			}
		}
		if round == segmentRounds || ctx.Err() != nil {
			return nil, fmt.Errorf("no replica of shard %d can give segment %d:\n%w", shard, g.Number, errors.Join(failures...))
		}
		time.Sleep(betweenRounds)
	}
}

func (c *Cut) readSegment(ctx context.Context, from domain.MachineID, shard domain.ShardID, place string, g *machine.Segment) (content []byte, places []string, _ error) {
	return backup.GatherSegment(g, func(offset uint64) (*pb.SegmentPiece, error) {
		piece, err := c.Replica(from, shard).ReadSegment(ctx, &pb.ReadSegmentRequest{Cut: c.Number, Segment: g.Number, Offset: offset, Place: place})
		if err != nil {
			return nil, plain(err)
		}
		return piece, nil
	})
}
