package main

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestAGrowthThatWasKilledBeforeItWroteTheBundlesGoesOn(t *testing.T) {
	t.Parallel()
	_, sh := sharedCluster(t, 0)
	sh.play(publishing + `
$ tollgate grow --dir draft --shards 5 --copy '! grep -q unborn draft/cluster.yaml' 2>&1 | grep -c 'copy failed'
1
$ cp draft/cluster.yaml $C; timeout 120 tollgate grow --dir $C --shards 5 --copy 'cmp $C/cluster.yaml $C/servers/1/cluster.yaml' | grep -c 'is serving'
1
`)
}

func TestStatusNamesTheServersThatHaveNotHeardOfAnothersNewHost(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{})
	c.Kill(3)
	newShell(t, "C="+c.Dir, "TOLLGATE_CLUSTER="+c.Dir).play(publishing + `
$ tollgate move 3 127.0.0.3 --dir draft >/dev/null 2>&1; sh publish 1; eventually 'tollgate status 2>&1 | grep "server 2.*yet to follow"'
$ sh publish 2; eventually '! tollgate status 2>&1 | grep "yet to follow"'
`)
}
