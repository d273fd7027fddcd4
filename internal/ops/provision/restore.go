package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// replacedFile, in a cluster's folder, names the cluster that has replaced it.
//
// Invariant (exclusion): a folder is replaced at most once. Otherwise: B replaces A,
// B is lost, C replaces A too, and C issues B's tokens again.
const replacedFile = "REPLACED"

// A Restore says how a new cluster starts from a backup. A backup cannot know what
// has been restored since it was taken, so exactly one of the last three must be set.
type Restore struct {
	// Backup is the backup's folder.
	Backup string
	// Replaces is the folder of the cluster that ran last. The new one begins at the next generation.
	Replaces string
	// Generation is the operator's word, for when that folder is lost.
	Generation domain.Generation
	// Rehearsal makes a cluster that replaces nothing, and so grants no leases.
	Rehearsal bool
}

// InitFromBackup is Init for a cluster that starts from a backup.
func InitFromBackup(dir string, config *clusterfile.Config, r Restore) (*Folder, error) {
	if r.Backup == "" {
		return nil, errors.New("--replaces and --generation are for a restore: name the backup with --restore")
	}
	if err := checkEmpty(dir); err != nil {
		return nil, err
	}
	m, err := backup.Verify(r.Backup)
	if err != nil {
		return nil, err
	}
	generation, err := r.generation(m)
	if err != nil {
		return nil, err
	}
	config.Restore = &clusterfile.Restore{Backup: m.ID, Origin: m.Origin, FirstGeneration: generation, Rehearsal: r.Rehearsal}
	if err := errors.Join(m.Fits(config), config.Check()); err != nil {
		return nil, err
	}
	// The mark comes first, so that no crash leaves a new cluster beside an unmarked old one.
	if r.Replaces != "" {
		if err := markReplaced(r.Replaces, dir, config); err != nil {
			return nil, err
		}
	}
	return Init(dir, config)
}

func (r Restore) generation(m *backup.Manifest) (domain.Generation, error) {
	replaces, given := r.Replaces != "", r.Generation != 0
	switch {
	case r.Rehearsal && !replaces && !given:
		return m.Generation + 1, nil
	case r.Rehearsal || replaces == given:
		return 0, errors.New("the new cluster's fencing tokens must be above all earlier ones, and a backup cannot know those: " +
			"give either --replaces with the folder of the cluster that ran last or, only if that is lost, " + backup.GenerationAdvice)
	case given:
		return r.Generation, nil
	}
	old, err := Open(r.Replaces)
	if err != nil {
		return 0, fmt.Errorf("--replaces: %w", err)
	}
	taken, err := old.lastTaken()
	if err != nil {
		return 0, fmt.Errorf("--replaces: %w", err)
	}
	last := max(taken, old.Config.FirstGeneration())
	var wrong string
	switch config := old.Config; {
	case config.Rehearsal():
		wrong = "a rehearsal"
	case config.Origin() != m.Origin:
		wrong = "a cluster that has nothing to do with this backup"
	case last < m.Generation:
		wrong = "a cluster that is older than the backup's"
	default:
		return last + 1, nil
	}
	return 0, fmt.Errorf("%s holds %s: give --replaces the folder of the cluster that ran last", r.Replaces, wrong)
}

// markReplaced fails if the folder has been marked already, so of two restores at once only one goes on.
func markReplaced(oldDir, newDir string, config *clusterfile.Config) error {
	newDir, err := filepath.Abs(newDir)
	if err != nil {
		return err
	}
	successor := fmt.Sprintf("cluster %s, of generation %d, in %s\n", config.ID, config.FirstGeneration(), newDir)
	if err := createOnce(filepath.Join(oldDir, replacedFile), successor); err != nil {
		return fmt.Errorf("mark the old cluster as replaced: %w", err)
	}
	return nil
}

func checkNotReplaced(dir string) error {
	successor, err := os.ReadFile(filepath.Join(dir, replacedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return fmt.Errorf("the cluster in %s has been replaced by %s: use that folder. If it is lost, restore with %s",
		dir, strings.TrimSpace(string(successor)), backup.GenerationAdvice)
}
