package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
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
	servers, err := serversOwner(root) // before this can have made their folder
	if err != nil {
		return err
	}
	if err := root.MkdirAll(path.Dir(name), folderMode); err != nil {
		return err
	}
	draft := name + ".draft"
	file, err := root.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	err = errors.Join(err, giveTo(servers, root, draft), file.Sync(), file.Close())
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

// ours matches the folders of a cluster's segments, without which a listing would mislead.
// One of the whole place passes over any other that it cannot read, such as a volume's lost+found.
var ours = regexp.MustCompile(`^(\.|[0-9a-f]{16}(/shard-\d+|/heads)?)$`)

func (f folder) list(ctx context.Context, folder, after string, visit func(Object) bool) error {
	if _, err := os.Stat(string(f)); err != nil {
		return err
	}
	return walk(ctx, os.DirFS(string(f)), folder, after, visit)
}

func walk(ctx context.Context, files fs.FS, folder, after string, visit func(Object) bool) error {
	return fs.WalkDir(files, folder, func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil && folder == "." && !ours.MatchString(name):
			return nil
		case err != nil:
			return unlessGone(err)
		case entry.IsDir() && name != folder && name < after && !strings.HasPrefix(after, name+"/"):
			return fs.SkipDir
		case entry.IsDir() || name <= after:
			return nil
		}
		info, err := entry.Info()
		if err != nil {
			return unlessGone(err)
		}
		if !visit(Object{Name: name, Size: info.Size()}) {
			return fs.SkipAll
		}
		return ctx.Err()
	})
}

// unlessGone is for what may have been removed or renamed meanwhile, or never made.
func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (f folder) remove(_ context.Context, name string) error {
	root, err := os.OpenRoot(string(f))
	if err != nil {
		return err
	}
	defer root.Close()
	err = root.Remove(name)
	_ = root.Remove(path.Dir(name)) // if it is empty
	return unlessGone(err)
}

// mayPass never holds, since the client of a network folder has made its own repeats.
func (folder) mayPass(error) bool { return false }
