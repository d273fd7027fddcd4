//go:build knownissue

// Known issue: act-unrecorded-after-a-stop

package main

import (
	"context"
	"errors"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestAnActIsRecordedThoughItsServerLosesItsDiskFirst(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	noError(t, c.WaitReady(t.Context()))
	c.Kill(1, 2, 3)
	noError(t, errors.Join(c.DropSyncMarker(2), c.Restart(2, 3)))
	stateOf(t, c, 2, rejoining)
	line := serverLine(t, c, 2, 1)
	localtest.Eventually(t, func(ctx context.Context) error { return line.Drain(ctx, true) })
	c.Kill(2)
	noError(t, errors.Join(c.WipeDisk(2), c.Restart(1, 2), c.WaitReady(t.Context())))
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ eventually 'tollgate acts | grep drain'
`)
}
