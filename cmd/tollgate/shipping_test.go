package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/archive/archivetest"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// awaitPlan waits until a place can restore the cluster to after the present, by a plan of which good approves.
func awaitPlan(t *testing.T, c *localcluster.Cluster, good func(backup.Plan) bool) (plan backup.Plan) {
	t.Helper()
	place, err := backup.OpenPlace(c.Config.Backups.Address)
	noError(t, err)
	now := time.Now()
	localtest.Eventually(t, func(ctx context.Context) error {
		plan, err = place.Plan(ctx, c.Config.ID, time.Time{})
		if err == nil && (plan.Time.Before(now) || !good(plan)) {
			return fmt.Errorf("the plan is %+v", plan.Summary())
		}
		return err
	})
	return plan
}

func anyPlan(backup.Plan) bool { return true }

func untilStatusSays(words string) string {
	return fmt.Sprintf("$ until tollgate status 2>&1 | grep -q '%s'; do ((SECONDS < 60)) || exit 1; sleep 0.2; done\n", words)
}

func testAClusterKeepsItsOwnBackups(t *testing.T, address string) {
	key, err := age.GenerateX25519Identity()
	noError(t, err)
	limits := domain.DefaultLimits()
	limits.Shard.Window = 2 * time.Second
	limits.Shard.SegmentRows = 1
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 3, Limits: &limits,
		Backups: clusterfile.Backups{Address: address, Every: 2 * time.Second, KeepFor: 10 * time.Second, Recipients: []string{key.Recipient().String()}}})
	sh := newShell(t, "TOLLGATE_CLUSTER="+c.Dir, "PLACE="+address)
	localtest.Enrol(t, c, "1.1")
	sh.play(untilStatusSays("restored is .* old") + `
$ tollgate account open 7 --count 2 --owner 1 --currency EUR --balance 10.00 >/dev/null
$ for way in '--from 7 --to 8' '--from 8 --to 7'; do tollgate pay --as 1.1 $way --amount 2.50 --currency EUR &>/dev/null; done
`)
	first := awaitPlan(t, c, func(p backup.Plan) bool { return len(p.Shards[0].History) > 0 })

	c.Kill(c.Servers()...)
	noError(t, c.Restart(c.Servers()...))
	place, err := backup.OpenPlace(address)
	noError(t, err)
	later := awaitPlan(t, c, func(backup.Plan) bool {
		bases, err := place.Bases(t.Context(), c.Config.ID)
		return err == nil && bases[0].At.Entries > first.Shards[0].At.Entries // the first has expired
	})
	if was, is := first.Shards[0].History[0], later.Shards[0].History[0]; was != is {
		t.Errorf("a segment was copied to %s, and again to %s", was.Name, is.Name)
	}
	c.Kill(c.Servers()...)
	sh.play(`
$ tollgate backup verify "$PLACE"
Cluster ..., of generation 0, can be restored to ...: 2 shards, ... MB, encrypted.
`)
}

func TestAClusterKeepsItsOwnBackupsInAFolder(t *testing.T) {
	t.Parallel()
	testAClusterKeepsItsOwnBackups(t, t.TempDir())
}

func TestAPlaceThatIsLostIsReportedAndFilledAgain(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "backups")
	noError(t, os.Mkdir(dir, 0o700))
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1, Backups: clusterfile.Backups{Address: dir, Every: 3 * time.Second}})
	localtest.Enrol(t, c, "1.1")
	awaitPlan(t, c, anyPlan)
	noError(t, os.Rename(dir, dir+"-unmounted"))
	sh := newShell(t, "TOLLGATE_CLUSTER="+c.Dir)
	sh.play(untilStatusSays("server 1: .*backup.*no such file") + `
$ tollgate account open 7 --count 2 --owner 1 --currency EUR --balance 10.00 >/dev/null
$ tollgate pay --as 1.1 --from 7 --to 8 --amount 2.50 --currency EUR &>/dev/null
`)
	noError(t, os.Mkdir(dir, 0o700))
	sh.play(untilStatusSays("server 1: .*make an empty file named NEW"))
	noError(t, os.WriteFile(filepath.Join(dir, "NEW"), nil, 0o600))
	awaitPlan(t, c, anyPlan)
}

func testABackupToABucket(t *testing.T, address string) {
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1})
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir, "PLACE="+address).play(`
$ tollgate status | grep -o 'has no place for backups'
has no place for backups
$ tollgate backup verify "$PLACE"
tollgate: ... holds no backup
[exit 1]
$ tollgate backup "$PLACE" && tollgate backup "$PLACE"
A backup of cluster ... is in s3://..., not encrypted: 2 shards, 0.0 MB.
A backup of cluster ... is in s3://..., not encrypted: 2 shards, 0.0 MB.
$ tollgate backup verify "$PLACE"
Cluster ..., of generation 0, can be restored to ...: 2 shards, 0.0 MB, not encrypted.
$ tollgate backup gs://ledger/backups &>/dev/null || echo refused; ls -d *: 2>/dev/null; true
refused
`)
}

func TestABackupToABucket(t *testing.T) {
	t.Parallel()
	server, err := archivetest.Start(t.TempDir())
	noError(t, err)
	defer server.Close()
	testABackupToABucket(t, server.Address)
}

func TestInitSaysWhereBackupsGo(t *testing.T) {
	t.Parallel()
	newShell(t).play(`
$ tollgate init --dir a --shards 1 2>/dev/null | tail -n 1
It has no place for backups, ...
$ tollgate init --dir b --shards 1 --backups kept 2>/dev/null | tail -n 1; grep -A1 ^backups b/servers/1/cluster.yaml; ls -d kept
It keeps its backups and logs in /.../kept.
backups:
address: /.../kept
kept
$ for bad in '--backups gs://ledger' '--backups kept --encrypt-to nonsense'; do tollgate init --dir c $bad &>/dev/null || echo refused; done; test ! -e c
refused
refused
`)
}

func TestNoCommandGoesThroughAWebProxy(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	// Go exempts loopback numbers and the exact name localhost from a proxy. The monitor stands for one that refuses.
	door := strings.Replace(c.Config.Server(1).Door, "127.0.0.1", "Localhost", 1)
	newShell(t, "TOLLGATE_SERVERS="+door, "TOLLGATE_CREDENTIALS="+c.OperatorDir(), "HTTPS_PROXY=http://"+c.Config.Server(1).Monitor, "NO_PROXY=", "no_proxy=").play(`
$ for command in status audit 'backup monday'; do tollgate $command >/dev/null || echo $command failed; done
`)
}
