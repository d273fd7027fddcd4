package main

import (
	"flag"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

func TestAuditBackupAndRestore(t *testing.T) {
	t.Parallel()
	limits := domain.DefaultLimits()
	limits.Shard.MaxLease = 5 * time.Second // which each lock after a restore must wait out
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 3, Limits: &limits})
	localtest.Enrol(t, c, "1.1")
	backup := filepath.Join(t.TempDir(), "backup")
	next := filepath.Join(t.TempDir(), "new")
	sh := newShell(t, "TOLLGATE_CLUSTER="+c.Dir, "BACKUP="+backup, "NEW="+next)
	sh.play(`
$ tollgate account open 7 --owner 1 --currency EUR --balance 10.00
account 7 is open
$ tollgate account open 8 --owner 2 --currency EUR
account 8 is open
$ tollgate pay --as 1.1 --from 7 --to 8 --amount 2.50 --currency EUR &>/dev/null
$ tollgate budget set 7 --payments 100 >/dev/null; tollgate inviters set 2 --as 1.1 >/dev/null
$ { tollgate account freeze 8; tollgate account close 8; tollgate member suspend 2; tollgate confinement set 1.2 --receive-only --as 1.1; } >/dev/null
$ tollgate audit
Cut 1: 2 shards, 6 replicas, 2 accounts, 1 payments (1 committed), 3 postings.
EUR: opened with 10.00; 10.00 in accounts and 0.00 on its way.
  operator 0.1 created 10.00 in 2 accounts, and allowed overdrafts of 0.00.
Money is conserved, ...
$ tollgate audit --json
{"cut":2,...,"money":{"EUR":{"opening":1000,"balances":1000,"on_its_way":0,"created_by":{"0.1":{"accounts":2,"opening":1000,"overdraft":0}}}},"differences":[],"unchecked":[]}
$ tollgate audit --as 1.1
tollgate: take a cut: not_permitted: ...
[exit 1]
`)
	c.Kill(1)
	sh.play(`
$ tollgate audit
...
not checked: server 1 of shard 0: ...
tollgate: the audit is not complete: ...
[exit 4]
$ tollgate backup "$BACKUP"
Backup ... is in ...: 2 shards, 0.0 MB.
$ tollgate backup verify "$BACKUP"
Backup ... is whole: 2 shards of cluster ...
$ tollgate restore --bundle "$TOLLGATE_CLUSTER/servers/1" --from "$BACKUP"
tollgate: cluster ... was not made for a restore: ...
[exit 1]
$ tollgate init --dir "$NEW" --shards 2 --restore "$BACKUP"
tollgate: the new cluster's fencing tokens must be above all earlier ones, ...
[exit 1]
`)
	c.Kill(c.Servers()...)
	sh.play(`
$ tollgate init --dir "$NEW" --shards 3 --restore "$BACKUP" --replaces "$TOLLGATE_CLUSTER"
tollgate: the backup has 2 shards and the new cluster 3: make it with --shards 2
[exit 1]
$ tollgate init --dir "$NEW" --shards 2 --restore "$BACKUP" --replaces "$TOLLGATE_CLUSTER" 2>&1 | grep -o 'This is generation [0-9]*'
This is generation 1
$ tollgate init --dir "$NEW-2" --shards 2 --restore "$BACKUP" --replaces "$TOLLGATE_CLUSTER"
tollgate: --replaces: the cluster in ... has been replaced by cluster ..., of generation 1, in ...
[exit 1]
$ tollgate format --bundle "$NEW/servers/1"
tollgate: cluster ... is to start from backup ...: use tollgate restore
[exit 1]
$ tollgate restore --bundle "$NEW/servers/1" --from "$BACKUP"
Restored. ...
When every shard is up, run once: tollgate activate
$ tollgate activate --dir "$NEW" --timeout 100ms
tollgate: ...
[exit 1]
$ tollgate restore --bundle "$NEW/servers/1" --from "$BACKUP"
tollgate: ... already holds a replica: ...
[exit 1]
`)
	// That cluster's register is empty, so ten generations are skipped.
	restored := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1, Limits: &limits, Restore: provision.Restore{Backup: backup, Replaces: next}})
	localtest.Enrol(t, restored, "1.1")
	sh = newShell(t, "TOLLGATE_CLUSTER="+restored.Dir, "BACKUP="+backup)
	sh.play(`
$ tollgate lock --as 1.1 door -- printenv TOLLGATE_TOKEN 2>/dev/null
120000000000001
$ tollgate backup "$BACKUP-2" --json | grep -o '"generation":[0-9]*'
"generation":12
$ tollgate budget | tail -n 1; tollgate inviters --as 1.1
7 100* ...
only these members may invite 1.1: 2
$ tollgate account show 8 | tail -n 1; tollgate member show 2; tollgate confinement show 1.2
account 8 is frozen and closing
member 2 is suspended
1.2 may only receive
$ tollgate acts | grep -o '0.1 .*opening=1000'
0.1 open_accounts runs=[{first=7 count=1 owner=1 currency=EUR opening=1000
$ tollgate audit
Cut ...: 2 shards, 2 replicas, 2 accounts, 1 payments (1 committed), 3 postings.
...
`)

	// The restored cluster loses its disks too, and its machines restart.
	for _, id := range restored.Servers() {
		noError(t, restored.WipeDisk(id))
		noError(t, restored.DropSyncMarker(id))
	}
	sh.play(`
$ for n in 1 2; do tollgate restore --bundle "$TOLLGATE_CLUSTER/servers/$n" --from "$BACKUP" >/dev/null; done
`)
	noError(t, restored.Restart(restored.Servers()...))
	noError(t, restored.WaitReady(t.Context()))
	sh.play(`
$ tollgate status | grep -c "run tollgate activate"
2
$ tollgate lock --as 1.1 door -- printenv TOLLGATE_TOKEN
tollgate: ... an operator must run tollgate activate
[exit 1]
$ tollgate activate --dir "$TOLLGATE_CLUSTER" --as 1.1
tollgate: ...not_permitted...
[exit 1]
$ tollgate activate --dir "$TOLLGATE_CLUSTER"
tollgate: cluster ... may have served, ... run tollgate recover --replaces ... add --from ...
[exit 1]
$ tollgate lock --as 1.1 door -- printenv TOLLGATE_TOKEN
tollgate: ... an operator must run tollgate activate
[exit 1]
`)
	restored.Kill(restored.Servers()...)
	third := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1, Limits: &limits, Restore: provision.Restore{Backup: backup, Replaces: restored.Dir}})
	localtest.Enrol(t, third, "1.1")
	newShell(t, "TOLLGATE_CLUSTER="+third.Dir).play(`
$ tollgate lock --as 1.1 door -- printenv TOLLGATE_TOKEN 2>/dev/null
130000000000001
$ tollgate acts | grep -o '0.1 .*generation=13' | head -1
0.1 activate ...generation=13
`)
}

