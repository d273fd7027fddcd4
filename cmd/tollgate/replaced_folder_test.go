package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// Its doors still answer, as a restored cluster's do on the same hosts.
func TestNoCommandTakesTheFolderOfAReplacedCluster(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Replicas: 1})
	noError(t, os.WriteFile(filepath.Join(c.Dir, "REPLACED"), []byte("prod2\n"), 0o600))
	output, err := exec.Command(c.Binary, "revoke", "1.1", "--cluster", c.Dir).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "replaced by prod2") {
		t.Errorf("revoke gave %v: %s", err, output)
	}
}
