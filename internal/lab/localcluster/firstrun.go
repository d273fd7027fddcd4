package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// A lasting folder has provision.FirstRunFile from before it is made until its servers have been filled and
// activated. While that is there, a start goes on from where the last one stopped. The file names the backup, if any.
//
// Invariant (durability): only that file lets a start format a data folder. An empty folder may be a lost disk.

// Unfinished reports whether the first start of the cluster in dir was cut short.
func Unfinished(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, provision.FirstRunFile))
	return err == nil
}

// createLasting is create for a folder that is to be kept.
func (c *Cluster) createLasting(ctx context.Context) (err error) {
	backup := c.options.Restore.Backup
	if backup != "" {
		backup, err = clusterfile.Absolute(backup)
		if err != nil {
			return err
		}
	}
	if begun, _ := os.ReadFile(filepath.Join(c.options.Dir, provision.FirstRunFile)); len(begun) > 0 && backup == "" { // a new folder has no such file
		return fmt.Errorf("a restore of %s into %s was cut short before it had noted its settings: give the same flags again", begun, c.options.Dir)
	}
	if err := provision.ClearForFirstRun(c.options.Dir); err != nil {
		return err
	}
	if err := atomicfile.MakeFolder(c.options.Dir); err != nil {
		return err
	}
	if err := atomicfile.Write(filepath.Join(c.options.Dir, provision.FirstRunFile), []byte(backup), 0o600); err != nil {
		return err
	}
	if err := c.create(ctx); err != nil {
		return errors.Join(err, c.endFirstRun())
	}
	return nil
}

// resumeFirstRun reports whether the last start was the first, and was cut short.
func (c *Cluster) resumeFirstRun() (bool, error) {
	backup, err := os.ReadFile(filepath.Join(c.options.Dir, provision.FirstRunFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if c.options.Restore.Backup == "" {
		c.options.Restore.Backup = string(backup)
	}
	return true, err
}

func (c *Cluster) endFirstRun() error {
	if c.options.Dir == "" {
		return nil
	}
	return errors.Join(os.Remove(filepath.Join(c.options.Dir, provision.FirstRunFile)), atomicfile.SyncFolder(c.options.Dir))
}
