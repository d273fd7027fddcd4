package main

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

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
