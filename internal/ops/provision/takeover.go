package provision

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// A mirror keeps only its newest points.
//
// Invariant (durability): a new cluster starts from one of those only if the mirror has been ended, and otherwise from a copy.

var errMirrorGoesOn = errors.New("the mirror cannot be marked as ended")

func (r Restore) endMirror(ctx context.Context, mirror *backup.Place, cluster string) error {
	if err := mirror.EndMirror(ctx, cluster); err != nil && backup.IsPlace(r.Backup) {
		return errors.Join(errMirrorGoesOn, err)
	}
	return nil
}

// catchUp gives a mirror that is to be read whatever its first place has besides, if that answers. It returns a warning if it cannot.
func (s *survey) catchUp(ctx context.Context, r Restore) string {
	first, mirror := s.find(oldBackups), s.find(named)
	if first == nil || first.unread != nil || mirror == nil || !mirror.mirror || r.copyOf != nil {
		return ""
	}
	err := salvage.CatchUp(ctx, first.Place, mirror.Place, r.Cluster)
	_, _ = mirror.watch.Look(ctx) // or else those logs would pass for new ones, which costs a second reading
	if err != nil {
		return fmt.Sprintf("%s may have later payments, which could not be copied to the mirror: %v. To keep them, recover again from there.\n", first, err)
	}
	return ""
}

// initFromCopy first makes an ordinary backup of the mirror's point, beside the new folder.
func (r Restore) initFromCopy(ctx context.Context, dir string, config *clusterfile.Config) (_ *Folder, err error) {
	copied := filepath.Clean(dir) + "-point-" + config.ID
	o := salvage.Options{From: r.Backup, Until: r.Until, Cluster: r.Cluster, To: copied, Scratch: copied + ".salvage-scratch", CopyHistory: r.History == Copy}
	o.Keys, err = backup.ReadKeys(r.Key)
	if err := errors.Join(err, Inform(&o, r.Replaces)); err != nil {
		return nil, err
	}
	o.Last.Archive = config.Archive
	report, err := salvage.Run(ctx, o)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%v, so its point must be copied: %w", errMirrorGoesOn, err), os.RemoveAll(copied))
	}
	r.SalvagedFrom = r.Backup
	r.Backup = copied
	r.Until = time.Time{}
	r.Cluster = ""
	r.copyOf = report.Replay
	return Recover(ctx, dir, config, r, nil)
}
