package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// addServer starts one that holds nothing.
func addServer(t *testing.T, c *localcluster.Cluster, sh *shell, id int) *localcluster.Process {
	sh.play(fmt.Sprintf("\n$ tollgate machine add 127.0.0.1 --port %d --dir $C >/dev/null\n", sparePort(t)))
	return runServer(t, c, fmt.Sprint(c.Dir, "/servers/", id))
}

func TestAShardOutlivesADiskThatIsLostDuringAMove(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		shards int
		fault  func(*localcluster.Cluster, domain.MachineID) error
	}{
		"with no witnesses": {1, (*localcluster.Cluster).WipeDisk},
		"with witnesses":    {2, (*localcluster.Cluster).WipeDisk},
		"or only unproven":  {1, (*localcluster.Cluster).DropSyncMarker},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shards := test.shards
			c := localtest.Start(t, localcluster.Options{Shards: shards})
			sh := newShell(t, "C="+c.Dir, fmt.Sprint("NEW=", 3*shards+1))
			addServer(t, c, sh, 3*shards+1)
			sh.play(publishing + `
$ eventually 'tollgate move --dir draft 2 --shard 0 --to $NEW'
`)
			c.Kill(3)
			localtest.Open(t, c, client.AccountRun{First: 1, Count: 20, Owner: 1, Currency: "EUR"})
			sh.play(`
$ sh publish $(seq $((NEW - 1))); eventually 'test -e $C/servers/2/data/MOVED'
`)
			noError(t, errors.Join(test.fault(c, 1), c.Restart(1, 3)))
			sh.play(`
$ sh publish $NEW
`)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			operator := localtest.Operator(t, c)
			for id := range uint64(20) {
				_, err := operator.Account(ctx, 1+id)
				noError(t, err)
			}
			sh.play(`
$ eventually 'tollgate audit --cluster draft'
`)
		})
	}
}

func TestALostSiteIsReplacedAndNoMoveStopsAShardMeanwhile(t *testing.T) {
	t.Parallel()
	c, sh := sharedCluster(t, 0)
	tr := startTraffic(t, localtest.Dial(t, c, "1.1", client.Config{}))
	tr.goesOn()
	c.Kill(1, 4)
	addServer(t, c, sh, 7)
	addServer(t, c, sh, 8)
	sh.play(publishing + `
$ eventually 'tollgate move 5 --shard 0 --to 8 --dir draft 2>&1 | grep "nothing was moved: shard 0 would have too few"'
$ timeout 120 tollgate machine remove 1 4 --dir $C 2>&1 | grep -c 'Server 4 is removed'
1
`)
	tr.check()
}

func TestARemovalThatWasCutShortEndsOnlyWhenTheServersShowIt(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Spread: localcluster.Spread{Machines: 6}})
	sh := newShell(t, "C="+c.Dir)
	c.Kill(2) // since it is to stop by itself
	leaving := runServer(t, c, c.Bundle(2))
	addServer(t, c, sh, 7)
	sh.play(publishing + `
$ remove() { timeout 120 tollgate machine remove 2 --dir draft --copy "! grep -q '$1' draft/cluster.yaml && sh publish 1 2 3 4 5 6 7" 2>&1 | grep -o 'copy failed\|is removed'; }
$ remove witness_moves; ls draft/plan.json
copy failed
draft/plan.json
$ remove 'removed: true'; ls $C/servers/7/data/shard-0/label.json
copy failed
.../label.json
$ remove 'no such line'; tollgate status --cluster draft | grep -c 'yet to follow'; test ! -e draft/plan.json
is removed
0
`)
	if !t.Failed() {
		noError(t, leaving.Wait())
	}
}

