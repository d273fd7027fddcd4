package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Copy copies the label, the log and the rows of a stopped replica into an empty folder. Its segments of history stay behind.
func Copy(from, to string) error {
	for _, name := range []string{logDir, stateDir, arrivedDir} {
		if err := os.CopyFS(filepath.Join(to, name), os.DirFS(filepath.Join(from, name))); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return vfs.Copy(vfs.Default, filepath.Join(from, labelFile), filepath.Join(to, labelFile))
}

// WasSetAside reports whether a folder holds what its server gave up, or was about to.
func WasSetAside(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, damagedFile))
	return err == nil || filepath.Base(dir) == damagedDir
}
