package salvage

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A place may have several clusters, each restored from the last. This is what becomes of those that are not used.

// exportPassedOver notes as later what each cluster that was passed over did, as far as its bases and logs can be read.
func (s *salvage) exportPassedOver(chosen cut) error {
	var clusters []passing
	for i, bases := range s.passedOver {
		s.later.passingOver = uint64(i + 1)
		ends, err := s.exportCluster(bases, chosen)
		s.later.passingOver = 0
		if err != nil {
			return err
		}
		clusters = append(clusters, ends.passing())
	}
	if len(clusters) > 0 {
		s.later.addGivenUp(clusters)
	}
	return nil
}

// exportCluster returns the end of each shard, or none unless all are wholly listed.
func (s *salvage) exportCluster(bases []*backup.Base, chosen cut) (ends cut, _ error) {
	basesOf := map[domain.ShardID][]*backup.Base{}
	shards := 0
	for _, b := range bases {
		basesOf[b.Shard] = append(basesOf[b.Shard], b)
		shards = max(shards, b.Shards, int(b.Shard)+1)
	}
	for id := range domain.ShardID(shards) {
		end, err := s.exportShardOf(id, basesOf[id], chosen)
		if _, damaged := errors.AsType[backup.DamagedBase](err); damaged || s.ctx.Err() != nil {
			return nil, err // the next attempt does without that base
		}
		if err != nil {
			s.note("Shard %d of cluster %s is not wholly listed: %v.", id, bases[0].Cluster, err)
		} else if end.part != nil {
			ends = append(ends, end)
		}
	}
	if len(ends) < shards {
		return nil, nil
	}
	return ends, nil
}

func (s *salvage) exportShardOf(id domain.ShardID, bases []*backup.Base, chosen cut) (last state, err error) {
	defer store.Recover(&err)
	if len(bases) == 0 {
		return last, errors.New("it has no sound backup")
	}
	place, err := backup.OpenPlace(s.From)
	if err != nil {
		return last, err
	}
	r := &remains{id: id}
	err = s.addRuns(r, place, bases, nil)
	for _, c := range r.courses {
		end, failed := s.exportOther(r, c, chosen)
		err = errors.Join(err, failed)
		if comparePoints(end.logged, last.logged) >= 0 {
			last = end
		}
	}
	if err == nil && last.part != nil {
		err = s.later.noteOpen(last.part)
	}
	return last, err
}

// choose returns the cluster that a mirror must keep to, or nothing if it may follow the one that ran last.
//
// Invariant (durability): a mirror leaves a cluster only once that is marked as replaced.
// Otherwise: a practice ships to the real cluster's place; the mirror follows it; the real cluster's region is lost.
func (c *copying) choose(ctx context.Context) (cluster string, _ error) {
	c.stranger = nil
	if c.chosen != "" {
		return c.chosen, nil
	}
	clusters, err := clustersIn(ctx, c.from)
	if err != nil {
		return "", err
	}
	for i, id := range slices.Backward(clusters) {
		mirrored, err := c.to.Mirrors(ctx, id)
		if err != nil {
			return "", err
		}
		if mirrored {
			clusters = clusters[i:]
			break
		}
	}
	for i := 0; i+1 < len(clusters); i++ {
		marks, err := c.from.ReplacedMarks(ctx, clusters[i])
		if err != nil {
			return "", err
		}
		if len(marks) == 0 {
			c.stranger = fmt.Errorf("%s has a later cluster, %s, but no restore has marked cluster %s, so the mirror keeps to that: if it is lost, give the other's --cluster-id",
				c.from, clusters[len(clusters)-1], clusters[i])
			return clusters[i], nil
		}
	}
	return "", nil
}

// clustersIn returns those of a place in the order in which they ran.
func clustersIn(ctx context.Context, place backup.Place) ([]string, error) {
	bases, err := place.Bases(ctx, "")
	bases = slices.DeleteFunc(bases, func(b *backup.Base) bool { return b.Rehearsal })
	ends := map[string]shard.Point{}
	for _, b := range bases {
		ends[b.Cluster] = laterOf(ends[b.Cluster], b.At)
	}
	return slices.SortedFunc(maps.Keys(ends), func(a, b string) int { return comparePoints(ends[a], ends[b]) }), err
}
