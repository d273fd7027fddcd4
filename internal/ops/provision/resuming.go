package provision

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// madeByRestore is all that a restore writes while its folder is pending.
var madeByRestore = append([]string{clusterfile.FileName, "authority", "operator", "servers", "terminals", clusterfile.LocalArchive,
	salvage.LaterFile, salvage.ReportFile, backup.RevokedFile, unlistedFile, recordFile}, oldFiles...)

// ClearCutShort empties a folder that was to replace another and never did, so that the restore can begin again.
//
// Invariant (durability): it does so only if that other can be opened. One that is not mounted may name this as its successor.
func ClearCutShort(ctx context.Context, dir string) error {
	pending := filepath.Join(dir, pendingFile)
	oldDir, err := os.ReadFile(pending)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case len(oldDir) == 0 && !Exists(dir): // it is the first thing to be written
		return os.Remove(pending)
	case CheckNotReplaced(string(oldDir)) != nil:
		return nil // and Open finds out by which
	}
	err = Change(ctx, string(oldDir), func(*Folder) error {
		folder := os.DirFS(dir)
		if data, _ := fs.Glob(folder, "servers/*/data"); len(data) > 0 { // only a bad pattern fails
			return notEmpty(dir)
		}
		for _, name := range madeByRestore {
			drafts, _ := fs.Glob(folder, "."+name+"-*") // as above
			for _, left := range append(drafts, name) {
				if err := os.RemoveAll(filepath.Join(dir, left)); err != nil {
					return err
				}
			}
		}
		if err := syncDir(dir); err != nil {
			return err
		}
		return os.Remove(pending)
	})
	if err != nil {
		return fmt.Errorf("the restore into %s, which was to replace %s, was cut short: %w", dir, oldDir, err)
	}
	return nil
}

// CheckAsked fails unless the folder was made with each of some flags, which are as in Restore.Asked. It reports whether it can tell.
func (f *Folder) CheckAsked(flags string) (known bool, _ error) {
	r, err := f.record()
	if err != nil || r.Asked == "" {
		return false, err
	}
	for flag := range strings.Lines(flags) {
		if !slices.Contains(slices.Collect(strings.Lines(r.Asked)), flag) {
			return true, fmt.Errorf("%s is made already, and not with %s: leave that out or, to apply it, recover with --replaces %[1]s and a new --dir", f.Dir, strings.TrimSpace(flag))
		}
	}
	return true, nil
}
