package provision

import (
	"context"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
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
	return !f.keptAuthority() || f.recorded().Revocations != incomplete
}

// AdmitIfNothingWaits is for a cluster on this machine that one command has restored and started, with no step in which to repeat acts.
// It lets the earlier terminals in if a register shows who was revoked, and the restore has listed no act.
func (f *Folder) AdmitIfNothingWaits(ctx context.Context, operator domain.TerminalID) error {
	r, err := f.record()
	if err != nil || r.Revocations != registered || r.LaterActs > 0 {
		return err
	}
	if err := f.AddRevoked(); err != nil {
		return err
	}
	_, err = f.Admit(ctx, operator)
	return err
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
