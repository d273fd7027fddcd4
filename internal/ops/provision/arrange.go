package provision

import (
	"errors"
	"io/fs"
	"os"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// These change the cluster file in every bundle. Running servers follow it.

// Move gives a server new addresses, and a certificate for them, which outranks its old machine's.
// An empty site leaves it on the site where it was.
func (f *Folder) Move(id domain.MachineID, to clusterfile.Host, port int) error {
	if err := f.publishAfter(f.Config.Move(id, to, port)); err != nil {
		return err
	}
	return f.reissue(id)
}

// SetFront changes how terminals reach the doors. The certificates come first, so that no address is advertised without one.
func (f *Folder) SetFront(front clusterfile.Front) error {
	if err := f.Config.SetFront(front); err != nil {
		return err
	}
	return f.publishAfter(f.reissue())
}

// Make moves replicas and witnesses. A replica begins again on its new server, and copies from the others.
func (f *Folder) Make(moves ...clusterfile.Move) error {
	next, err := f.Config.After(moves...)
	if err == nil {
		f.Config = next
	}
	return f.publishAfter(err)
}

// AddDoor makes the bundle of a new server that is only a door. With port 0 it takes the next that are free on its host.
func (f *Folder) AddDoor(on clusterfile.Host, port int) (domain.MachineID, error) {
	return f.add(on, port, true)
}

// AddServer is AddDoor for one to which replicas and witnesses can be moved.
func (f *Folder) AddServer(on clusterfile.Host, port int) (domain.MachineID, error) {
	return f.add(on, port, false)
}

// add makes the bundle first. So if it is cut short before the file has the server, it can be repeated.
func (f *Folder) add(on clusterfile.Host, port int, doorOnly bool) (domain.MachineID, error) {
	id, err := f.Config.Add(on, port, doorOnly)
	if err == nil {
		err = f.reissue(id)
	}
	if err := f.publishAfter(err); err != nil {
		return 0, err
	}
	return id, f.noteRevoked(nil) // which gives the bundle its copy
}

// Remove has the other servers refuse some that hold nothing, and those stop. Their certificates still vouch for their receipts.
func (f *Folder) Remove(ids ...domain.MachineID) error {
	for _, id := range ids {
		if err := f.Config.Remove(id); err != nil {
			return err
		}
	}
	return f.Publish()
}

func (f *Folder) publishAfter(err error) error {
	if err != nil {
		return err
	}
	return f.Publish()
}

// bundled returns the servers that have bundles. One may have been deleted, or made in another copy of the folder.
func (f *Folder) bundled() (servers []clusterfile.Server) {
	for _, s := range f.Config.Servers {
		if _, err := os.Stat(f.Bundle(s.ID)); !errors.Is(err, fs.ErrNotExist) {
			servers = append(servers, s)
		}
	}
	return servers
}
