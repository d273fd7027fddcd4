package localcluster_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// cutShort returns a folder as a first run leaves it that is killed before it writes some files.
func cutShort(t *testing.T, unwritten ...string) string {
	first := localtest.Start(t, localcluster.Options{Replicas: 1, Dir: filepath.Join(t.TempDir(), "cluster")})
	if err := first.Close(); err != nil {
		t.Fatal(err)
	}
	for _, name := range unwritten {
		if err := os.RemoveAll(filepath.Join(first.Dir, name)); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.WriteFile(filepath.Join(first.Dir, provision.FirstRunFile), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	return first.Dir
}

func TestAFirstRunThatWasKilledBeforeItsClusterFileCanBeRunAgain(t *testing.T) {
	dir := cutShort(t, clusterfile.FileName, "servers/1/"+clusterfile.FileName, "servers/1/data")
	localtest.Start(t, localcluster.Options{Replicas: 1, Dir: dir})
}

func TestAFolderWithDataIsKeptThoughItsClusterFileIsMissing(t *testing.T) {
	dir := cutShort(t, clusterfile.FileName)
	if c, err := localcluster.Start(t.Context(), localcluster.Options{Replicas: 1, Dir: dir, Binary: "false"}); err == nil {
		t.Error("it started", c.Close())
	}
	for _, name := range []string{"authority", "servers/1/data"} {
		if _, err := os.Stat(filepath.Join(dir, name)); err != nil {
			t.Error(err)
		}
	}
}

func TestARestoreThatWasCutShortIsNotTakenForANewCluster(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, provision.FirstRunFile), []byte("/backups/monday"), 0o600); err != nil {
		t.Fatal(err)
	}
	if c, err := localcluster.Start(t.Context(), localcluster.Options{Replicas: 1, Dir: dir, Binary: localtest.Binary(t)}); err == nil {
		t.Error("an empty cluster started", c.Close())
	}
}
