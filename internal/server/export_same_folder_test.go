package server_test

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// A nightly export goes on into the same folder after a restore.
func TestAnExportRefusesAFolderWithSegmentsThatWereLost(t *testing.T) {
	t.Parallel()
	l, to := startSecondLife(t), t.TempDir()
	from := filepath.Join(l.Dir, clusterfile.LocalArchive)
	l.payUntilArchived(1)
	localtest.Eventually(t, func(context.Context) error { // the next may be half uploaded
		_, err := l.tollgate("export", from, to)
		return err
	})
	l.restoreAgain()
	localtest.Eventually(t, func(context.Context) error {
		if output, _ := l.tollgate("export", from, t.TempDir()); !strings.Contains(output, "Exported 0 segments") {
			return errors.New(output)
		}
		return nil
	})
	if output, err := l.tollgate("export", from, to); err == nil || !strings.Contains(output, "new folder") {
		t.Errorf("the folder has payments that were lost, and the export says: %s", output)
	}
}
