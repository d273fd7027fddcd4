package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
)

// A Life is a cluster, from its founding or one of its restores on. It is zero if it is not known.
//
// Invariant (durability): what a restore says it has lost, and whom it lets in, comes from comparing its own point with the last
// life that served. No earlier restore's conclusion is taken over, since that was about another point or another life.
type Life struct {
	Cluster string `json:"cluster"`
	// Restored is the generation that followed the restore, or 0.
	Restored domain.Generation `json:"restored"`
}

func (l Life) has(m *backup.Manifest) bool {
	return m.Cluster == l.Cluster && m.Generation >= l.Restored
}

// LastLife returns the last that may have served: the folder's own or, if that was never activated, the one before.
func (f *Folder) LastLife() (life Life, _ error) {
	if begun, err := f.ActivationBegun(); err != nil {
		return life, err
	} else if begun || f.Config.Restore == nil {
		restored, err := f.lastTaken(endsGap)
		return Life{f.Config.ID, restored}, err
	}
	r, err := f.record()
	return r.Follows, err
}

// noteLosses gives a new folder what a salvage or a replay exported, and as much of its report as still holds.
func (f *Folder) noteLosses(s source, last Life) error {
	later := filepath.Join(f.Dir, salvage.LaterFile)
	err := vfs.Copy(vfs.Default, filepath.Join(s.notes, salvage.LaterFile), later)
	if err == nil {
		err = os.Chmod(later, 0o600)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	report, err := os.ReadFile(filepath.Join(s.notes, salvage.ReportFile))
	if errors.Is(err, fs.ErrNotExist) || s.Salvage == nil {
		report = []byte(allIsLost)
	} else if err != nil {
		return err
	}
	var text strings.Builder
	for line := range strings.Lines(string(report)) {
		if !strings.HasPrefix(line, "Nothing is lost") { // as a salvage by an earlier release may say
			text.WriteString(line)
		}
	}
	switch {
	case last.Cluster == "":
		fmt.Fprintln(&text, "If any cluster ran after that, all that it confirmed is lost.")
	case !last.has(s.Manifest):
		fmt.Fprintf(&text, "Cluster %s ran after that, from generation %d on, and all that it confirmed is lost.\n", last.Cluster, last.Restored)
		if last.Restored > s.Generation+1 {
			fmt.Fprintf(&text, "So is all that any other cluster confirmed after generation %d.\n", s.Generation)
		}
	}
	text.WriteString(s.warnings)
	return atomicfile.Write(filepath.Join(f.Dir, salvage.ReportFile), []byte(text.String()), 0o600)
}

const allIsLost = "Everything after the backup is lost.\n"

// DescribeRestore says what a restored cluster may have lost, and where its history is.
func (f *Folder) DescribeRestore() string {
	losses, err := os.ReadFile(filepath.Join(f.Dir, salvage.ReportFile))
	if err != nil {
		losses = []byte(allIsLost)
	}
	history := "Each server gets all of its shard's history.\n"
	if f.Config.Restore.Archived != nil {
		history = "Archived history stays where it is: never delete the old cluster's objects from the archive.\n"
	}
	if len(f.recorded().Marks) > 0 {
		history += "The old cluster's place could not be marked, so nothing would stop an old server that still runs. The new servers keep trying.\n"
	}
	return string(losses) + history
}
