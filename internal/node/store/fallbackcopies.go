package store

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// copiesDir, in FallbacksDir, has the fallbacks that are being copied from another replica.
const copiesDir = "arriving"

// A FallbackFile is a file of some fallback, as one replica lists it for another.
type FallbackFile struct {
	Path string `json:"path"` // within FallbacksDir
	Size int64  `json:"size"`
	// Same, if set, is the path of an earlier one that is the same file, so that it need only be linked.
	Same string `json:"same,omitempty"`
}

// ListFallbacks returns the files of some fallbacks, but for their notes. Like the rest of this file, any goroutine may call it.
func (s *Store) ListFallbacks(fallbacks []Fallback) (files []FallbackFile, err error) {
	type listed struct {
		path string
		info fs.FileInfo
	}
	byName := map[string][]listed{}
	for _, f := range fallbacks {
		err = errors.Join(err, fs.WalkDir(os.DirFS(s.path(FallbacksDir)), filepath.Base(f.path(s.Dir)), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || entry.Name() == noteFile {
				return err
			}
			info, err := entry.Info()
			if err != nil {
				return err
			}
			file, namesakes := FallbackFile{Path: path, Size: info.Size()}, byName[entry.Name()]
			if i := slices.IndexFunc(namesakes, func(l listed) bool { return os.SameFile(l.info, info) }); i >= 0 {
				file.Same = namesakes[i].path
			}
			byName[entry.Name()] = append(namesakes, listed{path, info})
			files = append(files, file)
			return nil
		}))
	}
	return files, err
}

// ReadFallback fills a buffer from a listed file.
func (s *Store) ReadFallback(path string, into []byte, at int64) error {
	file, err := os.OpenInRoot(s.path(FallbacksDir), path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.ReadFull(io.NewSectionReader(file, at, int64(len(into))), into)
	return err
}

// WriteArriving stores part of a file that another replica has listed, and syncs it with its last. One that has a Same needs no content.
func (s *Store) WriteArriving(f FallbackFile, content []byte, at int64) error {
	root, err := os.OpenRoot(s.path(FallbacksDir))
	if err != nil {
		return err
	}
	defer root.Close()
	path := filepath.Join(copiesDir, f.Path)
	if err := root.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	if f.Same != "" {
		return root.Link(filepath.Join(copiesDir, f.Same), path)
	}
	file, err := root.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, at)
	if err == nil && at+int64(len(content)) == f.Size {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// AdoptArriving gives a fallback whose files have arrived its note, and makes it the replica's own at one stroke.
func (s *Store) AdoptArriving(f Fallback) error {
	own := f.path(s.Dir)
	if _, err := os.Stat(own); err == nil { // from an earlier copy
		return nil
	}
	name := filepath.Base(own)
	arrived := filepath.Join(s.Dir, FallbacksDir, copiesDir, name)
	note, err := json.Marshal(f)
	if err != nil {
		return err
	}
	if err := s.WriteArriving(FallbackFile{Path: filepath.Join(name, noteFile), Size: int64(len(note))}, note, 0); err != nil {
		return err
	}
	links := filepath.Join(arrived, linksDir) // which may have no file
	if err := errors.Join(os.MkdirAll(links, 0o700), SyncDir(s.FS, links), SyncDir(s.FS, filepath.Join(arrived, stateDir)), SyncDir(s.FS, arrived)); err != nil {
		return err
	}
	return errors.Join(os.Rename(arrived, own), SyncDir(s.FS, s.path(FallbacksDir)))
}

// DropArriving removes what is left of a copy.
func (s *Store) DropArriving() error {
	return os.RemoveAll(filepath.Join(s.Dir, FallbacksDir, copiesDir))
}
