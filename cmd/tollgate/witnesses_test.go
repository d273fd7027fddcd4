package main

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestAShardWithAReplicaDownNeedsItsWitnesses(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 3})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 1, Owner: 1, Currency: "EUR"})
	shard := c.Topology.ShardOfAccount(1)
	replicas, witnesses := c.Topology.MachinesOf(shard), c.Topology.Witnesses(shard)
	sh := newShell(t, "TOLLGATE_SERVERS="+c.Config.Server(replicas[0]).Door, "TOLLGATE_CREDENTIALS="+c.OperatorDir())
	const reads = "\n$ eventually 'tollgate account show 1'\n"

	c.Kill(witnesses[1:]...)
	sh.play(reads + `$ eventually 'tollgate status 2>&1 | grep "witnesses are out of reach, so the shard needs 3 of its 3"'` + "\n")
	c.Kill(replicas[2])
	sh.play(`
$ tollgate account show 1 --timeout 3s 2>&1 | grep -o unavailable
unavailable
$ eventually 'tollgate status 2>&1 | grep "must also reach most of their witnesses"'
`)
	noError(t, c.Restart(witnesses[1]))
	sh.play(reads)
}

func TestAFolderRefusesOtherWitnessesThanItWasFormattedWith(t *testing.T) {
	t.Parallel()
	newShell(t).play(`
$ tollgate init --dir c --shards 3 --hosts 127.0.0.1 >/dev/null 2>&1 && tollgate format --bundle c/servers/1 >/dev/null
$ echo 'witnesses: {0: [7, 8, 9]}' >>c/servers/1/cluster.yaml; tollgate server --bundle c/servers/1 --sync-marker .
tollgate: ... belongs to server 1 ..., not to server 1 ..., witnesses [7 8 9]): ...
[exit 1]
`)
}