func TestTheOldReleaseTakesNoBackupOfAnUpgradedCluster(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	c.Install(localcluster.Release{Binary: c.Binary, Flag: "--trial-release"}, 1)
	noError(t, c.Restart(1))
	noError(t, c.WaitReady(t.Context()))
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ tollgate backup b >/dev/null 2>&1 && cp -r b earlier
$ eventually 'tollgate upgrade finish'
$ tollgate backup b
...
tollgate: no backup was taken, and any earlier one is kept, since shard 0 is at version trial, ...: install the release that the cluster was upgraded to
[exit 1]
$ diff -r earlier b
$ tollgate backup verify b
Backup ... is whole: ...
`)
}

var (
	cutAccounts = flag.Int("cut-accounts", 10_000, "accounts for BenchmarkAuditAndBackup")
	cutPayments = flag.Int("cut-payments", 10_000, "payments for BenchmarkAuditAndBackup")
)

// BenchmarkAuditAndBackup reads one shard of three real servers, with all its payments in the live state.
func BenchmarkAuditAndBackup(b *testing.B) {
	limits := domain.DefaultLimits()
	limits.Budget.KeptBytes = 1e9
	limits.Budget.GatewayKeptBytes = 1e9
	limits.Total.KeptBytes = 1e9
	c := localtest.Start(b, localcluster.Options{Limits: &limits})
	for first := 0; first < *cutAccounts; first += 50_000 {
		count := min(50_000, *cutAccounts-first)
		localtest.Open(b, c, client.AccountRun{First: uint64(first + 1), Count: uint64(count), Owner: 1, Currency: "EUR", OpeningBalance: 1e9})
	}
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	credentials, err := c.Authority.Issue(identity.Gateway(domain.Terminal(1, 1)))
	must(err)
	gateway, err := client.Dial(b.Context(), client.Config{Servers: c.Config.Doors(), TLS: credentials.ClientTLS(), Pace: time.Millisecond})
	must(err)
	defer gateway.Close()
	var started atomic.Uint64
	var group sync.WaitGroup
	for range 2000 {
		group.Go(func() {
			for n := started.Add(1); n <= uint64(*cutPayments); n = started.Add(1) {
				from := n * 7919 % uint64(*cutAccounts-1)
				terms := client.Transfer(from+1, from+2, 1, "EUR")
				if err := committed(gateway.Pay(b.Context(), gateway.NewID(terms), terms)); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	group.Wait()

	dir := b.TempDir()
	take := func() *cut.Cut {
		taken, err := cut.Take(b.Context(), c.Config.Doors(), c.Operator.ClientTLS())
		must(err)
		b.Cleanup(taken.Close)
		return taken
	}
	b.Run("audit", func(b *testing.B) {
		for b.Loop() {
			if report := take().Audit(b.Context()); !report.Passed() {
				b.Fatal(report)
			}
		}
	})
	b.Run("backup", func(b *testing.B) {
		for b.Loop() {
			m, err := take().BackUp(b.Context(), dir)
			if err != nil {
				b.Fatal(err)
			}
			b.ReportMetric(float64(m.Bytes())/1e6, "MB")
		}
	})
}
