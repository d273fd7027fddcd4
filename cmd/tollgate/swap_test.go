package main

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// Shard 0 has replicas on servers 1 to 3, and witnesses on 4 to 6. A swap empties one of each at once.
func TestASwapOfAReplicaAndAWitnessHidesNothingThatTheyConfirmed(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Spread: localcluster.Spread{Machines: 6}})
	sh := newShell(t, "C="+c.Dir, "TOLLGATE_CLUSTER="+c.Dir)
	onShard := domain.AccountID(1)
	for c.Config.Topology().ShardOfAccount(onShard) != 0 {
		onShard++
	}
	account := fmt.Sprint(onShard)
	c.Kill(3, 6)
	sh.play("\n$ eventually 'tollgate account open " + account + " --owner 1 --currency EUR'\n")
	c.Kill(1, 2, 4, 5)
	swapped, err := c.Config.After(clusterfile.Move{From: 1, To: 4}, clusterfile.Move{From: 4, To: 1, Witness: true})
	noError(t, err)
	for _, id := range c.Servers() {
		noError(t, swapped.Save(filepath.Join(c.Bundle(id), clusterfile.FileName)))
	}
	noError(t, c.Restart(1, 3, 4, 6))
	sh.play(`
$ for _ in 1 2 3 4 5 6 7 8; do tollgate account show ` + account + ` --timeout 1s 2>&1 | grep not_found; sleep 1; done
`)
	noError(t, c.Restart(2, 5))
	sh.play("\n$ eventually 'tollgate account show " + account + "'\n")
}
