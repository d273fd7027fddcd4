package server_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// The place's address is relative, so each server has a mount point of its own, in its bundle.
func TestABareMountPointIsNotTakenForThePlaceOfTheBackups(t *testing.T) {
	t.Parallel()
	share := t.TempDir() // first, so that it is removed only after the servers have stopped
	c := localtest.Start(t, localcluster.Options{Backups: clusterfile.Backups{Address: "mount"}})
	for _, id := range c.Servers() {
		check(t, os.MkdirAll(filepath.Join(c.Bundle(id), "mount"), 0o700))
	}
	problems := func(ctx context.Context) (all string) {
		for _, state := range c.States(ctx, c.Servers()...) {
			all += strings.Join(state.GetHealthProblems(), "\n")
		}
		return all
	}
	awaitThat(t, "the leader says so", func(ctx context.Context) bool { return strings.Contains(problems(ctx), "mounted on every server") })
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if localtest.Operator(t, c).Revoke(ctx, client.Terminal{Member: 1, Number: 2}) == nil {
		t.Error("a revocation was confirmed")
	}

	for _, id := range c.Servers() {
		point := filepath.Join(c.Bundle(id), "mount")
		if astray, _ := filepath.Glob(filepath.Join(point, "*", c.Config.ID, "shard-*")); len(astray) > 0 {
			t.Errorf("backups went into %v", astray)
		}
		check(t, errors.Join(os.Rename(point, point+".hidden"), os.Symlink(share, point)))
	}
	place, err := backup.OpenPlace(share)
	check(t, err)
	localtest.Eventually(t, func(ctx context.Context) error {
		_, err := place.Check(ctx)
		return err
	})
	localtest.Revoke(t, c, "1.2")
	if entries, _ := filepath.Glob(filepath.Join(share, "revoked", "*", "terminal-1.2.*")); len(entries) == 0 {
		t.Error("the share lacks the revocation")
	}
}
