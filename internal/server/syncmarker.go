package server

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

const sharedMemory = "/dev/shm"

// keepMarkersInMemory replaces a folder of sync markers that is on a disk. That keeps only a link to one in memory, so emptying it still voids them.
// Otherwise: a volume with the markers and the data goes back to a snapshot; they agree, and the old data passes for true.
func (b *bundle) keepMarkersInMemory() {
	if os.MkdirAll(b.SyncMarker, 0o700) != nil || !onDisk(b.SyncMarker) { // opening a marker reports the error
		return
	}
	link := filepath.Join(b.SyncMarker, fmt.Sprintf("tollgate-%s-%d", b.keeper.Cluster(), b.self.ID))
	_ = os.Symlink(filepath.Join(sharedMemory, "tollgate-"+b.processID), link) // it fails if an earlier start has made one
	folder, err := os.Readlink(link)
	if err != nil || onDisk(filepath.Dir(folder)) || os.MkdirAll(folder, 0o700) != nil {
		b.Log.Warn("the sync marker's folder is not memory-backed, so each start counts as a reboot: choose another with --sync-marker", "folder", b.SyncMarker)
		return
	}
	b.SyncMarker = folder
}

// openMarker opens the server's own file of sync markers, in a memory-backed folder.
func (b *bundle) openMarker() (*os.File, error) { return b.openSyncMarker(fmt.Sprint(b.self.ID)) }

// openMarkerOf opens a replica's. Its name changes with each move. Otherwise: the replica is
// moved away and back; the folder that it left agrees with the marker that it left, and passes for true.
func (b *bundle) openMarkerOf(r clusterfile.Replica) (*os.File, error) {
	if r.Moves == 0 && domain.MachineID(r.ID) == b.self.ID {
		return b.openMarker()
	}
	return b.openSyncMarker(fmt.Sprintf("replica-%d-moves-%d", r.ID, r.Moves))
}

func (b *bundle) openSyncMarker(name string) (*os.File, error) {
	dir, cluster := b.SyncMarker, b.keeper.Cluster()
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("make the sync marker's folder (choose another with --sync-marker): %w", err)
	}
	f, err := os.OpenFile(filepath.Join(dir, fmt.Sprintf("tollgate-%s-%s.sync-marker", cluster, name)), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open the sync marker (choose another folder with --sync-marker): %w", err)
	}
	return f, nil
}

func kernelBootID() []byte {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // some systems have none
	return id
}

// bootID names this boot of the machine. On a system that has no boot id, the
// sync marker's folder must really not outlast a reboot.
//
// If that folder is on a disk after all, it names this process instead, so each start counts as a reboot.
func (b *bundle) bootID() [16]byte {
	id := kernelBootID()
	if onDisk(b.SyncMarker) {
		id = []byte(b.processID)
	}
	sum := sha256.Sum256(id)
	return [16]byte(sum[:])
}
