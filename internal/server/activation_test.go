package server_test

import (
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// The first shard keeps its disk from before the cluster is restored again. With the other it would split payments.
func TestARestoreThatMissedAShardIsNotActivated(t *testing.T) {
	l := restoreTwoShards(t)
	l.expectOneShardAloneNotActivated()

	l.payer = localtest.Operator(t, l.Cluster)
	l.restoreAgain()
}

func TestARestoreThatMissedAShardIsNotActivatedAfterAnActivationWithNoAnswer(t *testing.T) {
	l := restoreTwoShards(t)
	// The activation reached both shards, but the command never heard so, and was not run again.
	check(t, os.Remove(filepath.Join(l.Dir, "generations", "1.everywhere")))
	l.expectOneShardAloneNotActivated()
}

// A restored cluster takes payments before it is activated. It then loses its disks, and is restored again as docs/restore.md says.
func TestAPaymentFromBeforeTheFirstActivationIsLostAndNotExpired(t *testing.T) {
	tollgate := func(args ...string) {
		t.Helper()
		if output, err := exec.Command(localtest.Binary(t), args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	limits := domain.DefaultLimits()
	limits.Shard.Window = 2 * time.Second
	old := localtest.Start(t, localcluster.Options{Replicas: 1, Limits: &limits, Dir: filepath.Join(t.TempDir(), "prod")})
	localtest.Open(t, old, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 1e9})
	backup, dir := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "prod2")
	tollgate("backup", backup, "--cluster", old.Dir)
	check(t, old.Stop(1)) // closing the cluster would give its ports up to any other that starts

	// Steps 2 and 3, at the same addresses.
	config, err := clusterfile.New(clusterfile.Layout{Shards: 1, Replicas: 1, Hosts: []clusterfile.Host{{Name: "127.0.0.1"}}, Port: clusterfile.DefaultPort})
	check(t, err)
	was, is := old.Config.Servers[0], &config.Servers[0]
	is.Door, is.Peer, is.Monitor = was.Door, was.Peer, was.Monitor
	config.Limits = limits
	folder, err := provision.InitFromBackup(t.Context(), dir, config, provision.Restore{Backup: backup, Replaces: old.Dir})
	check(t, err)
	tollgate("restore", "--bundle", folder.Bundle(1), "--from", backup)
	c := localtest.Start(t, localcluster.Options{Dir: dir})

	payer, terms := localtest.Dial(t, c, "1.1", client.Config{}), client.Transfer(1, 2, 1, "EUR")
	id := payer.NewID(terms)
	if p, err := payer.Pay(t.Context(), id, terms); !p.Committed() {
		t.Logf("it takes no payment before its activation, so none can be lost: %+v, %v", p, err)
		return
	}

	// "If the new cluster loses its disks too, stop and empty all its servers, and repeat steps 3 and 4."
	check(t, c.WipeDisk(1))
	check(t, c.DropSyncMarker(1))
	tollgate("restore", "--bundle", folder.Bundle(1), "--from", backup)
	check(t, c.Restart(1))
	check(t, c.WaitReady(t.Context()))
	_, err = c.Activate(t.Context(), identity.Operator(1).Terminal)
	check(t, err)
	check(t, localtest.Operator(t, c).CloseGap(t.Context()))

	var p client.Payment
	localtest.Eventually(t, func(ctx context.Context) error {
		_, _ = payAtRandom(ctx, payer, 2) // so that the floor moves
		p, err = payer.Status(ctx, id)
		if errors.Is(err, client.NotFound) {
			return err
		}
		return nil
	})
	if !errors.Is(err, client.Lost) {
		t.Errorf("a payment that was told \"committed\" is now %v, %v (error %v), and should be lost", p.State, p.Reason, err)
	}
}

// The new cluster has other ports, so the till cannot reach it until its route is changed.
func TestATillThatIsCutOffAcrossARestoreMakesNoIDFromTheGap(t *testing.T) {
	old, r := backedUpCluster(t, nil)
	var route atomic.Value
	route.Store(old.Config.Server(1).Door)
	till := localtest.Dial(t, old, "1.1", client.Config{Dial: func(ctx context.Context, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", route.Load().(string))
	}})
	old.Kill(1)
	restored := localtest.Start(t, localcluster.Options{Replicas: 1, Restore: r})
	localtest.Admit(t, restored)
	sale := client.Transfer(1, 2, 1, "EUR")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if id, err := till.FreshID(ctx, sale); !errors.Is(err, client.Unavailable) {
		t.Errorf("while it is cut off, a new sale has the id %v, and the error %v", id, err)
	}

	route.Store(restored.Config.Server(1).Door)
	ctx, cancel = context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	id, err := till.FreshID(ctx, sale)
	check(t, err)
	if domain.IDTime(id.Time).Generation() == 0 {
		t.Errorf("a new sale has the id %v, which will be answered lost once the gap has closed", id)
	}
}

func restoreTwoShards(t *testing.T) *secondLife {
	options := localcluster.Options{Shards: 2, Replicas: 1}
	l := &secondLife{Cluster: localtest.Start(t, options), t: t, backup: filepath.Join(t.TempDir(), "backup")}
	if output, err := l.tollgate("backup", l.backup, "--cluster", l.Dir); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	l.Kill(1, 2)
	options.Restore = provision.Restore{Backup: l.backup, Replaces: l.Dir}
	l.Cluster = localtest.Start(t, options)
	return l
}

// expectOneShardAloneNotActivated restores the second shard again, while the first keeps its disk.
func (l *secondLife) expectOneShardAloneNotActivated() {
	t := l.t
	check(t, l.WipeDisk(2))
	if output, err := l.tollgate("restore", "--bundle", l.Bundle(2), "--from", l.backup); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	check(t, l.Restart(2))
	check(t, l.WaitReady(t.Context()))
	for range 2 {
		if _, err := l.Activate(t.Context(), identity.Operator(1).Terminal); err == nil || !strings.Contains(err.Error(), "shards [0] still run") {
			t.Fatalf("activating gave error %v", err)
		}
	}
}
