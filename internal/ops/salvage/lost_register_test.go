//go:build knownissue

// Known issue: generation-given-twice

package salvage_test

import (
	"errors"
	"os"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
)

// The place is lost before the first restore too, so that leaves no trace anywhere.
func TestAnOldCopyOfTheFolderIsRefusedThoughNoRegisterEverAnswered(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	from, copied, place := s.backUp(), t.TempDir(), s.Config.Backups.Address
	s.Kill(s.Servers()...)
	check(t, os.CopyFS(copied, os.DirFS(s.Dir)))
	check(t, errors.Join(os.RemoveAll(place), os.Mkdir(place, 0o700)))
	next := s.replace(provision.Restore{Backup: from})
	next.Kill(next.Servers()...)
	check(t, errors.Join(os.RemoveAll(place), os.Mkdir(place, 0o700)))
	refuses(t, s.prepare(provision.Restore{Backup: from, Replaces: copied}), "used already")
}
