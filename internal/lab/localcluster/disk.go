package localcluster

import (
	"os"
	"path/filepath"
	"strconv"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// DataDir returns a server's data folder.
func (c *Cluster) DataDir(id domain.MachineID) string {
	return c.fromBundle(id, c.Config.Server(id).Data)
}

// ReplicaDir returns a replica's folder, which is its server's or lies in that.
func (c *Cluster) ReplicaDir(id domain.ReplicaID) string {
	return c.fromBundle(c.Config.Replica(id).Machine, c.Config.DataOf(id))
}

func (c *Cluster) fromBundle(id domain.MachineID, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(c.Bundle(id), path)
}

func (c *Cluster) syncMarker(id domain.MachineID) string {
	return filepath.Join(c.syncMarkers, strconv.Itoa(int(id)))
}

// newSyncMarkerFolder prefers memory. Any folder is sound, since none is used again after Close.
func newSyncMarkerFolder() (string, error) {
	const pattern = "tollgate-sync-markers-"
	if dir, err := os.MkdirTemp("/dev/shm", pattern); err == nil {
		return dir, nil
	}
	return os.MkdirTemp("", pattern)
}
