package archive

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"
)

// A folder's objects are private to their owner and group. So what an operator writes there is given to the servers' user.
// Only root can do that. Anyone else writes as one of the place's group, which may then write in the new folders too.
//
// Invariant (exclusion): the servers can read the mark of a restore, whoever left it.

// serversFolder is the one that a server makes when it first finds a place.
const serversFolder = "revoked"

const folderMode, fileMode fs.FileMode = 0o750, 0o440

const groupMayWrite fs.FileMode = 0o020

// An owner is whom new objects are given to.
type owner struct {
	user, group int
	// shared says that the group may write to the place. Any of that group may have made the servers' folder.
	shared bool
}

// serversOwner returns whoever owns the servers' folder or, if that is missing or root's, the place.
func serversOwner(root *os.Root) (owner, error) {
	place, err := root.Stat(".")
	if err != nil {
		return owner{}, err
	}
	model, err := root.Stat(serversFolder)
	if errors.Is(err, fs.ErrNotExist) || err == nil && idsOf(model).Uid == 0 {
		model = place
	} else if err != nil {
		return owner{}, err
	}
	ids := idsOf(model)
	return owner{int(ids.Uid), int(ids.Gid), place.Mode()&groupMayWrite != 0 && ids.Gid == idsOf(place).Gid && mayUseGroup(int(ids.Gid))}, nil
}

func idsOf(info fs.FileInfo) *syscall.Stat_t { return info.Sys().(*syscall.Stat_t) }

// mayUseGroup fails for an outsider, who would end a folder's passing on of its group by changing its mode.
func mayUseGroup(group int) bool {
	groups, _ := os.Getgroups() // then it has only its own
	return os.Geteuid() == 0 || os.Getegid() == group || slices.Contains(groups, group)
}

// giveTo is for a new file, and the folders on its way that are this user's.
func giveTo(to owner, root *os.Root, name string) error {
	self := os.Geteuid()
	if !to.shared && (to.user == self || to.user == 0) {
		return nil
	}
	user := -1 // only root can give a file away
	if self == 0 && to.user != 0 {
		user = to.user
	}
	for mode := fileMode; name != "."; name = path.Dir(name) {
		info, err := root.Lstat(name)
		if err == nil && int(idsOf(info).Uid) == self && (user >= 0 || int(idsOf(info).Gid) != to.group || info.Mode()&mode != mode) {
			err = errors.Join(root.Lchown(name, user, to.group), root.Chmod(name, info.Mode()|mode))
		}
		if user < 0 && err != nil {
			return nil // it is a server, in a place that is open to all or has no owners
		} else if err != nil {
			return err
		}
		mode = folderMode
		if to.shared {
			mode |= groupMayWrite
		}
	}
	return nil
}
