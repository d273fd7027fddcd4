package provision

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
)

// Change opens a folder once no other command is changing it, and keeps the others waiting until change returns.
// The context bounds only the wait. Read any input first, since it may be piped from a command that needs its own turn.
//
// Invariant (revocation): a command reads the folder and writes it in one turn. Otherwise: two commands read
// ca.pem, each revokes a server, and the second to write trusts the first's again.
func Change(ctx context.Context, dir string, change func(*Folder) error) error {
	return inTurn(ctx, dir, Open, change)
}

// ChangeWithoutAuthority is Change with OpenWithoutAuthority.
func ChangeWithoutAuthority(ctx context.Context, dir string, change func(*Folder) error) error {
	return inTurn(ctx, dir, OpenWithoutAuthority, change)
}

func inTurn(ctx context.Context, dir string, open func(string) (*Folder, error), change func(*Folder) error) error {
	turn, err := takeTurn(ctx, dir)
	if err != nil {
		return err
	}
	defer turn.Close()
	f, err := open(dir)
	if err != nil {
		return err
	}
	return change(f)
}

// takeTurn returns a file whose closing ends the turn, as the end of the process does.
// It locks the folder of the bundles. The authority's may be offline, and changeRevoked locks the cluster's during a turn.
func takeTurn(ctx context.Context, dir string) (*os.File, error) {
	bundles := filepath.Join(dir, "servers")
	if Exists(dir) {
		_ = atomicfile.MakeFolder(bundles) // if it fails, so does the opening
	}
	turn, err := os.Open(bundles)
	if err != nil {
		_, unopened := Open(dir) // which says better what is missing
		return nil, cmp.Or(unopened, err)
	}
	locked := make(chan error)
	go func() {
		select {
		case locked <- syscall.Flock(int(turn.Fd()), syscall.LOCK_EX):
		case <-ctx.Done():
			turn.Close()
		}
	}()
	select {
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for other commands to finish with %s: %w", dir, context.Cause(ctx))
	case err := <-locked:
		if err != nil {
			turn.Close()
			return nil, fmt.Errorf("lock %s: %w", turn.Name(), err)
		}
		return turn, nil
	}
}

// claim begins to fill a folder that was found empty. Of two commands at once, only one goes on.
func claim(dir string) error {
	if err := atomicfile.MakeFolder(dir); err != nil {
		return err
	}
	err := os.Mkdir(authorityDir(dir), 0o700)
	if errors.Is(err, fs.ErrExist) {
		return notEmpty(dir)
	}
	if err != nil {
		return err
	}
	return syncDir(dir)
}

func notEmpty(dir string) error { return fmt.Errorf("%s is not empty: name a new folder", dir) }
