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
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// The revocation does not go through the cluster's folder, and the only disk that has it goes back.
func TestARevocationOutlastsEveryDiskThatHadIt(t *testing.T) {
	old, r := backedUpCluster(t, nil)
	stolen := localtest.Enrol(t, old, "1.2")
	old.Kill(1)
	check(t, old.CopyDisk(1))
	check(t, old.Restart(1))
	check(t, old.WaitReady(t.Context()))
	check(t, localtest.Operator(t, old).Revoke(t.Context(), client.Terminal{Member: 1, Number: 2}))
	check(t, old.RollBackDisk(1))
	if c := localtest.Start(t, localcluster.Options{Replicas: 1, Restore: r}); readsAccount(t.Context(), c, stolen) == nil {
		t.Error("the revoked terminal was served")
	}
}

// registerOf returns the folder of a cluster's register, if that is in its archive.
func registerOf(c *localcluster.Cluster) string {
	return filepath.Join(c.Config.Archive.Places[0].From(c.Bundle(1)), "revoked")
}

func wantRevoked(t *testing.T, c *localcluster.Cluster, dir string) {
	t.Helper()
	localtest.Eventually(t, func(ctx context.Context) error {
		err := readsAccount(ctx, c, dir)
		if err == nil {
			t.Fatal("the revoked terminal was served")
		}
		if errors.Is(err, client.Revoked) {
			return nil
		}
		return err
	})
}

func TestARevocationInTheLastMomentOutlastsTheWholeCluster(t *testing.T) {
	for _, folderIsLost := range []bool{false, true} {
		place := t.TempDir()
		old, r := backedUpClusterOf(t, localcluster.Options{Replicas: 1, Backups: clusterfile.Backups{Address: place}})
		honest, stolen := localtest.Enrol(t, old, "1.1"), localtest.Enrol(t, old, "1.2")
		localtest.Revoke(t, old, "1.2")
		check(t, old.WipeDisk(1))
		if folderIsLost {
			r.Replaces, r.Generation, r.Authority = "", 5, old.AuthorityDir()
			r.Stopped = true
		}
		l := secondLife{t: t, Cluster: localtest.Start(t, localcluster.Options{Replicas: 1, Restore: r, Backups: old.Config.Backups})}
		if l.KnowsRevoked() == folderIsLost {
			t.Errorf("with the folder lost (%v), the list is taken for whole: %v", folderIsLost, l.KnowsRevoked())
		}
		if output, err := l.tollgate("activate", "--dir", l.Dir, "--revoked", os.DevNull); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		localtest.Eventually(t, func(ctx context.Context) error { return readsAccount(ctx, l.Cluster, honest) })
		wantRevoked(t, l.Cluster, stolen)
	}
}

func TestARevocationTakesEffectButIsNotConfirmedWhileTheRegisterIsAway(t *testing.T) {
	t.Parallel()
	place := filepath.Join(t.TempDir(), "place") // which does not exist yet
	c := localtest.Start(t, localcluster.Options{Replicas: 1, Backups: clusterfile.Backups{Address: place}})
	stolen := localtest.Enrol(t, c, "1.2")
	operator := localtest.Operator(t, c)
	localtest.Eventually(t, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		err := operator.Revoke(ctx, client.Terminal{Member: 1, Number: 2})
		if e, ok := errors.AsType[*client.Error](err); !ok || !e.Unknown {
			t.Fatalf("got %v, want an unknown outcome", err)
		}
		if strings.Contains(err.Error(), "revoked in the running cluster") {
			return nil
		}
		return err
	})
	wantRevoked(t, c, stolen)
	complains := func(ctx context.Context) bool {
		return strings.Contains(strings.Join(c.States(ctx, 1)[0].GetHealthProblems(), "\n"), "register")
	}
	awaitThat(t, "the server says so", complains)

	check(t, os.Mkdir(place, 0o700))
	awaitThat(t, "the server enters it by itself", func(ctx context.Context) bool {
		entries, _ := filepath.Glob(filepath.Join(place, "revoked", "*", "terminal-1.2.*"))
		return len(entries) > 0 && !complains(ctx)
	})
	localtest.Revoke(t, c, "1.2")
}

func TestARestoreThatFindsNoRegisterLetsNobodyInByItself(t *testing.T) {
	place := t.TempDir()
	old, r := backedUpClusterOf(t, localcluster.Options{Replicas: 1, Backups: clusterfile.Backups{Address: place}})
	honest := localtest.Enrol(t, old, "1.1")
	old.Kill(1)
	check(t, os.RemoveAll(filepath.Join(place, "revoked")))
	if c := localtest.Start(t, localcluster.Options{Replicas: 1, Restore: r}); c.KnowsRevoked() || readsAccount(t.Context(), c, honest) == nil {
		t.Error("the list on a disk was taken for whole")
	}
}

func TestServersThatAreRestoredAgainKnowWhomTheyRevoked(t *testing.T) {
	l := startSecondLife(t)
	stolen := localtest.Enrol(t, l.Cluster, "1.2")
	check(t, localtest.Operator(t, l.Cluster).Revoke(t.Context(), client.Terminal{Member: 1, Number: 2}))
	l.refill()
	wantRevoked(t, l.Cluster, stolen)

	register := registerOf(l.Cluster)
	check(t, os.Rename(register, register+"-away"))
	l.refill()
	time.Sleep(time.Second) // in which they must not begin a register that seems whole
	if output, err := l.tollgate("activate", "--dir", l.Dir); err == nil || !strings.Contains(output, "only once") {
		t.Fatalf("with no register, the activation gave %v: %s", err, output)
	}
	check(t, os.Rename(register+"-away", register))
	l.activate()
	l.Kill(l.Servers()...)
	check(t, errors.Join(l.Restart(l.Servers()...), l.WaitReady(t.Context())))
	wantRevoked(t, l.Cluster, stolen)
}
