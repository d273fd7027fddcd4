package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tollgate-clearing/tollgate/internal/base/exactname"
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
	return err == nil || filepath.Base(dir) == damagedDir || exactname.Scan(filepath.Base(dir), olderDamagedDir, new(uint))
}

// Parts are the names in a data folder that make up its store. The label is last, since it makes the rest count.
var Parts = []string{logDir, stateDir, arrivedDir, labelFile}

// In returns the options for another folder of the same replica.
func (o Options) In(dir string) Options {
	o.Dir = dir
	return o
}

// Empty sets aside what a closed store holds.
func Empty(o Options) error { return whileLocked(o, (*Store).setAside) }

// Replace does that too, and moves in another that is on the same disk. If it is cut short, the folder counts as empty.
func Replace(o Options, with string) error {
	return whileLocked(o, func(s *Store) {
		s.setAside()
		for _, name := range []string{logDir, stateDir, labelFile} {
			s.check("move "+name+" in", s.FS.Rename(s.FS.PathJoin(with, name), s.path(name)))
			s.syncDir(s.Dir)
		}
	})
}

func whileLocked(o Options, change func(*Store)) (err error) {
	s, err := lockStore(o)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	defer Recover(&err)
	change(s)
	return nil
}
