package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func refusesItsFile(t *testing.T, c *localcluster.Cluster, id domain.MachineID) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if log, _ := c.RunUntilExit(ctx, id); !strings.Contains(log, "lacks moves of shard 0's replicas or witnesses") {
		t.Errorf("server %d says: %s", id, log)
	}
}

func TestAnOlderFileTakesNoWitnessesAway(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: sharedAccounts, Owner: 1, Currency: "EUR", OpeningBalance: 1e6})
	tr := startTraffic(t, localtest.Dial(t, c, "1.1", client.Config{}))
	sh := giveTheSecondServerWitnesses(t, c)
	sh.play(`
$ sh publish 1 3 4 5 6; eventually 'tollgate status --json | jq -e "[.servers[3:][].witnessed] == [[0], [0], [0]]"'
$ eventually '! tollgate status 2>&1 | grep "cluster file"'
`)
	c.Kill(2)
	sh.play(`
$ cp $C/cluster.yaml $C/servers/2/cluster.yaml
`)
	refusesItsFile(t, c, 2)
	tr.goesOn()

	// With an empty disk, only the shard's log can tell it.
	noError(t, errors.Join(c.WipeDisk(2), c.Restart(2)))
	sh.play(`
$ eventually 'grep "log has later witnesses than the cluster file" ` + c.LogPath(2) + `'
`)
	tr.goesOn()
	tr.check()
}

func TestAnOlderFileRevivesNoSeatThatHasMoved(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Spread: localcluster.Spread{Machines: 9}})
	sh := newShell(t, "C="+c.Dir, "TOLLGATE_CLUSTER="+c.Dir)
	sh.play(fromFiles + `
$ cp $C/cluster.yaml older
$ tollgate move 1 --shard 0 --to 7 --dir $C >/dev/null 2>&1 && eventually 'tollgate move 4 --shard 0 --to 8 --dir $C'
$ eventually '[ $(ls $C/servers/[14]/data/seats-* | wc -l) = 2 ] && tollgate status'
`)
	c.Kill(1, 4)
	sh.play(`
$ cp older $C/servers/1/cluster.yaml; cp older $C/servers/4/cluster.yaml
`)
	refusesItsFile(t, c, 1)
	refusesItsFile(t, c, 4)
}

func TestABornShardsLastDiskIsKeptThoughItsParentGoesBack(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Spread: localcluster.Spread{Machines: 9}})
	sh := newShell(t, "C="+c.Dir, "TOLLGATE_CLUSTER="+c.Dir)
	older := c.Servers()[:6]
	c.Kill(older...)
	for _, id := range older {
		noError(t, c.CopyDisk(id))
	}
	noError(t, errors.Join(c.Restart(older...), c.WaitReady(t.Context())))
	sh.play(`
$ tollgate grow --dir $C --shards 3 --copy "! grep -q unborn $C/cluster.yaml || cp $C/cluster.yaml unborn.yaml" 2>&1 | grep takes
Shard 2, on servers [7 8 9], takes half of shard 0.
$ tollgate account open 1 --count 20 --owner 1 --currency EUR --balance 1.00 >/dev/null
`)
	c.Kill(c.Servers()...)
	for _, id := range older {
		noError(t, c.RollBackDisk(id))
	}
	noError(t, errors.Join(c.WipeDisk(8), c.WipeDisk(9)))
	for _, id := range c.Servers() {
		noError(t, c.DropSyncMarker(id))
	}
	sh.play(`
$ for bundle in $C/servers/*; do cp unborn.yaml $bundle/cluster.yaml; done
`)
	noError(t, c.Restart(c.Servers()...))
	sh.play(`
$ eventually 'tollgate status --json | jq -e "any(.servers[:3][]; .role == \"leader\")"'; sleep 8
`)
	if _, err := os.Stat(filepath.Join(c.DataDir(7), "shard-2", "damaged")); err == nil {
		t.Error("the last disk has been emptied")
	}
}
