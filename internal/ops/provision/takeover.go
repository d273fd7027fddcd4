package provision

import (
	"cmp"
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

// A mirrorGoesOn is why a mirror cannot be marked as ended.
type mirrorGoesOn struct {
	error
	places  *survey
	cluster string
	// uncopied is the warning of catchUp, or empty.
	uncopied string
}

// firstIsAhead reports whether the first place is known to have a point that is no earlier than the mirror's, which could not be given that.
func (m mirrorGoesOn) firstIsAhead(ctx context.Context, until time.Time) bool {
	if m.uncopied == "" || !m.places.find(oldBackups).answers {
		return false
	}
	first, unread := m.places.find(oldBackups).Plan(ctx, m.cluster, until)
	mirrored, err := m.places.find(named).Plan(ctx, m.cluster, until)
	return unread == nil && err == nil && !first.Time.Before(mirrored.Time) // or else the warning stands
}

// catchUp gives a mirror that is to be read whatever its first place has besides. It returns a warning if it cannot.
//
// Invariant (durability): only a whole copy shows that the first place has no more. One that fails, or seems empty, may have.
func (s *survey) catchUp(ctx context.Context, r Restore) string {
	first, mirror := s.find(oldBackups), s.find(named)
	if first == nil || mirror == nil || !mirror.mirror || r.copyOf != nil {
		return ""
	}
	err := first.unread
	if first.answers {
		err = salvage.CatchUp(ctx, first.Place, mirror.Place, r.Cluster)
		_, _ = mirror.watch.Look(ctx) // or else those logs would pass for new ones, which costs a second reading
	}
	if errors.Is(err, backup.ErrNoPlan) {
		err = cmp.Or(first.unread, err) // which says that it is empty
	}
	if err != nil {
		return fmt.Sprintf("%s may have later payments, which could not be copied to the mirror: %v. To keep them, recover again from there.\n", first, err)
	}
	return ""
}

// initFromCopy first makes an ordinary backup, beside the new folder, of the mirror's point or of a later one in the first place.
func (r Restore) initFromCopy(ctx context.Context, dir string, config *clusterfile.Config, why mirrorGoesOn) (_ *Folder, err error) {
	copied := filepath.Clean(dir) + "-point-" + config.ID
	o := salvage.Options{From: r.Backup, Until: r.Until, Cluster: r.Cluster, To: copied, Scratch: copied + ".salvage-scratch", CopyHistory: r.History == Copy}
	o.Keys, err = backup.ReadKeys(r.Key)
	if err := errors.Join(err, Inform(&o, r.Replaces)); err != nil {
		return nil, err
	}
	o.Last.Archive = config.Archive
	var report *salvage.Report
	if why.firstIsAhead(ctx, r.Until) {
		first := o
		first.From = why.places.find(oldBackups).address
		first.Expected = why.cluster
		report, err = salvage.Run(ctx, first)
		if err != nil {
			why.uncopied += fmt.Sprintf("Nor could its point be read: %v.\n", err)
			report = nil
			err = os.RemoveAll(copied)
		}
	}
	if report == nil && err == nil {
		r.uncopied = why.uncopied
		report, err = salvage.Run(ctx, o)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("the mirror cannot be marked as ended, so its point must be copied: %w", err), os.RemoveAll(copied))
	}
	r.SalvagedFrom = r.Backup
	r.Backup = copied
	r.Until = time.Time{}
	r.Cluster = ""
	r.copyOf = report.Replay
	return Recover(ctx, dir, config, r, nil)
}
