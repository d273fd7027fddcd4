// Package atomicfile replaces files that a running server may be reading, and makes changes to folders durable.
package atomicfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// Write replaces the file at path. A reader sees the old contents or the new,
// never a mixture, and so does the disk after a crash. Once it returns nil, the new contents are durable.
func Write(path string, data []byte, mode os.FileMode) error {
	return write(path, bytes.NewReader(data), mode)
}

// Copy is Write for a private file that may be large, in a folder that may be missing.
func Copy(path string, data io.Reader) error {
	if err := MakeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	return write(path, data, 0o600)
}

func write(path string, data io.Reader, mode os.FileMode) error {
	if err := replace(path, data, mode, (*os.File).Sync); err != nil {
		return err
	}
	if err := SyncFolder(filepath.Dir(path)); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

// WriteUnsynced is Write for a file that need not outlast a reboot. It waits for no sync.
func WriteUnsynced(path string, data []byte, mode os.FileMode) error {
	return replace(path, bytes.NewReader(data), mode, func(*os.File) error { return nil })
}

func replace(path string, data io.Reader, mode os.FileMode, sync func(*os.File) error) error {
	temp, err := os.CreateTemp(filepath.Dir(path), draftsOf(path))
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	_, err = io.Copy(temp, data)
	if err = errors.Join(err, temp.Chmod(mode), sync(temp), temp.Close()); err == nil {
		err = os.Rename(temp.Name(), path)
	}
	if err != nil {
		_ = os.Remove(temp.Name()) // tidying up
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

func draftsOf(path string) string { return "." + filepath.Base(path) + "-*" }

// Destroy removes a file if it is there, with any drafts of it that a killed Write left.
func Destroy(path string) error {
	folder := filepath.Dir(path)
	drafts, err := fs.Glob(os.DirFS(folder), draftsOf(path))
	for _, name := range append(drafts, filepath.Base(path)) {
		if failure := os.Remove(filepath.Join(folder, name)); !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return err
}

// MakeFolder makes a private folder, and any above it that are missing. Once it returns nil, those that it made are durable.
func MakeFolder(path string) error {
	path = filepath.Clean(path)
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return nil
	}
	parent := filepath.Dir(path)
	if parent != path {
		if err := MakeFolder(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncFolder(parent)
}

// SyncFolder makes a rename or a removal last. Without it, a power loss could bring the old file back.
func SyncFolder(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
