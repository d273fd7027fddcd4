package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/shipper"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A Keeper is the place as one shard's leader uses it: a shipper.Place.
type Keeper struct {
	place      Place
	like       Base // what all its bases have in common
	settings   clusterfile.Backups
	recipients Recipients

	// Both belong to PutLog.
	compressor *zstd.Encoder
	encoded    []byte
}

// NewKeeper does not contact the place.
func NewKeeper(config *clusterfile.Config, id domain.ShardID) (_ *Keeper, err error) {
	k := &Keeper{settings: config.Backups,
		like: Base{Source: Source{config.ID, id}, Shards: config.Topology().Sharding().Founded, Origin: config.Origin(), Recipients: config.Backups.Recipients}}
	k.place, k.recipients, err = open(config.Backups)
	if err != nil {
		return nil, err
	}
	k.compressor, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	return k, err
}

// For returns the keeper as it would be with some recipients. Only one of the two may be in PutLog at a time.
func (k *Keeper) For(recipients []string) (_ *Keeper, err error) {
	if slices.Equal(recipients, k.like.Recipients) {
		return k, nil
	}
	other := &Keeper{place: k.place, like: k.like, settings: k.settings, compressor: k.compressor}
	other.like.Recipients = recipients
	other.recipients, err = ParseRecipients(recipients)
	return other, err
}

// CheckSettings fails where NewKeeper would, unless there is no place.
func CheckSettings(settings clusterfile.Backups) (err error) {
	if settings.Address != "" {
		_, _, err = open(settings)
	}
	return err
}

func open(settings clusterfile.Backups) (Place, Recipients, error) {
	place, err := OpenPlace(settings.Address)
	if err != nil {
		return place, nil, fmt.Errorf("the place for backups: %w", err)
	}
	recipients, err := ParseRecipients(settings.Recipients)
	return place, recipients, err
}

// PutLog is for one goroutine at a time. It leaves repeats to the shipper, which reports each failure.
func (k *Keeper) PutLog(ctx context.Context, piece *shipper.Piece) error {
	k.encoded = codec.Append(k.encoded[:0], piece)
	content, err := k.recipients.seal(k.compressor.EncodeAll(k.encoded, nil))
	if err == nil {
		_, err = k.place.putOnce(ctx, k.like.logStem(k.logOf(piece)), content)
	}
	return err
}

// logOf names the keys only once no release may run that would pass over such a name.
func (k *Keeper) logOf(piece *shipper.Piece) Log {
	l := Log{Span: piece.Span, Sealed: k.like.Sealed()}
	var first shard.Entry
	if l.Sealed && len(piece.Entries) > 0 && codec.Decode(piece.Entries[0], &first) == nil && first.Version >= version.Fourth {
		l.keys = keysName(k.like.Recipients)
	}
	return l
}

// PutBase stores the shard's rows, and asks for those of its segments that the place lacks.
func (k *Keeper) PutBase(ctx context.Context, rows Chunks, segments Segments) error {
	earlier, err := k.place.basesIn(ctx, k.like.folder("bases"))
	if err != nil {
		return err
	}
	like := k.like
	if len(earlier) > 0 {
		like.History = earlier[len(earlier)-1].History
	}
	return k.place.PutBase(ctx, like, rows, segments)
}

// logsCompared is about a page of a listing. A shard that has forgotten nothing is only a few logs behind the place.
const logsCompared = 900

// EndOfLogs goes by their names.
func (k *Keeper) EndOfLogs(ctx context.Context, life domain.Generation, since domain.IDTime) (end shard.Point, _ error) {
	seen := 0
	for l, err := range k.place.Logs(ctx, k.like.Source, since) {
		if err != nil || seen == logsCompared {
			return end, err
		}
		if l.Life == life && l.To.Entries > end.Entries {
			end = l.To
			seen++
		}
	}
	return end, nil
}