func TestAMovedWitnessThatLosesItsDiskBeginsAgainWhileAReplicaIsDown(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Spread: localcluster.Spread{Machines: 9}})
	sh := newShell(t, "C="+c.Dir, "TOLLGATE_CLUSTER="+c.Dir)
	const witnesses = `eventually 'tollgate status --json | jq -e ".servers[6].witnessed | index(0)"'` + "\n"
	c.Kill(4)
	sh.play(`
$ eventually 'tollgate move 4 --shard 0 --to 7 --dir $C'; eventually 'ls $C/servers/2/data/witness-of-shard-0-by-move-1'
$ ` + witnesses)
	c.Kill(1)
	noError(t, errors.Join(c.WipeDisk(7), c.Restart(7)))
	sh.play("\n$ " + witnesses + "$ ! tollgate status | grep 'does not witness'\n")
}

// Witness 7 may begin on its predecessor's word, but no leader is left to prove it.
func TestAMovedWitnessIsNotShownInServiceWhileItIsBlank(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Spread: localcluster.Spread{Machines: 9}})
	sh := newShell(t, "C="+c.Dir, "TOLLGATE_CLUSTER="+c.Dir)
	sh.play(publishing + "$ eventually 'tollgate move 4 --shard 0 --to 7 --dir draft'\n")
	c.Kill(1, 2, 3)
	sh.play(`
$ seven() { tollgate status --json 2>/dev/null | jq -e ".servers[6] | $1"; }
$ sh publish $(seq 9); eventually 'seven "any(.health_problems[]?; test(\"its record is blank\")) and (.witnessed // [] | index(0) | not)"'
`)
	noError(t, c.Restart(1, 2, 3))
	sh.play(`
$ eventually 'seven "(.witnessed // [] | index(0)) and .health_problems == null"'; eventually 'tollgate status --whole'
`)
	c.Kill(2, 5)
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 20, Owner: 1, Currency: "EUR"})
}

func TestASpreadGivesWitnessesThoughAReplicaDiesMeanwhile(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: sharedAccounts, Owner: 1, Currency: "EUR", OpeningBalance: 1e6})
	tr := startTraffic(t, localtest.Dial(t, c, "1.1", client.Config{}))
	sh := newShell(t, "C="+c.Dir, "TOLLGATE_CLUSTER="+c.Dir)
	for id := 4; id <= 6; id++ {
		addServer(t, c, sh, id)
	}
	sh.play(publishing + `
$ tollgate machine spread --dir draft --plan 2>/dev/null | head -1
Nothing needs to move.
$ tollgate machine spread --add-witnesses --dir draft --copy '! grep -q witness_moves draft/cluster.yaml' 2>/dev/null | grep -c 'Shard 0 gets a witness'
3
`)
	c.Kill(3)
	sh.play(`
$ sh publish 1 2 3 4 5 6; eventually 'tollgate status --json | jq -e "[.servers[3:][].witnessed] == [[0], [0], [0]]"'
`)
	tr.goesOn()

	// Only the witnesses can show that both other disks are old.
	c.Kill(1, 2)
	noError(t, errors.Join(c.CopyDisk(1), c.CopyDisk(2), c.Restart(1, 2)))
	tr.check()
	noError(t, errors.Join(c.RollBackDisk(1), c.RollBackDisk(2), c.DropSyncMarker(1), c.DropSyncMarker(2), c.Restart(1, 2, 3)))
	sh.play(`
$ eventually 'tollgate status 2>&1 | grep "none of this shard.s disks has"'
`)
}

func TestAReplicaAndAWitnessSwapPlacesUnderLoad(t *testing.T) {
	t.Parallel()
	config, err := clusterfile.New(clusterfile.Layout{Shards: 2, Replicas: 3, Machines: 6, Port: clusterfile.DefaultPort, Hosts: []clusterfile.Host{{Name: "127.0.0.1"}}})
	noError(t, err)
	for i := range 3 {
		config.Replicas[3+i].Machine = config.Replicas[i].Machine
	}
	config.Witnesses[1] = config.Witnesses[0]
	c := localtest.Start(t, localcluster.Options{Config: config})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: sharedAccounts, Owner: 1, Currency: "EUR", OpeningBalance: 1e6})
	tr := startTraffic(t, localtest.Dial(t, c, "1.1", client.Config{}))
	newShell(t, "C="+c.Dir).play(`
$ timeout 120 tollgate machine spread --dir $C 2>&1 | grep -c '^Round . of 3 took'
3
`)
	c.Kill(1, 4)
	tr.check()
}

