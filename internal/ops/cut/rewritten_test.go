package cut_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"

	"github.com/tollgate-clearing/tollgate/internal/server/backup"
)

// A damaged segment is deleted, as the pages say. The next backup writes it again, and is killed before its manifest.
func TestABackupKeepsNoSegmentThatAnUnfinishedOneWroteAgain(t *testing.T) {
	key, err := age.GenerateX25519Identity()
	check(t, err)
	s, dir, killed := sealedTwice(t), t.TempDir(), t.TempDir()
	backUp := func(dir string) {
		c, _ := s.cut()
		_, err := c.BackUp(t.Context(), dir, key.Recipient().String())
		check(t, err)
	}
	backUp(dir)
	backUp(killed)
	files, _ := filepath.Glob(filepath.Join(killed, "history-0", "*"))
	again, err := os.ReadFile(files[0])
	first := filepath.Join(dir, "history-0", filepath.Base(files[0]))
	check(t, errors.Join(err, os.Remove(first), os.WriteFile(first, again, 0o600)))

	s.age()
	backUp(dir)
	_, err = backup.Verify(dir)
	check(t, err)
}
