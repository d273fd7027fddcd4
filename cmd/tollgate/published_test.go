package main

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// apart gives a transcript a folder that no server reads. Its command untouched fails once any bundle's file has changed.
const apart = `
$ cp -r $C ops 2>/dev/null; export TOLLGATE_CLUSTER=$PWD/ops; cksum $C/servers/*/cluster.yaml >sums
$ untouched() { cksum $C/servers/*/cluster.yaml | cmp - sums; }
$ well() { tollgate status --json | jq -e ".up == $1 and .serving and .short == null and ([.servers[] | .health_problems[]?, .replicas[]?.health_problems[]?] == [])"; }
$ holdings() { tollgate status --json 2>/dev/null | jq -c '[.servers[] | [(.replicas // [.])[].shard]]'; }
`

// startAlone runs a server from a copy of its bundle, which no later command changes.
func startAlone(t *testing.T, c *localcluster.Cluster, sh *shell, id domain.MachineID) *localcluster.Process {
	sh.play(fmt.Sprintf("\n$ rm -rf hosts/%[1]d; mkdir -p hosts archive; cp -r ops/servers/%[1]d hosts; rm -rf hosts/%[1]d/data\n", id))
	return runServer(t, c, fmt.Sprint(sh.dir, "/hosts/", id))
}

func TestServersJoinAndTakeOverUnderLoadWithNoFileCopied(t *testing.T) {
	t.Parallel()
	c, sh := sharedCluster(t, 0)
	c.Kill(1, 3) // since they are to stop by themselves
	first, third := runServer(t, c, c.Bundle(1)), runServer(t, c, c.Bundle(3))
	tr := startTraffic(t, localtest.Dial(t, c, "1.1", client.Config{}))
	sh.play(apart)
	for range 3 {
		sh.play(fmt.Sprintf("\n$ tollgate machine add 127.0.0.1 --port %d --dir ops >/dev/null\n", sparePort(t)))
	}
	startAlone(t, c, sh, 9) // before those with lower numbers
	sh.play("\n$ eventually 'tollgate status | grep \"7 of 9 servers\"'\n")
	startAlone(t, c, sh, 7)
	startAlone(t, c, sh, 8)
	sh.play(`
$ rm -r ops/authority; cp -r ops stale; eventually 'well 9'
$ timeout 300 tollgate machine spread --dir ops 2>&1 | grep -c '^Round . of 3 took'; holdings
3
[[0,2],[0,2],[0,2],[1],[1],[1],[3],[3],[3]]
$ tollgate acts | grep -c "set_layout.*Shard 3's replica moves from server . to server ."
3
`)
	tr.goesOn()
	c.Kill(2)
	sh.play(`
# A folder that has missed those moves takes them from the cluster. Shard 0's own seats all move.
$ timeout 300 tollgate machine remove 1 2 3 --dir stale 2>&1 | grep 'removed. Next'
Server 1 is removed. Server 2 is removed. Server 3 is removed. Next:
$ export TOLLGATE_CLUSTER=$PWD/stale; eventually 'well 6' && holdings
[[1,2],[1,2],[1,2],[0,3],[0,3],[0,3]]
`)
	if t.Failed() {
		return
	}
	noError(t, errors.Join(first.Wait(), third.Wait()))
	noError(t, runServer(t, c, c.Bundle(2)).Wait()) // which has missed its removal

	// One server has its disk, and one has only the file from before all that.
	c.Kill(4, 5)
	noError(t, errors.Join(c.DropSyncMarker(4), c.Restart(4)))
	noError(t, errors.Join(c.WipeDisk(5), c.Restart(5)))
	sh.play(`
$ eventually 'well 6' && holdings; eventually 'tollgate audit' && untouched
[[1,2],[1,2],[1,2],[0,3],[0,3],[0,3]]
`)
	tr.check()
}

func TestOtherShardsServeWhileShard0IsDownAndNewMachinesMendIt(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Spread: localcluster.Spread{Machines: 9}})
	onShard1 := domain.AccountID(1)
	for c.Topology.ShardOfAccount(onShard1) != 1 {
		onShard1++
	}
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 20, Owner: 1, Currency: "EUR"})
	sh := newShell(t, "C="+c.Dir, fmt.Sprint("ACCOUNT=", onShard1), fmt.Sprint("PORT1=", sparePort(t)), fmt.Sprint("PORT2=", sparePort(t)))
	sh.play(apart + `
$ eventually 'tollgate move 7 --shard 1 --to 3 --dir ops' && eventually 'tollgate status --json | jq -e ".servers[2].witnessed == [1]"'
$ eventually 'tollgate move 4 --shard 1 --to 7 --dir ops' && eventually 'ls $C/servers/7/data/shard-1' && eventually 'well 9'
`)
	c.Kill(1, 2, 5, 7)
	noError(t, c.Restart(7))
	sh.play(`
$ eventually 'tollgate account show $ACCOUNT --timeout 2s' && cp ops/cluster.yaml before
$ sed -i 's/max_hold: .*/max_hold: 2m/' ops/cluster.yaml; tollgate publish --dir ops
tollgate: the folder is unchanged, since shard 0 is not known to have logged the change: ...
[exit 1]
$ cp before ops/cluster.yaml; tollgate move 1 127.0.0.1 --port $PORT1 --dir ops >/dev/null 2>&1
`)
	noError(t, c.Restart(5))
	startAlone(t, c, sh, 1)
	sh.play("\n$ tollgate move 2 127.0.0.1 --port $PORT2 --dir ops >/dev/null 2>&1\n")
	startAlone(t, c, sh, 2)
	sh.play(`
$ eventually 'well 9' && for n in $(seq 20); do tollgate account show $n >/dev/null; done; untouched
`)
}

