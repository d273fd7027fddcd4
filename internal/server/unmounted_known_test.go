//go:build knownissue

// Known issue: unmounted-share-swallows-the-backups

package server_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

func TestAClusterOnOneHostTakesNoBackupIntoABareMountPoint(t *testing.T) {
	t.Parallel()
	point := filepath.Join(t.TempDir(), "mount")
	check(t, os.Mkdir(point, 0o700))
	c := localtest.Start(t, localcluster.Options{Replicas: 1, Backups: clusterfile.Backups{Address: point}})
	hasBackup := func(context.Context) bool {
		_, err := os.Stat(filepath.Join(point, "bases"))
		return err == nil
	}
	awaitThat(t, "the share has a backup", hasBackup)
	c.Kill(1)
	check(t, errors.Join(os.Rename(point, point+".share"), os.Mkdir(point, 0o700), c.Restart(1), c.WaitReady(t.Context())))
	for range 150 {
		time.Sleep(100 * time.Millisecond)
		if hasBackup(t.Context()) {
			t.Fatal("a backup went into the mount point")
		}
	}
}