func TestTheLeftoverOfAMoveThatHasEndedHidesNoLoss(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		options    localcluster.Options
		down, lost []domain.MachineID
	}{
		"with no witnesses": {localcluster.Options{}, []domain.MachineID{3}, []domain.MachineID{1}},
		"with witnesses":    {localcluster.Options{Shards: 2}, []domain.MachineID{3, 6}, []domain.MachineID{1, 4, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, test.options)
			id := len(c.Servers()) + 1
			sh := newShell(t, "C="+c.Dir, "TOLLGATE_CLUSTER="+c.Dir, fmt.Sprint("NEW=", id))
			added := addServer(t, c, sh, id)
			sh.play(publishing + "$ eventually 'tollgate move --dir draft 2 --shard 0 --to $NEW'\n")
			if len(test.down) > 1 { // so that none of those who hear of the new replica will remember it
				c.Kill(test.down...)
				sh.play(`
$ sh publish $(seq $NEW); eventually 'tollgate status 2>&1 | grep "^server $NEW.*run: tollgate vouch 1"'
$ eventually 'test -e $C/servers/2/data/MOVED'
$ eventually 'tollgate status --json | jq -e ".servers[0].role == \"candidate\""'; eventually 'tollgate vouch 1'
`)
			}
			sh.play(`
$ sh publish $(seq $NEW); eventually 'tollgate status --json | jq -e ".servers[] | select(.server == $NEW).role | . == \"follower\" or . == \"leader\""'
`)
			c.Kill(test.down...)
			localtest.Open(t, c, client.AccountRun{First: 1, Count: 20, Owner: 1, Currency: "EUR"})
			added.Kill()
			c.Kill(test.lost...)
			for _, lost := range append(test.lost, domain.MachineID(id)) {
				noError(t, os.RemoveAll(c.Bundle(lost)+"/data"))
			}
			noError(t, c.Restart(append(test.down, test.lost...)...))
			runServer(t, c, c.Bundle(domain.MachineID(id)))
			sh.play(`
$ refuses() { tollgate status 2>&1 | grep "^server $NEW.*most of this shard's disks are empty or old"; }
$ eventually refuses; sleep 6; eventually refuses
`)
		})
	}
}

// outlivesALossAndAStart loses a disk during a move, and starts the new server again before it can fetch its leftover.
func outlivesALossAndAStart(t *testing.T, reboots bool) {
	c := localtest.Start(t, localcluster.Options{})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 1, Owner: 1, Currency: "EUR"})
	port := sparePort(t)
	sh := newShell(t, "C="+c.Dir, fmt.Sprint("PORT=", port), fmt.Sprint("REBOOTS=", reboots))
	sh.play(`
$ tollgate machine add 127.0.0.1 --port $PORT --dir $C >/dev/null
$ start() { tollgate server --bundle $C/servers/4 --sync-marker marker 2>>log & }; start` + publishing + `
$ eventually 'tollgate move --dir draft 2 --shard 0 --to 4'; sh publish 1 2 3; eventually 'test -e $C/servers/2/data/MOVED'
`)
	c.Kill(2)
	noError(t, errors.Join(c.WipeDisk(1), c.Restart(1)))
	sh.play(`
$ sh publish 4; eventually 'curl -s 127.0.0.1:$((PORT + 2))/readyz | grep "disks are empty or old"'
$ kill $!; wait $!; if $REBOOTS; then rm -r marker; fi; start
`)
	noError(t, c.Restart(2))
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	_, err := localtest.Operator(t, c).Account(ctx, 1)
	noError(t, err)
}

func TestAShardOutlivesALostDiskThoughTheNewServerRestarts(t *testing.T) {
	t.Parallel()
	outlivesALossAndAStart(t, false)
}