func TestALimitIsPublishedWithOneCommandAndNoRestart(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 1e6})
	localtest.Enrol(t, c, "1.1")
	c.Kill(3)
	sh := newShell(t, "C="+c.Dir)
	sh.play(apart + `
$ pay() { tollgate pay --as 1.1 --from 1 --to 2 --amount 0.01 --currency EUR --voter 2.1 --no-wait --vote-timeout 10m; }
$ edit() { sed "$2" $1/cluster.yaml >$1/new; mv $1/new $1/cluster.yaml; }; cp -r ops stale
$ eventually 'pay 2>&1 | grep refused'
$ edit ops 's/max_vote_timeout: .*/max_vote_timeout: 20m/'; tollgate publish --dir ops
Every server that answers has edition 1.
Changed: limits.shard.max_vote_timeout.
$ eventually 'pay | grep pending'
$ tollgate publish --dir stale
tollgate: another copy of this folder has published settings since, and this one differs in [limits.shard.max_vote_timeout]: ...
[exit 1]
$ cp -r ops bad; edit bad 's,address: .*,address: s4://ledger,'; tollgate publish --dir bad
tollgate: ... servers could not start with that file: ...
[exit 1]
$ cp ops/cluster.yaml bad; echo 'proxies: [127.0.0.0/8]' >>bad/cluster.yaml; tollgate publish --dir bad
tollgate: ... proxies has your own address, 127.0.0.1, ...
[exit 1]
`)
	noError(t, c.Restart(3))
	sh.play(`
$ eventually 'well 3' && eventually 'tollgate drain 1 && tollgate drain 2' && eventually 'pay | grep pending' && untouched
$ edit $C/servers/3 's/max_vote_timeout: .*/max_vote_timeout: 6m/'
$ eventually 'tollgate status | grep "server 3: .*overrules the published settings .limits.shard.max_vote_timeout"' && eventually 'pay 2>&1 | grep refused'
$ edit ops 's/^pace: .*/pace: 3ms/'; tollgate publish --dir ops
Every server that answers has edition 2.
Changed: pace.
Restart the servers one at a time, for: pace.
$ eventually 'pay | grep pending' && eventually 'tollgate status | grep "server 3: .*wait for a restart (pace)"'
`)
	c.Kill(c.Servers()...)
	noError(t, c.Restart(c.Servers()...))
	sh.play("\n$ eventually 'well 3' && eventually 'pay | grep pending'\n")
}

func TestAnOldDiskAndAnOldFileReviveNoSeatThatWasPublishedElsewhere(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Spread: localcluster.Spread{Machines: 9}})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: sharedAccounts, Owner: 1, Currency: "EUR", OpeningBalance: 1e6})
	tr := startTraffic(t, localtest.Dial(t, c, "1.1", client.Config{}))
	c.Kill(1, 4)
	noError(t, errors.Join(c.CopyDisk(1), c.CopyDisk(4), c.Restart(1, 4)))
	sh := newShell(t, "C="+c.Dir)
	sh.play(apart + `
$ eventually 'well 9' && eventually 'tollgate move 1 --shard 0 --to 7 --dir ops' && eventually 'well 9'
$ eventually 'tollgate move 4 --shard 0 --to 8 --dir ops' && eventually 'tollgate status --json | jq -e ".servers[7].witnessed | index(0)"' && eventually 'well 9'
`)
	c.Kill(1, 4)
	noError(t, errors.Join(c.RollBackDisk(1), c.RollBackDisk(4), c.DropSyncMarker(1), c.DropSyncMarker(4), c.Restart(1, 4)))
	sh.play(`
$ eventually 'test -e $C/servers/1/data/shard-0/MOVED -a -e $C/servers/4/data/witness-moved-from-shard-0' && eventually 'well 9' && untouched

# A move that is only written in a bundle is not made.
$ sed 's/{id: 2, shard: 0, machine: 2}/{id: 2, shard: 0, machine: 9, moves: 1}/' ops/cluster.yaml >new; mv new $C/servers/9/cluster.yaml
$ eventually 'tollgate status | grep "server 9: .*seats that were never published"' && ls $C/servers/9/data | grep -c shard-0
0
[exit 1]
`)
	tr.check()
}

func TestPublishedWitnessesOutlastADeadReplicaAndAnOldDisk(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: sharedAccounts, Owner: 1, Currency: "EUR", OpeningBalance: 1e6})
	tr := startTraffic(t, localtest.Dial(t, c, "1.1", client.Config{}))
	c.Kill(2)
	noError(t, errors.Join(c.CopyDisk(2), c.Restart(2)))
	sh := newShell(t, "C="+c.Dir)
	sh.play(apart)
	for id := domain.MachineID(4); id <= 6; id++ {
		sh.play(fmt.Sprintf("\n$ tollgate machine add 127.0.0.1 --port %d --dir ops >/dev/null\n", sparePort(t)))
		startAlone(t, c, sh, id)
	}
	sh.play(`
$ eventually 'well 6'; timeout 300 tollgate machine spread --add-witnesses --dir ops 2>/dev/null | grep -c 'Shard 0 gets a witness'
3
`)
	// Server 2's disk and file now have no witnesses. Without server 3, the shard needs those.
	c.Kill(2)
	noError(t, errors.Join(c.RollBackDisk(2), c.DropSyncMarker(2), c.Restart(2)))
	sh.play("\n$ eventually 'well 6' && untouched\n")
	c.Kill(3)
	tr.goesOn()
	noError(t, c.Restart(3))
	tr.check()
}
