package localcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// DataDir returns a server's data folder.
func (c *Cluster) DataDir(id domain.ServerID) string {
	data := c.Config.Server(id).Data
	if filepath.IsAbs(data) {
		return data
	}
	return filepath.Join(c.Bundle(id), data)
}

func (c *Cluster) copyDir(id domain.ServerID) string { return filepath.Join(c.Bundle(id), "old-data") }

// CopyDisk keeps a copy of a server's data for RollBackDisk. The server must be
// down or frozen.
func (c *Cluster) CopyDisk(id domain.ServerID) error {
	if c.Awake(id) {
		return fmt.Errorf("copy the disk of server %d: it is running", id)
	}
	return replaceFolder(c.copyDir(id), c.DataDir(id))
}

// RollBackDisk kills a server and puts back the data that CopyDisk kept.
func (c *Cluster) RollBackDisk(id domain.ServerID) error {
	c.Kill(id)
	return replaceFolder(c.DataDir(id), c.copyDir(id))
}

func replaceFolder(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

// WipeDisk kills a server and empties its data folder.
func (c *Cluster) WipeDisk(id domain.ServerID) error {
	c.Kill(id)
	return errors.Join(os.RemoveAll(c.DataDir(id)), os.Mkdir(c.DataDir(id), 0o700))
}

// CorruptDisk kills a server and inverts a byte in every 4 KiB of its larger
// files. Small files stay whole, so that the folder still looks like its own.
// If the server later stops itself, that is no crash, and it is started once more.
func (c *Cluster) CorruptDisk(id domain.ServerID) error {
	const page = 4096
	c.Kill(id)
	c.with(id, func(s *server) { s.corrupt, s.data = true, c.DataDir(id) })
	damaged := false
	err := filepath.WalkDir(c.DataDir(id), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil || len(data) < page {
			return err
		}
		for i := page / 2; i < len(data); i += page {
			data[i] ^= 0xff
		}
		damaged = true
		return os.WriteFile(path, data, 0o600)
	})
	if err == nil && !damaged {
		return fmt.Errorf("corrupt the disk of server %d: it holds too little", id)
	}
	return err
}

// DropSyncMarker kills a server and removes its sync marker, as a reboot would.
func (c *Cluster) DropSyncMarker(id domain.ServerID) error {
	c.Kill(id)
	return os.RemoveAll(c.syncMarker(id))
}

func (c *Cluster) syncMarker(id domain.ServerID) string {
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
