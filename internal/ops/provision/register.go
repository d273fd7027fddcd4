package provision

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/server/backup"
)

// readRegisterWithin keeps a place that was lost with the cluster from holding up its restore.
const readRegisterWithin = 20 * time.Second

// copyRegisters adds to the folder's list all that a cluster's registers have, and the one in the place that the folder was
// restored from. The cluster may be the folder's own. If none is shown to be whole, doubt says why.
func (f *Folder) copyRegisters(ctx context.Context, of *Folder) (doubt, _ error) {
	registers, err := backup.Registers(of.Config, of.Bundle(1))
	if err != nil {
		return nil, err
	}
	if from := f.Config.Restore.From; from != "" && backup.IsPlace(from) && from != of.Config.Backups.Address {
		r, err := backup.OpenRegister(from, of.Config.AuthorityID())
		if err != nil {
			return nil, err
		}
		// It may be a copy of the true place that lags, so it proves nothing.
		if _, err := f.copyRegister(ctx, r, of); err != nil {
			return nil, err
		}
	}
	doubt = backup.ErrNoRegister
	for _, r := range registers {
		why, err := f.copyRegister(ctx, r, of)
		if err != nil {
			return nil, err
		}
		if doubt != nil {
			doubt = why
		}
	}
	return doubt, ctx.Err()
}

func (f *Folder) copyRegister(ctx context.Context, r backup.Register, of *Folder) (doubt, _ error) {
	ctx, cancel := askPlace(ctx, readRegisterWithin)
	defer cancel()
	entries, unread := r.Read(ctx)
	if unread != nil {
		return unread, nil
	}
	return entries.CheckWhole(of.Config), f.noteRevoked(entries.Revoked())
}

// KnowsRevoked reports whether the folder lists all whom the earlier clusters revoked, by a register or by an operator's word.
func (f *Folder) KnowsRevoked() bool {
	return f.Admits() || f.has(admittedFile) || f.has(registeredFile)
}

// servedFile is made just before the step of an activation that lets shards serve.
const servedFile = "SERVED"

func (f *Folder) mayHaveServed() bool {
	ended, _ := fs.Glob(os.DirFS(f.Dir), generationsDir+"/*.everywhere") // which is all that the first release noted
	return f.has(servedFile) || len(ended) > 0
}

// updateRevoked reads the registers again before an activation that may let terminals in, since their place may have been away before.
// Servers that may have served, and were restored again, let in all whom their own folder enrolled. So their list must be whole.
func (f *Folder) updateRevoked(ctx context.Context, restoredAgain bool) error {
	if f.Config.Restore == nil || f.has(admittedFile) && !restoredAgain {
		return nil
	}
	doubt, err := f.copyRegisters(ctx, f)
	if err != nil || doubt == nil || !restoredAgain || f.revokedByWord {
		return err
	}
	return fmt.Errorf("these servers may have run before, and nothing shows whom they revoked then: %w: "+
		"run tollgate activate with --revoked and a list of those, or an empty file if there were none", doubt)
}

// enterNamesWithin is how long an activation waits for the servers to enter their names in the registers.
const enterNamesWithin = 5 * time.Second

// awaitRegisters follows the activation of restored servers, which only then enter their names. Otherwise they could confirm a
// revocation and be lost while no register is whole. A restore would then ask for the operator's word, so giving up is safe.
func (f *Folder) awaitRegisters(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, enterNamesWithin)
	defer cancel()
	registers, _ := backup.Registers(f.Config, f.Bundle(1)) // there are none if that fails
	for _, r := range registers {
		for {
			entries, err := r.Read(ctx)
			if err != nil || ctx.Err() != nil || entries.CheckWhole(f.Config) == nil {
				break
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
}
