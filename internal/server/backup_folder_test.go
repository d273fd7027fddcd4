//go:build heavy

package server_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestABackupSyncsTheFoldersAboveItsOwn(t *testing.T) {
	if _, err := exec.LookPath("strace"); err != nil {
		t.Skip("it needs strace")
	}
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	top, err := filepath.EvalSymlinks(t.TempDir())
	check(t, err)
	trace := filepath.Join(t.TempDir(), "trace")
	output, err := exec.Command("strace", "-f", "-y", "-e", "trace=fsync", "-o", trace, c.Binary, "backup", filepath.Join(top, "new", "backup"), "--cluster", c.Dir).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	calls, err := os.ReadFile(trace)
	check(t, err)
	for _, folder := range []string{top, filepath.Join(top, "new")} {
		if !strings.Contains(string(calls), "<"+folder+">") {
			t.Errorf("%s has a new folder in it, and was not synced", folder)
		}
	}
}
