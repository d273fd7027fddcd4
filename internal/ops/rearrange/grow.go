package rearrange

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
)

// PlanGrowth prints the splits that lead to a number of shards.
func (s *Spread) PlanGrowth(shards int) error {
	after, err := s.Config.Grown(shards)
	if err != nil {
		return err
	}
	if after.Unborn == 0 {
		fmt.Fprintf(s.Out, "The cluster has %d shards already.\n", shards)
	}
	t := after.Topology()
	for child := domain.ShardID(t.Shards()); int(child) < shards; child++ {
		fmt.Fprintf(s.Out, "Shard %d, on servers %v, takes half of shard %d.\n", child, t.MachinesOf(child), t.Sharding().ParentOf(child))
	}
	return nil
}

// Grow splits shards, one at a time, until there are so many. It too goes on from the cluster file, if it was cut short.
func (s *Spread) Grow(ctx context.Context, shards int) error {
	if err := s.Change(ctx, (*provision.Folder).Publish); err != nil { // the last command may have written only some bundles
		return err
	}
	if shards > s.Config.Shards() {
		if err := s.listShards(ctx, shards); err != nil {
			return err
		}
	}
	cluster, err := client.Dial(ctx, client.Config{Servers: s.Config.ForOperators(), TLS: s.Operator})
	if err != nil {
		return err
	}
	defer cluster.Close()
	for child := shards - s.Config.Unborn; child < shards; child++ {
		began := time.Now()
		if err := s.split(ctx, cluster, domain.ShardID(child)); err != nil {
			return err
		}
		fmt.Fprintf(s.Out, "Shard %d is serving, after %s.\n", child, time.Since(began).Round(time.Second))
	}
	if err := s.Change(ctx, (*provision.Folder).NoteBirths); err != nil {
		return err
	}
	return s.await(ctx, 0, func() error { return s.survey(ctx).settled(nil) })
}

// listShards cannot be undone, so it first sees that nothing is known to stand in their way.
func (s *Spread) listShards(ctx context.Context, shards int) error {
	var last survey
	err := s.await(ctx, 0, func() error {
		last = s.survey(ctx)
		return cmp.Or(last.settled(nil), last.recovered())
	})
	if err != nil {
		return err
	}
	if err := last.upgraded(); err != nil {
		return err
	}
	return s.Change(ctx, func(folder *provision.Folder) error { return folder.Grow(shards) })
}

// recovered fails while a restore is unfinished, since no shard splits then.
func (v survey) recovered() error {
	for _, r := range v.config.Replicas {
		if state, err := v.inService(r); err == nil && state.Metrics["restore_stage"] != 0 {
			return errors.New("the cluster is being restored: finish that first, with tollgate recover")
		}
	}
	return nil
}

// upgraded fails unless every shard is at the newest version that any server has.
func (v survey) upgraded() error {
	var newest uint32
	for _, a := range v.answers {
		newest = max(newest, a.Versions.Newest)
	}
	for _, r := range v.config.Replicas {
		if at := v.answers[r.Machine].Versions.Current; v.config.Topology().Born(r.Shard) && at < newest {
			return fmt.Errorf("the cluster is still at version %v: first start the new release on every server, and run tollgate upgrade finish", version.Number(at))
		}
	}
	return nil
}

// split returns once the child answers as a shard. Until then the file must call it unborn, since that is what has its replicas formatted.
func (s *Spread) split(ctx context.Context, cluster *client.Client, child domain.ShardID) (refusal error) {
	err := s.await(ctx, 0, func() error {
		ctx, cancel := context.WithTimeout(ctx, askWithin)
		defer cancel()
		err := cluster.Split(ctx, uint32(child))
		if err == nil {
			_, err = cluster.Survey(ctx, uint32(child), 1)
		}
		if errors.Is(err, client.NotPermitted) || errors.Is(err, client.Revoked) {
			refusal = err
			return nil
		}
		if obstacle, is := errors.AsType[*client.Error](err); is {
			return errors.New(obstacle.Message)
		}
		return err
	})
	return errors.Join(err, refusal)
}

// unfounded reports whether a shard is unborn, and has never had a leader. It has nothing to lose, and cannot begin until a lost server's replica is moved.
func (v survey) unfounded(shard domain.ShardID) bool {
	led := func(r client.ServerState) bool { return r.Shard == uint32(shard) && r.Term > 1 }
	return int(shard) >= v.config.Shards()-v.config.Unborn &&
		!slices.ContainsFunc(v.answers, func(a answer) bool { return a.Shards > uint32(shard) || slices.ContainsFunc(a.ByReplica(), led) })
}
