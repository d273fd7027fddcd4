package salvage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// Invariant (durability): a file that is missing or damaged may be left out, but never one that could not be read. It may be sound.

// isUnread reports whether a read failed in a way that says nothing of what the file has.
func isUnread(err error) bool {
	_, ofAFile := errors.AsType[*fs.PathError](err)
	return ofAFile && !errors.Is(err, fs.ErrNotExist)
}

func explainUnread(dir string, err error) error {
	return fmt.Errorf("read %s: %w. Run this as a user who may read all of it. If that disk is failing, name a copy of what can be read, or leave it out", dir, err)
}

// checkReadable opens all that a data folder has. What looks for a replica, a marker or a fallback there cannot tell a refusal from an absence.
func checkReadable(dir string) error {
	err := filepath.WalkDir(dir+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error { // which follows a link to the folder
		switch {
		case err != nil:
		case entry.IsDir() && entry.Name() == "lost+found":
			return fs.SkipDir
		case entry.Type().IsRegular():
			err = checkOpens(path)
		case entry.Type() == fs.ModeSymlink:
			_, err = os.Stat(path)
		}
		if isUnread(err) {
			return err
		}
		return nil
	})
	if err != nil {
		return explainUnread(dir, err)
	}
	return nil
}

func checkOpens(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return file.Close()
}
