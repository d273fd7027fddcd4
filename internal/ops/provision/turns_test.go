package provision

import (
	"os"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

func TestARestoreWaitsForAChangeToTheFolderThatItReplaces(t *testing.T) {
	shorttest.Skip(t)
	old, dir, till := newTiny(t), t.TempDir(), domain.Terminal(1, 1)
	r := Restore{Backup: old.backUp(t), Replaces: old.Dir}
	restored := make(chan error, 1)
	do(t, Change(t.Context(), old.Dir, func(f *Folder) error {
		go func() {
			_, err := InitFromBackup(t.Context(), dir, tinyConfig(), r)
			restored <- err
		}()
		time.Sleep(500 * time.Millisecond) // for a restore that does not wait to show it. One that waits passes after any time.
		do(t, f.RevokeServer(1))
		return f.Enrol(identity.Terminal(till))
	}))
	do(t, <-restored)
	next := must(Open(dir))
	if _, err := os.Stat(next.TerminalDir(till)); err != nil || len(next.Authority.Trust().Revoked) == 0 {
		t.Errorf("the new folder has %v as revoked, and error %v for the till", next.Authority.Trust().Revoked, err)
	}
}

func TestOnlyOneCommandFillsAFolderThatBothFoundEmpty(t *testing.T) {
	dir := t.TempDir()
	do(t, claim(dir))
	if claim(dir) == nil {
		t.Error("both went on")
	}
}
