package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A Summary describes a cut that a place can restore.
type Summary struct {
	Cluster    string            `json:"cluster"`
	Generation domain.Generation `json:"generation"`
	Shards     int               `json:"shards"`
	Time       time.Time         `json:"time"`
	Bytes      int64             `json:"bytes"`
	Encrypted  bool              `json:"encrypted"`
}

// Summary describes the plan's cut.
func (p Plan) Summary() Summary {
	s := Summary{Cluster: p.Shards[0].Cluster, Shards: len(p.Shards), Time: p.Time}
	for _, r := range p.Shards {
		s.Generation = max(s.Generation, r.Generation)
		s.Encrypted = s.Encrypted || r.Sealed()
	}
	for _, o := range p.objects() {
		s.Bytes += o.Bytes
	}
	return s
}

func (p Plan) objects() (all []Object) {
	for _, r := range p.Shards {
		all = slices.Concat(all, r.Rows, r.History)
		for _, l := range r.Logs {
			all = append(all, l.Object)
		}
	}
	return all
}

// Check reads every base, and every object that each cluster's newest cut needs, against its checksum. It needs no key.
func (p Place) Check(ctx context.Context) (sound []Summary, failures error) {
	bases, damage, err := p.readBases(ctx, "bases", func(*Base) bool { return true })
	if err != nil {
		return nil, err
	}
	failures = errors.Join(damage...)
	if len(bases) == 0 && failures == nil {
		return nil, fmt.Errorf("%s holds no backup", p)
	}
	for _, b := range slices.CompactFunc(bases, func(a, b *Base) bool { return a.Cluster == b.Cluster }) {
		plan, err := p.Plan(ctx, b.Cluster, time.Time{})
		if err == nil {
			err = p.checkAll(ctx, plan.objects())
		}
		if err == nil {
			sound = append(sound, plan.Summary())
		} else {
			failures = errors.Join(failures, fmt.Errorf("cluster %s: %w", b.Cluster, err))
		}
	}
	return sound, failures
}

// CheckHistory reads a base's segments after one. It returns a DamagedBase if any will never be read.
func (p Place) CheckHistory(ctx context.Context, b *Base, after uint64) error {
	return b.blame(p.checkAll(ctx, b.History[min(after, uint64(len(b.History))):]))
}

func (p Place) checkAll(ctx context.Context, objects []Object) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(callsAtOnce)
	for _, o := range objects {
		group.Go(func() error {
			_, err := p.get(ctx, o)
			return err
		})
	}
	return group.Wait()
}
