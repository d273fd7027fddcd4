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
type disk struct{ *vfs.MemFS }

func newDisk() disk { return disk{vfs.NewCrashableMem()} }

// synced returns what a power loss would leave, at least.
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
		io.ReadFull(f, into[path])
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

// cached returns what the next process finds. What was appended to a file and not synced is there, and still not synced.
func (d disk) cached() disk {
	files, tails := d.image(), image{}
	for path, synced := range d.synced().image() {
		if written := files[path]; len(written) > len(synced) && bytes.HasPrefix(written, synced) {
			files[path], tails[path] = synced, written
		}
	}
	next := files.disk()
	for path, written := range tails {
		f, err := next.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		must(err)
		_, err = f.Write(written)
		must(errors.Join(err, f.Close()))
	}
	return next
}

// torn returns what a power loss leaves if that fraction of each file's unsynced tail had reached the platter.
func (d disk) torn(fraction float64) disk {
	files, written := d.synced().image(), d.image()
	for path, synced := range files {
		if tail := len(written[path]) - len(synced); tail > 0 {
			files[path] = written[path][:len(synced)+int(fraction*float64(tail))]
		}
	}
	return files.disk()
}

// corrupt flips a bit, that far through the newest file that matches a pattern.
func (files image) corrupt(pattern string, fraction float64) image {
	for _, path := range slices.Backward(slices.Sorted(maps.Keys(files))) {
		if matches, _ := filepath.Match(pattern, strings.TrimPrefix(path, dataDir+"/")); matches && len(files[path]) > 0 {
			files[path][int(fraction*float64(len(files[path])))] ^= 0x10
			break
		}
	}
	return files
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
