package changes

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/server/replay"
)

const scratchPrefix = "changes-scratch-"

// inScratch works in a new folder, so that any number of readers can share the parent. It first removes those of readers that were killed.
func inScratch(parent string, work func(replay.Scratch) error) (err error) {
	dir, err := os.MkdirTemp(parent, scratchPrefix)
	if err != nil {
		return errors.Join(err, errors.New("name a folder that can be written in --scratch"))
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	lock, err := vfs.Default.Lock(filepath.Join(dir, "LOCK"))
	if err != nil {
		return err
	}
	defer lock.Close()
	others, _ := os.ReadDir(parent) // this only gives room back
	for _, other := range others {
		if strings.HasPrefix(other.Name(), scratchPrefix) {
			removeIfAbandoned(filepath.Join(parent, other.Name()))
		}
	}
	return replay.InScratch(filepath.Join(dir, "work"), work)
}

// removeIfAbandoned leaves a folder that has no work, since its reader may be about to lock it.
func removeIfAbandoned(dir string) {
	if _, err := os.Stat(filepath.Join(dir, "work")); err != nil {
		return
	}
	if lock, err := vfs.Default.Lock(filepath.Join(dir, "LOCK")); err == nil {
		defer lock.Close()
		_ = os.RemoveAll(dir) // the next reader tries again
	}
}
