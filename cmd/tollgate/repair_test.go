package main

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// Server 1 has a replica of shard 0 and witnesses shard 2. Only servers 4 and 7 share its site.
func TestADeadServersSeatsAreRebuiltOnceThatIsTurnedOn(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 3, Spread: localcluster.Spread{Machines: 9}})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: sharedAccounts, Owner: 1, Currency: "EUR", OpeningBalance: 1e6})
	tr := startTraffic(t, localtest.Dial(t, c, "1.1", client.Config{}))
	sh := newShell(t, "C="+c.Dir)
	c.Kill(1)
	sh.play(apart + `
$ tollgate init --dir new >/dev/null 2>&1; grep -c repair_after new/cluster.yaml
0
[exit 1]
$ eventually 'tollgate status | grep "^shard 0: short.*Nothing is being rebuilt: that needs repair_after"'
$ echo 'repair_after: 1h' >>ops/cluster.yaml; tollgate publish --dir ops >/dev/null
$ eventually 'tollgate status | grep "^shard 0: short.*What stays down for 1h0m0s is rebuilt elsewhere"' && tollgate status --json | jq -c '[.servers[1:][].metrics.layout_published] | unique'
[1]
$ sed -i 's/^repair_after.*/repair_after: 20s/' ops/cluster.yaml; tollgate publish --dir ops >/dev/null; rm -r ops/authority
$ rebuilt() { tollgate status --json | jq -e '.short == null and .servers[3].witnessed == [0, 2] and [.servers[6].replicas[].shard] == [0, 2]'; }
$ eventually rebuilt || eventually rebuilt || eventually rebuilt
$ tollgate acts --json | jq -r 'select(.kind == "consent_to_repair") | "\(.shards[0]) \(.details.dead) \(.details.spare)"' | sort -u
0 1 7
2 1 4
`)
	c.Kill(2) // so shard 0 needs its new replica
	tr.goesOn()
	noError(t, c.Restart(1, 2))
	sh.play(`
$ eventually 'test -e $C/servers/1/data/shard-0/MOVED' && eventually 'well 9' && untouched
$ eventually 'tollgate move 7 --shard 0 --to 1 --dir ops' && eventually 'well 9' && eventually 'tollgate audit'
`)
	tr.check()
}

func TestALostSiteAndALeaderThatIsCutOffMoveNothing(t *testing.T) {
	t.Parallel()
	const after = 15 * time.Second
	c := localtest.Start(t, localcluster.Options{Shards: 3, Spread: localcluster.Spread{Machines: 9}, RepairAfter: after, Partitionable: true})
	c.Kill(3, 6, 9)
	leader, err := c.Leader(t.Context(), 0)
	noError(t, err)
	sh := newShell(t, "C="+c.Dir)
	sh.play(apart + `
$ eventually 'tollgate status | grep "^shard 0: short.*no server with room can stand in for server 3"'
`)
	c.Isolate(leader)
	time.Sleep(after + 5*time.Second) // for a wrong repair to show. A right cluster passes after any time.
	sh.play(`
$ tollgate status --json 2>/dev/null | jq -c '[.servers[].metrics.layout_published // 0] | unique'
[0]
`)
}

// Only server 7, which has no replica, could stand in for server 1.
func TestNothingIsRebuiltOnADeadServerThatHasNoReplica(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Spread: localcluster.Spread{Machines: 9}, RepairAfter: time.Hour})
	c.Kill(1, 7)
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ eventually 'tollgate status | grep "^shard 0: short.*no server with room can stand in for server 1"'
`)
}
