package server_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

func TestARestoreThatMissedAShardIsNotActivatedAfterAnActivationWithNoAnswer(t *testing.T) {
	options := localcluster.Options{Shards: 2, Replicas: 1}
	l := &secondLife{Cluster: localtest.Start(t, options), t: t, backup: filepath.Join(t.TempDir(), "backup")}
	if output, err := l.tollgate("backup", l.backup, "--cluster", l.Dir); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	l.Kill(1, 2)
	options.Restore = provision.Restore{Backup: l.backup, Replaces: l.Dir}
	l.Cluster = localtest.Start(t, options)
	// The activation reached both shards, but the command never heard so, and was not run again.
	check(t, os.Remove(filepath.Join(l.Dir, "generations", "1.everywhere")))

	check(t, l.WipeDisk(2))
	if output, err := l.tollgate("restore", "--bundle", l.Bundle(2), "--from", l.backup); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	check(t, l.Restart(2))
	check(t, l.WaitReady(t.Context()))
	for range 2 {
		if _, err := l.Activate(t.Context(), identity.Operator(1).Terminal); err == nil || !strings.Contains(err.Error(), "shards [0] still run") {
			t.Fatalf("with shard 0 on its disk from before the restore, activating gave error %v", err)
		}
	}
}
