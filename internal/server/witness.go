package server

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tollgate-clearing/tollgate/internal/domain"
	"github.com/tollgate-clearing/tollgate/internal/replica"
)

// A witnessFile is a replica.Witness in a memory-backed folder. It is never
// synced, so it is believed only on the boot of the machine that wrote it.
type witnessFile struct {
	*os.File
	record [32]byte // the boot, the nonce, the serial
}

func openWitness(dir, cluster string, id domain.ServerID) (*witnessFile, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("make the witness folder (choose another with --witness): %w", err)
	}
	f, err := os.OpenFile(filepath.Join(dir, fmt.Sprintf("tollgate-%s-%d.witness", cluster, id)), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open the witness (choose another folder with --witness): %w", err)
	}
	w := &witnessFile{File: f}
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without one, the folder must really not outlast a reboot
	boot := sha256.Sum256(bootID)
	copy(w.record[:16], boot[:])
	return w, nil
}

func (w *witnessFile) Read() (replica.Testimony, bool) {
	var found [32]byte
	if _, err := w.ReadAt(found[:], 0); err != nil || [16]byte(found[:]) != [16]byte(w.record[:]) {
		return replica.Testimony{}, false
	}
	return replica.Testimony{Nonce: binary.BigEndian.Uint64(found[16:]), Serial: binary.BigEndian.Uint64(found[24:])}, true
}

func (w *witnessFile) Write(t replica.Testimony) error {
	binary.BigEndian.PutUint64(w.record[16:], t.Nonce)
	binary.BigEndian.PutUint64(w.record[24:], t.Serial)
	_, err := w.WriteAt(w.record[:], 0)
	return err
}
