//go:build integration

// Package node runs the TypeScript client's tests against a real cluster.
package node

import (
	"encoding/json"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func run(t *testing.T, name string, args ...string) {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), name, args...).CombinedOutput()
	t.Logf("%s", out)
	if err != nil {
		t.Fatal(name, args, err)
	}
}

func build(t *testing.T) {
	dependOn(t, "src", "test", "package-lock.json", "../../internal/clientcore/testdata")
	if _, err := os.Stat("node_modules"); err != nil {
		run(t, "npm", "ci", "--ignore-scripts")
	}
	run(t, "npm", "run", "build")
}

func TestTypeScriptClient(t *testing.T) {
	build(t)
	run(t, "node", "--test-reporter=spec", "dist/test/scripts.test.js")
	run(t, "node", "--test-reporter=spec", "dist/test/offline.test.js")
	run(t, "node", "--test-reporter=spec", "dist/test/slips.test.js")
	run(t, "node", "--test-reporter=spec", "dist/test/arguments.test.js")
	run(t, "node", "--test-reporter=spec", "dist/test/leases.test.js")

	limits := domain.DefaultLimits()
	limits.Shard.Window = 15 * time.Second // so that an id can expire
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 3, Limits: &limits})
	localtest.Enrol(t, c, "1.1", "1.2", "2.1", "2.2", "9.9")
	localtest.EnrolGateway(t, c, "1.7")
	localtest.EnrolGateway(t, c, "1.8")
	localtest.EnrolGateway(t, c, "2.7")
	localtest.Open(t, c,
		client.AccountRun{First: 1, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: 1_000_000},
		client.AccountRun{First: 2, Count: 1, Owner: 2, Currency: "EUR"},
		client.AccountRun{First: 3, Count: 1, Owner: 3, Currency: "EUR"},
		client.AccountRun{First: 77, Count: 1, Owner: 77, Currency: "EUR"})
	localtest.Revoke(t, c, "9.9")

	c.HangUp()

	var pids []int
	for _, id := range c.Servers() {
		pids = append(pids, c.Pid(id))
	}
	described, _ := json.Marshal(map[string]any{
		"id": c.Config.ID, "binary": c.Binary, "dir": c.Dir, "servers": c.Config.Doors(), "pids": pids, "foreign": localtest.Foreign(t)})
	t.Setenv("TEST_CLUSTER", string(described))
	run(t, "node", "--test-reporter=spec", "dist/test/cluster.test.js")
}

// dependOn tells Go's cache of test results about files that only Node reads. Otherwise a change to them reruns nothing.
func dependOn(t *testing.T, roots ...string) {
	for _, root := range roots {
		err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error {
			_, err := os.Stat(path)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
