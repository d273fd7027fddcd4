package main

import (
	"fmt"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestAStaleFolderMakesNoSecondServerWithOneNumber(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{})
	sh := newShell(t, "C="+c.Dir)
	sh.play(apart + fmt.Sprintf(`
$ cp -r ops stale; cp -r ops staler; tollgate machine add 127.0.0.1 --port %d --dir ops >/dev/null
$ tollgate move 3 127.0.0.1 --port %d --dir ops >/dev/null 2>&1
`, sparePort(t), sparePort(t)))
	c.Kill(3)
	startAlone(t, c, sh, 3)
	startAlone(t, c, sh, 4)
	sh.play(fmt.Sprintf(`
$ eventually 'well 4' && eventually '[ $(grep -l ID.:4 $C/servers/[12]/data/layout-* | xargs grep -l Moves.:1 | wc -l) = 2 ]'
$ tollgate machine add 127.0.0.1 --port %d --dir stale | grep -o 'Server . is added'
Server 5 is added
$ tollgate move 3 127.0.0.1 --port %d --dir staler >/dev/null 2>&1; grep -o 'moves: .' staler/cluster.yaml
moves: 2
`, sparePort(t), sparePort(t)))
}

func TestAGrowthStopsWaitingForASeatThatHasMovedMeanwhile(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Spread: localcluster.Spread{Machines: 9}})
	c.Kill(1)
	newShell(t, "C="+c.Dir).play(apart + `
$ cp -r ops other; timeout 120 tollgate grow --shards 3 --dir ops >grown 2>&1 & eventually 'grep Waiting grown'
$ eventually 'tollgate move 1 --shard 0 --to 7 --dir other'; wait $!; tail -1 grown
tollgate: another command has rearranged the servers meanwhile, or a repair has: run this one again
`)
}
