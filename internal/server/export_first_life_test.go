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

// An export refuses an archive that shows two clusters. So one that is restored must show there before it has a segment.
func TestARestoredClusterShowsInTheArchiveThoughItHasInheritedNoSegment(t *testing.T) {
	l := startSecondLife(t)
	localtest.Eventually(t, func(context.Context) error {
		output, err := l.tollgate("export", filepath.Join(l.Dir, clusterfile.LocalArchive), t.TempDir(), "--cluster-id", l.Config.ID)
		if err != nil || !strings.Contains(output, "Exported 0 segments") {
			return errors.New(output)
		}
		return nil
	})
}
