package server

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// openSyncMarker opens the file of a replica.SyncMarker, in a memory-backed folder.
func openSyncMarker(dir, cluster string, id domain.MachineID) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("make the sync marker's folder (choose another with --sync-marker): %w", err)
	}
	f, err := os.OpenFile(filepath.Join(dir, fmt.Sprintf("tollgate-%s-%d.sync-marker", cluster, id)), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open the sync marker (choose another folder with --sync-marker): %w", err)
	}
	return f, nil
}

// bootID names this boot of the machine. On a system that has no boot id, the
// sync marker's folder must really not outlast a reboot.
func bootID() [16]byte {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	sum := sha256.Sum256(id)
	return [16]byte(sum[:])
}
