package main

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestServersThatWereStartedTooEarlyCanBeFormatted(t *testing.T) {
	t.Parallel()
	for name, spread := range map[string]localcluster.Spread{"a server for each replica": {}, "shared servers": {Machines: 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, localcluster.Options{Shards: 2, Spread: spread, Fill: func(c *localcluster.Cluster) error { return startAndThenFormat(t, c) }})
			localtest.Open(t, c, client.AccountRun{First: 1, Count: 20, Owner: 1, Currency: "EUR"})
			c.Kill(1)
			if out, err := exec.Command(c.Binary, "format", "--bundle", c.Bundle(1)).CombinedOutput(); err == nil || !strings.Contains(string(out), "already holds a replica") {
				t.Errorf("once it has served, format says %q, with error %v", out, err)
			}
		})
	}
}

// startAndThenFormat lets the servers run until each has heard that all its shard's disks are empty.
func startAndThenFormat(t *testing.T, c *localcluster.Cluster) error {
	if err := c.Restart(c.Servers()...); err != nil {
		return err
	}
	localtest.Eventually(t, func(ctx context.Context) error {
		for _, state := range c.States(ctx, c.Servers()...) {
			if !strings.Contains(state.String(), "tollgate format") {
				return fmt.Errorf("a server says %v", state)
			}
		}
		return nil
	})
	c.Kill(c.Servers()...)
	for _, id := range c.Servers() {
		if out, err := exec.Command(c.Binary, "format", "--bundle", c.Bundle(id)).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
	}
	return nil
}
