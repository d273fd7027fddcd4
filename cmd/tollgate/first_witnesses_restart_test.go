package main

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestAShardOutlivesAServerThoughAnotherHasRestartedWithTheFileThatAddsWitnesses(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 1, Owner: 1, Currency: "EUR"})
	sh := giveTheSecondServerWitnesses(t, c)
	c.Kill(1, 2)
	noError(t, c.Restart(2))
	sh.play(`
$ timeout 30 sh -c 'until tollgate account show 1; do sleep 1; done' >/dev/null 2>&1
`)
}
