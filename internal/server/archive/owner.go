package archive

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"syscall"
)

// A folder's objects are private to their owner and group. So what an operator writes there is given to the servers' user.
//
// Invariant (exclusion): the servers can read the mark of a restore, whoever left it.

// serversFolder is the one that a server makes when it first finds a place.
const serversFolder = "revoked"

const folderMode, fileMode fs.FileMode = 0o750, 0o440

// serversOwner returns whoever owns the servers' folder or, if that is missing or root's, the place.
func serversOwner(root *os.Root) (*syscall.Stat_t, error) {
	model, err := root.Stat(serversFolder)
	if errors.Is(err, fs.ErrNotExist) || err == nil && model.Sys().(*syscall.Stat_t).Uid == 0 {
		model, err = root.Stat(".")
	}
	if err != nil {
		return nil, err
	}
	return model.Sys().(*syscall.Stat_t), nil
}

// giveTo is for a new file, and the folders on its way that are this user's.
func giveTo(owner *syscall.Stat_t, root *os.Root, name string) error {
	self := os.Geteuid()
	if int(owner.Uid) == self || owner.Uid == 0 {
		return nil
	}
	user := -1 // only root can give a file away. Anyone else who can read the place is of its group
	if self == 0 {
		user = int(owner.Uid)
	}
	for mode := fileMode; name != "."; name = path.Dir(name) {
		info, err := root.Lstat(name)
		if err == nil && int(info.Sys().(*syscall.Stat_t).Uid) == self {
			err = errors.Join(root.Lchown(name, user, int(owner.Gid)), root.Chmod(name, info.Mode()|mode))
		}
		if self != 0 && err != nil {
			return nil // it is a server, in a place that is open to all
		} else if err != nil {
			return err
		}
		mode = folderMode
	}
	return nil
}
