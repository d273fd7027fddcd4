package sim

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// unwritten has the offsets of the bytes whose sync has failed, by path. As on Linux, they can be
// read until the power fails, and no later sync takes them to the disk unless they are written again.
type unwritten map[string][]int

// noteFailedSync is called in place of a file's sync.
func (u unwritten) noteFailedSync(d disk, path string) {
	synced, written := image{}, image{}
	d.synced().read(path, synced)
	d.read(path, written)
	for at, b := range written[path] {
		if b != 0 && (at >= len(synced[path]) || synced[path][at] != b) {
			u[path] = append(u[path], at)
		}
	}
}

// lose returns a disk that has lost its power, without those bytes.
func (u unwritten) lose(d disk) disk {
	if len(u) == 0 {
		return d
	}
	files := d.image()
	for path, offsets := range u {
		for _, at := range offsets {
			if at < len(files[path]) {
				files[path][at] = 0
			}
		}
	}
	clear(u)
	return files.disk()
}

// A cacheFS is a process's disk. It keeps its server's unwritten bytes up to date.
type cacheFS struct {
	vfs.FS
	process *process
}

func (fs cacheFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(path, category, options...)
	if err != nil {
		return nil, err
	}
	return cacheFile{f, fs.process, path}, nil
}

func (fs cacheFS) Rename(from, to string) error {
	err := fs.FS.Rename(from, to)
	if p := fs.process; err == nil && !p.dead {
		delete(p.unwritten, to)
		if offsets := p.unwritten[from]; offsets != nil {
			p.unwritten[to] = offsets
			delete(p.unwritten, from)
		}
	}
	return err
}

type cacheFile struct {
	vfs.File
	process *process
	path    string
}

func (f cacheFile) WriteAt(data []byte, from int64) (int, error) {
	if p := f.process; !p.dead && p.unwritten[f.path] != nil {
		p.unwritten[f.path] = slices.DeleteFunc(p.unwritten[f.path], func(at int) bool { return at >= int(from) && at < int(from)+len(data) })
	}
	return f.File.WriteAt(data, from)
}
