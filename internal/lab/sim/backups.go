package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/shipper"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// backupPlace is the archive's place whose faults the backups share.
const backupPlace = "east"

// heldBackups are what the place has of one shard.
type heldBackups struct {
	bases []base
	logs  []shipper.Span
}

type base = shipper.Standing

func (w *world) backupsOf(id domain.ShardID) *heldBackups {
	if w.backups == nil {
		w.backups = make([]heldBackups, w.shards)
	}
	return &w.backups[id]
}

// endOfRun returns how far the logs follow a base.
func (h *heldBackups) endOfRun(b base) shard.Point {
	for end := b.At; ; {
		next := slices.IndexFunc(h.logs, func(s shipper.Span) bool { return s.Continues(b.Life, end) })
		if next < 0 {
			return end
		}
		end = h.logs[next].To
	}
}

// newest returns the zero base if there is none.
func (h *heldBackups) newest() (newest base) {
	for _, b := range h.bases {
		if b.At.Entries > newest.At.Entries {
			newest = b
		}
	}
	return newest
}

// backups is that place as one process reaches it.
type backups struct{ archive }

func (p *process) backups() node.Backups {
	if !p.world.ships {
		return nil
	}
	return backups{archive{p}}
}

// put may fail after it has taken effect, as a request does whose answer is lost.
func (b backups) put(ctx context.Context, effect func(*heldBackups)) error {
	p, err := b.reach(ctx, backupPlace)
	if err == nil && p.full {
		return errors.New("the place is full")
	}
	if err == nil || errors.Is(err, context.DeadlineExceeded) && !b.dead && b.world.chance(0.3) {
		effect(b.world.backupsOf(b.shard))
	}
	return err
}

func (b backups) PutLog(ctx context.Context, piece *shipper.Piece) error {
	return b.put(ctx, func(h *heldBackups) {
		b.world.oracle.checkPiece(b.world.oracle.truths[b.world.oracle.forebear(b.shard)], piece)
		h.logs = append(h.logs, piece.Span)
	})
}

func (b backups) PutBase(ctx context.Context, view node.CutView) (err error) {
	defer store.Recover(&err)
	return b.put(ctx, func(h *heldBackups) {
		h.bases = append(h.bases, base{Life: shard.CatalogueOf(view).Lives.Current(), Version: shard.VersionOf(view), At: shard.PointOf(view)})
		b.world.counts["bases taken"]++
	})
}

func (b backups) EndOfLogs(ctx context.Context, life domain.Generation, since domain.IDTime) (end shard.Point, _ error) {
	if _, err := b.reach(ctx, backupPlace); err != nil {
		return end, err
	}
	for _, l := range b.world.backupsOf(b.shard).logs {
		if l.Life == life && l.To.Clock >= since && l.To.Entries > end.Entries {
			end = l.To
		}
	}
	return end, nil
}

func (b backups) EndOfBases(ctx context.Context, life domain.Generation, since domain.IDTime) (end shard.Point, err error) {
	_, err = b.reach(ctx, backupPlace)
	if newest := b.world.backupsOf(b.shard).newest(); newest.Life == life && newest.At.Clock >= since {
		end = newest.At
	}
	return end, err
}

func (b backups) Survey(ctx context.Context, now shipper.Standing) (found shipper.Holdings, _ error) {
	if _, err := b.reach(ctx, backupPlace); err != nil {
		return found, err
	}
	for id := range domain.ShardID(b.world.topology.Shards()) {
		if id != b.shard && len(b.world.backupsOf(id).bases) == 0 {
			found.Lacking = append(found.Lacking, id)
		}
	}
	held := b.world.backupsOf(b.shard)
	found.From = held.newest().At.Clock
	found.End = held.endOfRun(held.newest())
	if held.newest().Version >= now.Version {
		found.BaseDueIn = time.Hour
	}
	return found, nil
}

func (b backups) Expire(context.Context, shipper.Standing) error {
	b.world.counts["expiries of backups"]++
	return nil
}

// awaitBackups checks that, once the faults are over, the place comes to hold all that has been applied.
func (w *world) awaitBackups() {
	if !w.ships {
		return
	}
	for _, t := range w.oracle.truths {
		applied, held := t.Progress.Entries, w.backupsOf(t.Self)
		if !w.poll(30*time.Second, func() bool {
			return held.endOfRun(held.newest()).Entries > applied && t.Catalogue.Shipped.Restorable != 0
		}) {
			w.fail("shipping", "shard %d has applied %d entries, and the place can restore only %+v", t.Self, applied, held.endOfRun(held.newest()))
		}
	}
}

// Holds is for the mark of a restore, which no simulated place has.
func (backups) Holds() bool { return false }
