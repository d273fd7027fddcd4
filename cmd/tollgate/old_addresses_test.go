package main

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// Server 1 has a file from before servers 2 and 3 were moved, and each is now where the other was.
func TestNoServerIsTakenForTheOneThatHadItsAddress(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 3, Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 9, Owner: 1, Currency: "EUR", OpeningBalance: 1000})
	path := filepath.Join(c.Dir, "servers", "1", clusterfile.FileName)
	old, err := clusterfile.LoadAsWritten(path)
	noError(t, err)
	old.Servers[1].Door, old.Servers[2].Door = old.Servers[2].Door, old.Servers[1].Door
	noError(t, old.Save(path))
	localtest.Eventually(t, func(ctx context.Context) error {
		state, err := c.Describe(ctx, 1)
		if err == nil && state.Servers[1] != old.Servers[1].Door {
			return errors.New("server 1 has not read its file")
		}
		return err
	})

	door := c.Config.Doors()[:1]
	taken, err := cut.Take(t.Context(), door, c.Operator.ClientTLS())
	noError(t, err)
	defer taken.Close()
	if _, err := taken.BackUp(t.Context(), filepath.Join(t.TempDir(), "backup")); err == nil || !strings.Contains(err.Error(), "has that address") {
		t.Errorf("the backup gave %v", err)
	}
	output, err := exec.Command(c.Binary, "status", "--servers", door[0], "--credentials", filepath.Join(c.Dir, "operator")).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "server 2: server 3 has that address") {
		t.Errorf("status gave %v:\n%s", err, output)
	}
}
