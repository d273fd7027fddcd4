package localcluster

import (
	"os"
	"path/filepath"
	"strconv"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// DataDir returns a server's data folder.
func (c *Cluster) DataDir(id domain.MachineID) string {
	data := c.Config.Server(id).Data
	if filepath.IsAbs(data) {
		return data
	}
	return filepath.Join(c.Bundle(id), data)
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
