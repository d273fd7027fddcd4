package main

import (
	"fmt"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestGrowthOutlivesAServerThatIsLostBeforeItsChildIsFounded(t *testing.T) {
	t.Parallel()
	c, sh := sharedCluster(t, 0)
	tr := startTraffic(t, localtest.Dial(t, c, "1.1", client.Config{}))
	sh.play(fmt.Sprintf("\n$ tollgate machine add 127.0.0.1 --port %d --dir $C >/dev/null\n", sparePort(t)))
	runServer(t, c, c.Bundle(7))
	// The servers do not read this folder, so the first run waits for its file to be copied, and is stopped there.
	sh.play(fromFiles + `
$ cp -r $C draft 2>/dev/null; grow() { tollgate grow --dir draft "$@"; }
$ copy='for dir in $C $C/servers/*; do cp draft/cluster.yaml $dir/new; mv $dir/new $dir/cluster.yaml; done'
$ grow --shards 2
tollgate: the cluster file lists 4 shards already, and shards cannot be merged
[exit 1]
$ grow --shards 6 --plan; cmp draft/cluster.yaml $C/cluster.yaml
Shard 4, on servers [4 5 6], takes half of shard 0.
Shard 5, on servers [1 2 3], takes half of shard 1.
$ tollgate grow --dir draft --shards 6 >first 2>&1 & eventually 'grep "Waiting: .*list shard 4" first'; kill $!; wait $!; tail -1 first
tollgate: run this again to go on: ...
`)
	c.Kill(2)
	sh.play(`
$ tollgate machine remove 2 --dir draft --copy "$copy" 2>&1 | grep -c 'Server 2 is removed'
1
$ tollgate status | grep unborn
note: shard 4 is unborn. If tollgate grow is not running, run it again.
$ grow --shards 6 --copy "$copy" | grep -c 'is serving'; grow --shards 6
2
The cluster has 6 shards already.
$ eventually 'tollgate audit --full'
$ tollgate acts >acts && grep -o 'child=.*' acts | sort -u
child=4
child=5
`)
	tr.goesOn()
	tr.check()
}
