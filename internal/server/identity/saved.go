package identity

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"

	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
)

// A server keeps two copies of the newest signed trust that it has used, since its bundle may be put back.
// One is in its data folder, and outlasts a reboot. The other is beside its sync marker, and outlasts an old disk.

// Recall takes up the withdrawals in both copies. From then on the keeper writes the one in memory before it acts on a change.
// The one on disk is left to SaveTrust, so that no handshake waits for a disk.
func (k *Keeper) Recall(onDisk, inMemory string) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	saved := k.recall(onDisk)
	k.recall(inMemory) // other users may write to its folder, so it counts only if it is signed
	if ours := k.inUse().trust; saved != nil && saved.follows(ours) && saved.withdrawals() > ours.withdrawals() {
		return fmt.Errorf("%s in %s is from before a rotation that this server has seen: copy its bundle again", AuthorityFile, k.dir)
	}
	k.inMemory = inMemory
	k.noteInMemory()
	return nil
}

// recall returns nil if there is no sound copy. Other servers have the same withdrawals.
func (k *Keeper) recall(path string) (saved *Trust) {
	text, err := os.ReadFile(path)
	if err == nil {
		saved, err = ParseTrust(text)
	}
	if err == nil {
		k.overlay(saved)
	} else if !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read a saved copy of ca.pem", "file", path, "error", err)
	}
	return saved
}

// noteInMemory runs under the lock that every handshake takes, so it must not sync.
func (k *Keeper) noteInMemory() {
	if k.inMemory == "" {
		return
	}
	if err := cmp.Or(k.learnt, k.current.trust).saveWithdrawals(k.inMemory, atomicfile.WriteUnsynced); err != nil {
		slog.Error("cannot save a copy of ca.pem beside the sync marker", "error", err)
	}
}

// SaveTrust writes the copy on disk.
func (k *Keeper) SaveTrust(path string) error {
	return k.signed().saveWithdrawals(path, atomicfile.Write)
}

func (t *Trust) saveWithdrawals(path string, write func(string, []byte, os.FileMode) error) error {
	if t.withdrawals() == 0 {
		return nil
	}
	return write(path, t.text(), 0o644)
}
