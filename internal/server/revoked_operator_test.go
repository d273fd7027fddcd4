package server_test

import (
	"context"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// With no old folder to inherit from, only the backup says who is revoked.
func TestABackupIsRestoredLocallyAlthoughItHasTheFirstOperatorRevoked(t *testing.T) {
	old, saved := localtest.Start(t, localcluster.Options{Replicas: 1}), filepath.Join(t.TempDir(), "backup")
	check(t, old.Enrol(identity.Operator(2)))
	for _, args := range [][]string{{"revoke", "0.1"}, {"backup", saved}} {
		if output, err := exec.Command(old.Binary, append(args, "--as", "0.2", "--cluster", old.Dir)...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	old.Kill(1)
	for name, r := range map[string]provision.Restore{
		"as a rehearsal":     {Backup: saved, Rehearsal: true},
		"without the folder": {Backup: saved, Generation: 5, Authority: old.AuthorityDir()},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			c, err := localcluster.Start(ctx, localcluster.Options{Replicas: 1, Restore: r, Binary: old.Binary})
			check(t, err)
			check(t, c.Close())
		})
	}
}
