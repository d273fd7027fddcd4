package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"syscall"
)

// A folder is a store with a file for each object.
type folder string

func (f folder) put(_ context.Context, o Object, _ []byte, content io.Reader) error {
	root, err := os.OpenRoot(string(f))
	if err != nil {
		return err
	}
	defer root.Close()
	err = create(root, o.Name, content)
	// Each folder on the way may be new, and must be synced for the file to be found after a power cut.
	for name := o.Name; err == nil && name != "."; name = path.Dir(name) {
		err = syncFolder(root, path.Dir(name))
	}
	switch {
	case errors.Is(err, fs.ErrExist):
		return ErrExists
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

// create gives a file its name only once it is whole, since an export reads whatever it finds. A crash may leave half a draft.
// Only the one who has made a name's draft looks for that name and takes it, so nothing is written over.
func create(root *os.Root, name string, content io.Reader) error {
	if err := root.MkdirAll(path.Dir(name), 0o750); err != nil {
		return err
	}
	draft := name + ".draft"
	file, err := root.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o440)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	err = errors.Join(err, file.Sync(), file.Close())
	if err == nil {
		err = renameUnlessTaken(root, draft, name)
	}
	if err != nil {
		_ = root.Remove(draft) // only to give the room back
	}
	return err
}

func renameUnlessTaken(root *os.Root, draft, name string) error {
	switch _, err := root.Lstat(name); {
	case err == nil:
		return fs.ErrExist
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return root.Rename(draft, name)
}

func syncFolder(root *os.Root, name string) error {
	dir, err := root.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (f folder) open(name string) (*os.File, error) {
	root, err := os.OpenRoot(string(f))
	if err != nil {
		return nil, err
	}
	defer root.Close()
	file, err := root.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrMissing
	}
	return file, err
}

func (f folder) get(_ context.Context, name string, offset, length int64, to io.Writer) error {
	file, err := f.open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	var part io.Reader = file
	if length != whole {
		part = io.LimitReader(io.NewSectionReader(file, offset, length), length) // which tells Copy how small a buffer will do
	}
	_, err = io.Copy(to, part)
	return err
}

func (f folder) list(ctx context.Context) (objects []Object, _ error) {
	err := fs.WalkDir(os.DirFS(string(f)), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			objects = append(objects, Object{Name: name, Size: info.Size()})
		} else if !errors.Is(err, fs.ErrNotExist) { // it may have been a draft
			return err
		}
		return ctx.Err()
	})
	return objects, err
}
