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
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// replacedFile, in a cluster's folder, names the cluster that has replaced it.
//
// Invariant (exclusion): a folder is replaced at most once. Otherwise: B replaces A,
// B is lost, C replaces A too, and C issues B's tokens again.
const replacedFile = "REPLACED"

// A Restore says how a new cluster starts from a backup. A backup cannot know what
// has been restored since it was taken, so exactly one of Replaces, Generation and Rehearsal must be set.
type Restore struct {
	// Backup is the backup's folder.
	Backup string
	// Replaces is the folder of the cluster that ran last. The new one begins at the next generation.
	Replaces string
	// Generation is the operator's word, for when that folder is lost.
	Generation domain.Generation
	// Rehearsal makes a cluster that replaces nothing, and so grants no leases.
	Rehearsal bool

	// The new cluster keeps the authority of the one that it replaces, so that no terminal need be enrolled again.
	// Authority is a copy of that, for use with Generation. NewAuthority makes one instead, as after a theft.
	Authority    string
	NewAuthority bool
}

// InitFromBackup is Init for a cluster that starts from a backup.
func InitFromBackup(dir string, config *clusterfile.Config, r Restore) (*Folder, error) {
	if r.Backup == "" {
		return nil, errors.New("--replaces, --generation and the flags for the authority are for a restore: name the backup with --restore")
	}
	if err := checkEmpty(dir); err != nil {
		return nil, err
	}
	m, err := backup.Verify(r.Backup)
	if err != nil {
		return nil, err
	}
	generation, old, err := r.generation(m)
	if err != nil {
		return nil, err
	}
	config.Restore = &clusterfile.Restore{Backup: m.ID, Origin: m.Origin, FirstGeneration: generation, Rehearsal: r.Rehearsal}
	if err := errors.Join(m.Fits(config), config.Check()); err != nil {
		return nil, err
	}
	config.Restore.Gaps, err = r.gaps(m, old, generation)
	if err != nil {
		return nil, err
	}
	authority, err := r.authority(old, config.ID)
	if err != nil {
		return nil, err
	}
	config.Restore.Authority = authority.Cluster()
	// The mark comes first, so that no crash leaves a new cluster beside an unmarked old one.
	if r.Replaces != "" {
		if err := markReplaced(r.Replaces, dir, config); err != nil {
			return nil, err
		}
	}
	return fill(dir, config, authority)
}

func (r Restore) authority(old *Folder, cluster string) (*identity.Authority, error) {
	switch {
	case r.Authority != "" && (r.Generation == 0 || r.NewAuthority):
		return nil, errors.New("--authority goes with --generation, and not with --new-authority: --replaces finds the authority by itself")
	case r.Authority != "":
		return identity.LoadAuthority(r.Authority)
	case old != nil && !r.NewAuthority:
		return old.Authority, nil
	case old != nil:
		return old.Authority.Replacement(cluster)
	}
	return identity.NewAuthority(cluster)
}

// gaps returns each shard's. A cluster that ran since the backup may have committed ids from below the
// backup's floor, if it began from an older backup. So its gaps count too, or all times if they are not known.
func (r Restore) gaps(m *backup.Manifest, old *Folder, first domain.Generation) (all []domain.Gaps, err error) {
	var lastRestore domain.Generation
	if old != nil {
		lastRestore, err = old.lastTaken(endsGap)
		if err != nil {
			return nil, fmt.Errorf("--replaces: %w", err)
		}
	}
	for shard, floor := range m.Floors {
		gaps := m.Gaps[shard]
		if old != nil {
			gaps = gaps.With(old.Config.Gaps(domain.ShardID(shard)).Until(lastRestore)...)
		} else if first > m.Generation+1 {
			floor = 0
		}
		all = append(all, gaps.With(domain.Gap{From: floor, To: domain.IDTimeAt(first, 0)}))
	}
	return all, nil
}

// generation returns the new cluster's first, and the folder that it replaces, if that is known.
func (r Restore) generation(m *backup.Manifest) (domain.Generation, *Folder, error) {
	replaces, given := r.Replaces != "", r.Generation != 0
	switch {
	case r.Rehearsal && !replaces && !given:
		return m.Generation + 1, nil, nil
	case r.Rehearsal || replaces == given:
		return 0, nil, errors.New("the new cluster's fencing tokens must be above all earlier ones, and a backup cannot know those: " +
			"give either --replaces with the folder of the cluster that ran last or, only if that is lost, " + backup.GenerationAdvice)
	case given:
		return r.Generation, nil, nil
	}
	old, err := Open(r.Replaces)
	if err != nil {
		return 0, nil, fmt.Errorf("--replaces: %w", err)
	}
	taken, err := old.lastTaken("")
	if err != nil {
		return 0, nil, fmt.Errorf("--replaces: %w", err)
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
		return last + 1, old, nil
	}
	return 0, nil, fmt.Errorf("%s holds %s: give --replaces the folder of the cluster that ran last", r.Replaces, wrong)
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
