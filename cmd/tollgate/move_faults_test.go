package main

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// addServer starts one that holds nothing.
func addServer(t *testing.T, c *localcluster.Cluster, sh *shell, id int) *localcluster.Process {
	sh.play(fmt.Sprintf("\n$ tollgate machine add 127.0.0.1 --port %d --dir $C >/dev/null\n", sparePort(t)))
	return runServer(t, c, fmt.Sprint(c.Dir, "/servers/", id))
}

func TestAShardOutlivesADiskThatIsLostDuringAMove(t *testing.T) {
	t.Parallel()
	for name, shards := range map[string]int{"with no witnesses": 1, "with witnesses": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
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
			noError(t, errors.Join(c.WipeDisk(1), c.Restart(1, 3)))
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
