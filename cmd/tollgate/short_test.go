package main

import (
	"fmt"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestASpareTakesADeadServersPlaceWithTheAuthorityOffline(t *testing.T) {
	t.Parallel()
	c, sh := sharedCluster(t, 0)
	tr := startTraffic(t, localtest.Dial(t, c, "1.1", client.Config{}))
	sh.play(fmt.Sprintf("\n$ tollgate machine add 127.0.0.1=site1 --port %d --dir $C >/dev/null\n", sparePort(t)))
	runServer(t, c, c.Bundle(7))
	sh.play(`
$ eventually 'tollgate status --whole | grep "7 of 7 servers"'; mv $C/authority offline
`)
	c.Kill(1)
	sh.play(`
$ eventually 'tollgate status | grep "^shard 0, 2: short, without the replica on server 1. Start server 1. .*machine remove 1"'
$ eventually 'tollgate status | grep "^shard 1, 3: short, without the witness on server 1"'
$ eventually 'tollgate status'; eventually 'tollgate status --whole 2>&1 | grep "shard 0, 1, 2, 3 lacks"'; ! tollgate status --whole &>/dev/null
$ eventually 'curl -s $MONITOR2/metrics $MONITOR3/metrics | grep "^tollgate_replicas_missing{.*shard=\"0\"} 1"'
$ tollgate machine add 127.0.0.1 --dir $C
tollgate: ... This command needs the authority: bring it back to ...
[exit 1]
$ eventually 'tollgate move 1 --shard 0 --to 7 --dir $C'; tollgate machine remove 1 --dir $C 2>&1 | grep -o 'Server 1 is removed'
Server 1 is removed
$ eventually 'tollgate status --whole | grep "6 of 6 servers"'; eventually 'tollgate status --whole'; mv offline $C/authority
`)
	tr.check()
}

func TestAClusterIsNotWholeFromTheMomentThatAServerDies(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Spread: localcluster.Spread{Machines: 9}})
	for _, id := range []domain.MachineID{3, 9} { // a replica, and a witness
		newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play("\n$ eventually 'tollgate status --whole'\n")
		c.Kill(id)
		newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play("\n$ ! tollgate status --whole &>/dev/null\n")
		noError(t, c.Restart(id))
	}
}
