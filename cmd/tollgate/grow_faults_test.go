package main

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
)

// fromFiles keeps commands from publishing through shard 0, so that a transcript decides which servers hear of a change, and when.
const fromFiles = `
$ grep -q from_files $C/cluster.yaml || echo 'from_files: true' >>$C/cluster.yaml`

// publishing gives a transcript a folder that no server reads, and a command that takes its file to some of them.
const publishing = fromFiles + `
$ cp -r $C draft 2>/dev/null; echo 'for n; do cp draft/cluster.yaml $C/servers/$n/new; mv $C/servers/$n/new $C/servers/$n/cluster.yaml; done' >publish
`

func TestADoorThatMissedAGrowthRefusesUntilItHasTheFile(t *testing.T) {
	t.Parallel()
	c, sh := sharedCluster(t, 1)
	localtest.Enrol(t, c, "2.1")
	c.Kill(7)
	sh.play(publishing + `
$ tollgate grow --dir draft --shards 5 --copy 'sh publish 1 2 3 4 5 6' | grep -c 'is serving'
1
`)
	noError(t, c.Restart(7))
	sh.play(`
$ shop=$C/terminals/2.1; feed() { curl -s --cacert $shop/ca.pem --cert $shop/cert.pem --key $shop/key.pem -H content-type:application/json -d "{\"wait\":true,\"cursor\":\"$1\"}" https://$DOOR7/tollgate.v1.Clearing/Feed; }
$ eventually 'curl -s $MONITOR7/readyz | grep "lacks a shard"'; curl -s $MONITOR7/doorz | head -1
its cluster file lacks a shard
$ eventually 'feed | grep "cursor\|cluster file lacks"'; for _ in 1 2 3; do sleep 0.3; feed | grep -c 'cluster file lacks'; done | xargs
1 1 1
$ feed "$(DOOR7=$DOOR1 feed | jq -r .cursor)" | jq -r .code
CODE_UNAVAILABLE
$ sh publish 7; eventually 'curl -sf $MONITOR7/readyz'; eventually 'feed | jq -e .cursor'
`)
}

func TestAServerWithOneReplicaOutlivesWordOfAShardThatItDoesNotList(t *testing.T) {
	need(t, "curl")
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 4})
	sh := newShell(t, "C="+c.Dir, "MONITOR="+c.Config.Server(12).Monitor)
	sh.play(publishing + `
$ tollgate grow --dir draft --shards 5 --copy '! grep -q unborn draft/cluster.yaml' 2>&1 | grep -c 'copy failed'
1
`)
	c.Kill(12)
	sh.play(`
$ tollgate grow --dir draft --shards 5 --copy 'sh publish $(seq 11)' >grown & eventually 'grep "is serving" grown'
`)
	noError(t, c.Restart(12))
	sh.play(`
$ eventually 'curl -s $MONITOR/readyz | grep "copy the present file here"'
$ sh publish 12; eventually 'curl -sf $MONITOR/readyz' && wait $!
`)
}

func TestShardsThatCannotServeCloseNoDoor(t *testing.T) {
	t.Parallel()
	c, sh := sharedCluster(t, 0)
	sh.play(publishing + `
$ tollgate grow --dir draft --shards 6 --copy '! grep -q unborn draft/cluster.yaml' 2>&1 | grep -c 'copy failed'
1
`)
	c.Kill(3, 6)
	sh.play(`
$ sh publish 1 2 4 5; eventually 'tollgate status | grep "server 1, shard 5: its disk is new"'
$ eventually 'curl -sf $MONITOR1/readyz'
`)
	c.Kill(2)
	sh.play(`
$ eventually 'curl -s $MONITOR1/readyz | head -1 | grep "^shard 0"'; eventually 'curl -sf $MONITOR1/healthz'
`)
	noError(t, c.Restart(6)) // so shard 1 needs no witness
	sh.play(`
$ eventually 'curl -sf $MONITOR1/doorz'
`)
}

func TestAnUnbornShardThatLosesAllItsDisksBeginsAgain(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]string{"emptied": "shard-2", "damaged": "shard-2/state"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, localcluster.Options{Shards: 2, Spread: localcluster.Spread{Machines: 9}})
			sh := newShell(t, "C="+c.Dir)
			sh.play(`
$ tollgate grow --dir $C --shards 3 --copy '! grep -q unborn $C/cluster.yaml' 2>&1 | grep takes
Shard 2, on servers [7 8 9], takes half of shard 0.
$ eventually 'tollgate status --cluster $C --json | jq -e "[.servers[6:][].role] | sort == [\"follower\", \"follower\", \"leader\"]"'; sleep 1
`)
			c.Kill(7, 8, 9)
			sh.play("\n$ rm -r $C/servers/[789]/data/" + harm + "\n")
			noError(t, c.Restart(7, 8, 9))
			sh.play(`
$ timeout 90 tollgate grow --dir $C --shards 3 | grep -c 'is serving'
1
`)
		})
	}
}

func TestACursorFromAfterASplitThatWasUndoneIsLost(t *testing.T) {
	t.Parallel()
	old := localtest.Start(t, localcluster.Options{})
	localtest.Open(t, old, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 100})
	sh := newShell(t, "C="+old.Dir)
	sh.play(`
$ tollgate backup monday --cluster $C >/dev/null && tollgate grow --dir $C --shards 2 >/dev/null
$ cursor=$(tollgate account feed --cluster $C --json 2>/dev/null | tail -1 | jq -r .cursor)
`)
	old.Kill(old.Servers()...)
	restored := localtest.Start(t, localcluster.Options{Restore: provision.Restore{Backup: sh.dir + "/monday", Replaces: old.Dir}})
	other := localtest.Start(t, localcluster.Options{Replicas: 1})
	sh.play(`
$ for dir in ` + restored.Dir + " " + other.Dir + `; do tollgate account feed --cluster $dir --cursor $cursor 2>&1 | grep -o 'refused ([a-z]*)'; done
refused (lost)
refused (malformed)
`)
}
