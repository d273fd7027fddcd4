//go:build knownissue

// Known issue: accepted-loss-needs-a-restore

package server_test

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// The second shard's only surviving disk is as the restore left it.
func TestAShardWhoseAcceptedLossForgotItsActivationCanBeActivated(t *testing.T) {
	options := localcluster.Options{Shards: 2, Replicas: 3}
	l := &secondLife{Cluster: localtest.Start(t, options), t: t, backup: filepath.Join(t.TempDir(), "backup")}
	if output, err := l.tollgate("backup", l.backup, "--cluster", l.Dir); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	l.Kill(l.Servers()...)
	options.Restore = provision.Restore{Backup: l.backup, Replaces: l.Dir}
	l.Cluster = localtest.Start(t, options)

	check(t, errors.Join(l.WipeDisk(4), l.WipeDisk(5), l.WipeDisk(6)))
	if output, err := l.tollgate("restore", "--bundle", l.Bundle(4), "--from", l.backup); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	check(t, l.Restart(4, 5, 6))
	localtest.Eventually(t, func(ctx context.Context) error { return l.Vouch(ctx, 4) })
	check(t, l.WaitReady(t.Context()))
	_, err := l.Activate(t.Context(), identity.Operator(1).Terminal)
	check(t, err)
}
