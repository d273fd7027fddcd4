package store

import (
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tollgate-clearing/tollgate/internal/base/exactname"
)

// orderedFS is the disk as Pebble sees it. Pebble creates a manifest and then a
// marker that names it, and syncs their folder only afterwards. A power failure
// in between could keep the marker alone, and the rows would be taken for damaged.
type orderedFS struct {
	vfs.FS
	halt func(error)
	// beforeTable syncs the files that a table's rows may point to.
	beforeTable func() error
	pace        *compactionPace
}

func (fs orderedFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return haltingDir{dir, fs.halt}, nil
}

// List hides the names that only begin like one of Pebble's markers. It would believe them, and remove the true one.
func (fs orderedFS) List(dir string) ([]string, error) {
	names, err := fs.FS.List(dir)
	return slices.DeleteFunc(names, func(name string) bool {
		is := func(format string) bool { return exactname.Scan(name, format, new(uint64), new(uint64)) }
		return strings.HasPrefix(name, "marker.") && !is("marker.manifest.%06d.MANIFEST-%06d") && !is("marker.format-version.%06d.%03d")
	}), err
}

// A haltingDir never tells Pebble that a sync has failed, since Pebble would panic.
type haltingDir struct {
	vfs.File
	halt func(error)
}

func (d haltingDir) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.halt(err)
	}
	return nil
}

func (fs orderedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		if err := fs.beforeTable(); err != nil {
			fs.halt(err)
		}
	}
	if strings.HasPrefix(fs.PathBase(name), "marker.manifest.") {
		dir, err := fs.OpenDir(fs.PathDir(name))
		if err != nil {
			return nil, err
		}
		if err := errors.Join(dir.Sync(), dir.Close()); err != nil {
			return nil, err
		}
	}
	file, err := fs.FS.Create(name, category)
	if err == nil && category == compactionWrites {
		file = &pacedFile{File: file, pace: fs.pace}
	}
	return file, err
}

func (fs orderedFS) Unwrap() vfs.FS { return fs.FS }
