package server_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

func TestAClusterOnOneHostTakesNoBackupIntoABareMountPoint(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			point := filepath.Join(t.TempDir(), "mount")
			check(t, os.Mkdir(point, 0o700))
			c := localtest.Start(t, localcluster.Options{Replicas: replicas, Backups: clusterfile.Backups{Address: point}})
			hasBackup := func(context.Context) bool {
				_, err := os.Stat(filepath.Join(point, "bases"))
				return err == nil
			}
			awaitThat(t, "the share has a backup", hasBackup)
			for _, id := range c.Servers() {
				awaitThat(t, "each server has noted it", func(context.Context) bool {
					notes, _ := filepath.Glob(filepath.Join(c.DataDir(id), "place-????????????????"))
					return len(notes) > 0
				})
			}
			c.Kill(c.Servers()...)
			check(t, errors.Join(os.Rename(point, point+".share"), os.Mkdir(point, 0o700), c.Restart(c.Servers()...), c.WaitReady(t.Context())))
			awaitThat(t, "the leader says so", func(ctx context.Context) bool {
				return strings.Contains(fmt.Sprint(c.States(ctx, c.Servers()...)), "is not the folder that server")
			})
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			if localtest.Operator(t, c).Revoke(ctx, client.Terminal{Member: 1, Number: 2}) == nil {
				t.Error("a revocation was confirmed")
			}
			if astray, _ := os.ReadDir(point); len(astray) > 0 {
				t.Fatalf("%v went into the mount point", astray)
			}

			check(t, os.WriteFile(filepath.Join(point, "NEW"), nil, 0o600))
			awaitThat(t, "the operator's word brings the folder into use", hasBackup)
		})
	}
}
