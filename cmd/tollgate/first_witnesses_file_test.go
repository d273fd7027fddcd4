package main

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestAShardOutlivesAServerWhileOnlyOneHasTheFileThatAddsWitnesses(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: sharedAccounts, Owner: 1, Currency: "EUR", OpeningBalance: 1e6})
	tr := startTraffic(t, localtest.Dial(t, c, "1.1", client.Config{}))
	sh := giveTheSecondServerWitnesses(t, c)
	c.Kill(1)
	tr.goesOn()
	sh.play(`
$ sh publish 3 4 5 6; eventually 'tollgate status --json | jq -e "[.servers[3:][].witnessed] == [[0], [0], [0]]"'
$ eventually '! tollgate status 2>&1 | grep "cluster file"'
`)
	tr.goesOn()
	tr.check()
}

func giveTheSecondServerWitnesses(t *testing.T, c *localcluster.Cluster) *shell {
	sh := newShell(t, "C="+c.Dir, "TOLLGATE_CLUSTER="+c.Dir)
	for id := 4; id <= 6; id++ {
		addServer(t, c, sh, id)
	}
	sh.play(publishing + `
$ tollgate machine spread --add-witnesses --dir draft --copy '! grep -q witness_moves draft/cluster.yaml' 2>/dev/null | grep -c 'Shard 0 gets a witness'
3
$ sh publish 2; eventually 'tollgate status 2>&1 | grep "cluster file"'
`)
	return sh
}

func TestAServerThatReachesNoOtherReplicaDoesNotTakeUpTheFirstWitnesses(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 1, Owner: 1, Currency: "EUR"})
	sh := giveTheSecondServerWitnesses(t, c)
	c.Kill(1, 3)
	sh.play(`
$ sh publish 4 5 6; sleep 7
`)
	noError(t, c.Restart(3))
	sh.play(`
$ eventually 'tollgate account show 1 --timeout 2s'
`)
}