// Survey goes by the objects' names and sizes. A base is due at once if it has an earlier version, or if it or a log after it has other keys.
func (k *Keeper) Survey(ctx context.Context, now shipper.Standing) (found shipper.Holdings, _ error) {
	others, lacking, err := k.othersBegin(ctx, max(now.Shards, k.like.Shards))
	if err != nil {
		return found, err
	}
	found.Lacking = lacking
	b, err := k.newestBase(ctx, now)
	if b == nil {
		return found, err
	}
	run, err := k.place.runOf(ctx, b, endOfTime)
	if err != nil {
		return found, err
	}
	found.From = max(b.At.Clock, others)
	found.End = run.openedBy(k.like.Recipients)
	if b.Version >= now.Version && run.isAllFor(k.like.Recipients) {
		found.BaseDueIn = k.settings.Interval() - now.Lease.Sub(b.Lease)
	}
	recent := max(found.End.Clock, domain.IDTime(shipper.LagsAfter.Milliseconds())).Add(-shipper.LagsAfter)
	found.Behind, err = k.othersBehind(ctx, max(now.Shards, k.like.Shards), recent)
	if err != nil {
		return found, err
	}
	found.Shared = now.Restorable
	afterHole := now.Restorable != 0 && now.Restorable.Add(closeBy) < b.At.Clock
	if afterHole || len(found.Behind) > 0 && now.Restorable > recent { // only then, since a plan lists every shard's logs
		found.Shared, err = k.newestCut(ctx)
		found.Alone = afterHole && found.Shared <= b.At.Clock
	}
	return found, err
}

// newestCut returns its id clock, or 0.
func (k *Keeper) newestCut(ctx context.Context) (domain.IDTime, error) {
	plan, err := k.place.Plan(ctx, k.like.Cluster, time.Time{})
	if errors.Is(err, ErrNoPlan) {
		return 0, nil
	}
	return plan.clock(), err
}

// othersBehind returns the other shards that have no log here which ends at a time or later.
func (k *Keeper) othersBehind(ctx context.Context, shards int, since domain.IDTime) (behind []domain.ShardID, _ error) {
	recent := make([]bool, shards)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(callsAtOnce)
	for id := range domain.ShardID(shards) {
		group.Go(func() error {
			if id == k.like.Shard {
				return nil
			}
			for _, err := range k.place.Logs(ctx, Source{k.like.Cluster, id}, since) {
				recent[id] = true
				return err
			}
			return nil
		})
	}
	err := group.Wait()
	for id := range domain.ShardID(shards) {
		if !recent[id] && id != k.like.Shard {
			behind = append(behind, id)
		}
	}
	return behind, err
}

// othersBegin returns the time by which each other shard has a base, and the shards that have none.
func (k *Keeper) othersBegin(ctx context.Context, shards int) (all domain.IDTime, lacking []domain.ShardID, _ error) {
	folder, seen := path.Join("bases", k.like.Cluster), map[domain.ShardID]bool{k.like.Shard: true}
	for o, err := range k.place.objects(ctx, folder, "") {
		if err != nil {
			return 0, nil, err
		}
		if id, clock, ours := parseBase(o); ours && !seen[id] && int(id) < shards {
			seen[id] = true
			all = max(all, clock)
		}
	}
	for id := range domain.ShardID(shards) {
		if !seen[id] {
			lacking = append(lacking, id)
		}
	}
	return all, lacking, nil
}

// newestBase returns nil if the life has none of the shard's own, or if that lacks any of its objects.
func (k *Keeper) newestBase(ctx context.Context, now shipper.Standing) (*Base, error) {
	bases, err := k.place.basesIn(ctx, k.like.folder("bases"))
	bases = slices.DeleteFunc(bases, func(b *Base) bool { return b.Set != "" || b.Life != now.Life || b.At.Clock > now.At.Clock })
	if len(bases) == 0 {
		return nil, err
	}
	b := bases[len(bases)-1]
	if whole, err := k.place.hasAllOf(ctx, b); !whole {
		return nil, err
	}
	return b, nil
}

func (p Place) hasAllOf(ctx context.Context, b *Base) (bool, error) {
	listed, present := map[string]bool{}, map[Object]bool{}
	for _, wanted := range slices.Concat(b.Rows, b.History) {
		if folder := path.Dir(wanted.Name); !listed[folder] {
			listed[folder] = true
			for o, err := range p.objects(ctx, folder, "") {
				if err != nil {
					return false, err
				}
				present[o] = true
			}
		}
		if !present[wanted] {
			return false, nil
		}
	}
	return true, nil
}
