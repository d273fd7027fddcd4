//go:build !release

package localcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/outside/syncs"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/layout"
)

// A release build keeps this package for `tollgate up`, and leaves this file out.

// Freeze pauses the servers, with their connections left open.
func (c *Cluster) Freeze(ids ...domain.MachineID) { c.setFrozen(ids, true, (*Process).Freeze) }

// Thaw wakes frozen servers.
func (c *Cluster) Thaw(ids ...domain.MachineID) { c.setFrozen(ids, false, (*Process).Thaw) }

func (c *Cluster) setFrozen(ids []domain.MachineID, frozen bool, signal func(*Process)) {
	for _, id := range ids {
		c.with(id, func(s *server) {
			if s.process != nil {
				s.frozen = frozen
				signal(s.process)
			}
		})
	}
}

// Freeze stops the process where it is, with its connections open.
func (p *Process) Freeze() {
	p.signal(syscall.SIGSTOP)
	p.awaitStop() // on a busy machine, a whole payment fits in before the signal takes effect
}

// PartitionOneWay stops what one server sends from reaching the others. It still hears
// them, until either end gives up on their connection: a new one needs both ways.
func (c *Cluster) PartitionOneWay(from domain.MachineID, to ...domain.MachineID) {
	if !c.options.Partitionable {
		panic("localcluster: partitioning a cluster that was not started as Partitionable")
	}
	for _, other := range to {
		switch {
		case from < other:
			c.proxies[[2]domain.MachineID{from, other}].out.shut()
		case from > other:
			c.proxies[[2]domain.MachineID{other, from}].back.shut()
		}
	}
}

// Partition stops traffic both ways between a server and the others. Terminals still reach it.
func (c *Cluster) Partition(id domain.MachineID, others ...domain.MachineID) {
	for _, other := range others {
		c.PartitionOneWay(id, other)
		c.PartitionOneWay(other, id)
	}
}

// Isolate cuts a server off from all others.
func (c *Cluster) Isolate(id domain.MachineID) { c.Partition(id, c.Servers()...) }

// Reconnect ends the partitions between a server and the others.
func (c *Cluster) Reconnect(id domain.MachineID, others ...domain.MachineID) {
	for _, other := range others {
		if p := c.proxies[[2]domain.MachineID{min(id, other), max(id, other)}]; p != nil {
			p.heal()
		}
	}
}

// Linked reports whether no partition stands between two servers, either way.
func (c *Cluster) Linked(a, b domain.MachineID) bool {
	p := c.proxies[[2]domain.MachineID{min(a, b), max(a, b)}]
	return p == nil || p.out.isOpen() && p.back.isOpen()
}

// Heal ends every partition.
func (c *Cluster) Heal() {
	for _, p := range c.proxies {
		p.heal()
	}
}

func (c *Cluster) copyDir(id domain.MachineID) string { return filepath.Join(c.Bundle(id), "old-data") }

// CopyDisk keeps a copy of a server's data for RollBackDisk. The server must be
// down or frozen.
func (c *Cluster) CopyDisk(id domain.MachineID) error {
	if c.Awake(id) {
		return fmt.Errorf("copy the disk of server %d: it is running", id)
	}
	return replaceFolder(c.copyDir(id), c.DataDir(id))
}

// RollBackDisk kills a server and puts back the data that CopyDisk kept.
func (c *Cluster) RollBackDisk(id domain.MachineID) error {
	c.Kill(id)
	return errors.Join(replaceFolder(c.DataDir(id), c.copyDir(id)), c.forgetLayout(id))
}

// forgetLayout takes the worse case, in which a bundle is on the disk that goes back or is lost.
func (c *Cluster) forgetLayout(id domain.MachineID) error {
	return os.RemoveAll(filepath.Join(c.Bundle(id), layout.InBundle))
}

func replaceFolder(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

// WipeDisk kills a server and empties its data folder.
func (c *Cluster) WipeDisk(id domain.MachineID) error {
	c.Kill(id)
	return errors.Join(os.RemoveAll(c.DataDir(id)), os.Mkdir(c.DataDir(id), 0o700), c.forgetLayout(id))
}

// CorruptDisk kills a server and inverts a byte in every 4 KiB of its larger
// files. Small files stay whole, so that the folder still looks like its own.
// If the server later stops itself, that is no crash, and it is started once more.
func (c *Cluster) CorruptDisk(id domain.MachineID) error {
	const page = 4096
	c.Kill(id)
	c.with(id, func(s *server) {
		s.corrupt = true
		s.data = c.DataDir(id)
	})
	damaged := false
	err := filepath.WalkDir(c.DataDir(id), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == store.FallbacksDir { // through its links, a byte would be inverted again
			return fs.SkipDir
		}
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
func (c *Cluster) DropSyncMarker(id domain.MachineID) error {
	c.Kill(id)
	return os.RemoveAll(c.syncMarker(id))
}

// SlowableDisk passes a server's syncs through this process.
func SlowableDisk() Disk { return new(syncs.Device) }

// SlowSyncs adds a delay to each of a server's syncs. It must have a SlowableDisk.
func (c *Cluster) SlowSyncs(id domain.MachineID, by time.Duration) {
	c.servers[id-1].disk.(*syncs.Device).Delay.Store(int64(by))
}
