package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestShardsSpreadToNewServersAndLeaveOldOnesUnderLoad(t *testing.T) {
	t.Parallel()
	c, sh := sharedCluster(t, 0)
	c.Kill(1, 3) // since they are to stop by themselves
	first, third := runServer(t, c, c.Bundle(1)), runServer(t, c, c.Bundle(3))
	tr := startTraffic(t, localtest.Dial(t, c, "1.1", client.Config{}))
	var added []*localcluster.Process
	for id := domain.MachineID(7); id <= 9; id++ {
		sh.play(fmt.Sprintf("\n$ tollgate machine add 127.0.0.1 --port %d --dir $C >/dev/null\n", sparePort(t)))
		added = append(added, runServer(t, c, c.Bundle(id)))
	}
	// The servers do not read this folder, so the first run waits for its file to be copied, and is stopped there.
	sh.play(fromFiles + `
$ cp -r $C draft 2>/dev/null; machine() { tollgate machine --dir draft "$@" 2>errors; }
$ copy='for dir in $C $C/servers/*; do cp draft/cluster.yaml $dir/new; mv $dir/new $dir/cluster.yaml; done'
$ holdings() { tollgate status --json | jq -c '[.servers[] | [(.replicas // [.])[].shard]]'; }
$ machine spread --plan; cmp draft/cluster.yaml $C/cluster.yaml
Round 1:
  Shard 3's replica moves from server 4 to server 7.
Round 2:
  Shard 3's replica moves from server 5 to server 8.
Round 3:
  Shard 3's replica moves from server 6 to server 9.
$ tollgate machine spread --dir draft >first 2>&1 & eventually 'grep "Waiting: servers .1 2 3 4 5 6 7 8 9. have yet to follow" first'; kill $!; wait $!; tail -1 first
tollgate: run this again to go on: ...
$ machine spread --copy "$copy" | grep -c '^Round . of 2 took'; holdings; machine spread
2
[[0,2],[0,2],[0,2],[1],[1],[1],[3],[3],[3]]
Nothing needs to move.
`)
	tr.goesOn()
	c.Kill(2)
	sh.play(`
$ machine remove 1 2 3 --copy "$copy" | grep removed.\ Next; eventually '! curl -s $MONITOR1/healthz && ! curl -s $MONITOR3/healthz'
Server 1 is removed. Server 2 is removed. Server 3 is removed. Next:
$ eventually 'tollgate status | grep "6 of 6 servers are up"'; holdings
[[1,2],[1,2],[1,2],[0,3],[0,3],[0,3]]
`)
	noError(t, errors.Join(first.Wait(), third.Wait()))
	// Shard 1's founding witnesses are no longer in the file.
	c.Kill(4, 5, 6)
	noError(t, c.Restart(4, 5, 6))
	sh.play(`
$ eventually 'tollgate audit --full'
`)
	tr.check()
	c.Kill(c.Servers()...)
	for _, server := range added {
		server.Kill()
	}
	sh.play(`
$ tollgate salvage $C/servers/[4-9]/data --dir $C --to $C/salvaged | grep -o 'not kept: .*'
not kept: 0 payments and 0 acts.
`)
	tr.checkBackup(filepath.Join(c.Dir, "salvaged"))
}
