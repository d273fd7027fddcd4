package sim

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const dataDir = "/data"

// A disk is a file system that knows what has been synced.
//
// Cloning a MemFS can deadlock with its Lock. Here only a thread that has the turn calls either, so they never overlap.
type disk struct{ *vfs.MemFS }

func newDisk() disk { return disk{vfs.NewCrashableMem()} }

// synced returns the least that a power loss would leave.
func (d disk) synced() disk { return disk{d.CrashClone(vfs.CrashCloneCfg{})} }

// An image is the contents of a disk's files, by path.
type image map[string][]byte

func (d disk) image() image {
	files := image{}
	d.read(dataDir, files)
	return files
}

// read skips what vanishes under it: Pebble deletes obsolete files in the background.
func (d disk) read(path string, into image) {
	info, err := d.Stat(path)
	if err != nil {
		return
	}
	if info.IsDir() {
		names, _ := d.List(path)
		for _, name := range names {
			d.read(d.PathJoin(path, name), into)
		}
	} else if f, err := d.Open(path); err == nil {
		into[path] = make([]byte, info.Size())
		_, _ = io.ReadFull(f, into[path]) // from memory
		f.Close()
	}
}

// disk returns a disk that holds the image, synced.
func (files image) disk() disk {
	d := newDisk()
	for path, contents := range files {
		must(d.MkdirAll(d.PathDir(path), 0o700))
		f, err := d.Create(path, vfs.WriteCategoryUnspecified)
		must(err)
		_, err = f.Write(slices.Clone(contents))
		must(err)
		must(f.Close())
	}
	return disk{d.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})}
}

// unsynced visits the files that have been added to since their last sync, in
// order. Their first stable bytes are durable; after those a file held only zeros, or nothing.
func unsynced(synced, written image, visit func(path string, stable int)) {
	for _, path := range slices.Sorted(maps.Keys(synced)) {
		if stable := used(synced[path]); bytes.HasPrefix(written[path], stable) && len(used(written[path])) > len(stable) {
			visit(path, len(stable))
		}
	}
}

func used(contents []byte) []byte { return bytes.TrimRight(contents, "\x00") }

// cached returns the disk as a killed process leaves it. What was added to a file
// and not synced is there, and a power loss can still take it.
func (d disk) cached() disk {
	synced, written := d.synced().image(), d.image()
	// A file that is synced under the name that it had in an arriving snapshot's folder is not the one whose path it has taken.
	for path, contents := range written {
		if arrived, renamed := synced[strings.Replace(path, "/state/", "/state.arrived/", 1)]; renamed && bytes.Equal(arrived, contents) {
			synced[path] = contents
		}
	}
	files := maps.Clone(written)
	unsynced(synced, written, func(path string, _ int) { files[path] = synced[path] })
	next := files.disk()
	unsynced(synced, written, func(path string, _ int) {
		f, err := next.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		must(err)
		_, err = f.Write(written[path])
		must(errors.Join(err, f.Close()))
	})
	return next
}

// torn returns what a power loss leaves if, of what was not synced, only the part between two fractions was written.
func (d disk) torn(from, to float64) disk {
	files, written := d.synced().image(), d.image()
	unsynced(files, written, func(path string, stable int) {
		tail := float64(len(used(written[path])) - stable)
		first, end := stable+int(from*tail), stable+int(to*tail)
		files[path] = append(files[path], make([]byte, max(0, end-len(files[path])))...)
		copy(files[path][first:], written[path][first:end])
	})
	return files.disk()
}

// matching returns the paths of the files that match a pattern and are not empty, in order.
func (files image) matching(pattern string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(path string) bool {
		matches, _ := filepath.Match(dataDir+"/"+pattern, path)
		return !matches || len(used(files[path])) == 0
	})
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
