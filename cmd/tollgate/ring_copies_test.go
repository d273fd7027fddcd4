package main

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestACopyOverOneShardsFoldersCostsTheOtherShardsNothing(t *testing.T) {
	t.Parallel()
	for name, putBack := range map[string]string{"removed first": "rm -r $d; cp -a copy $d", "copied over": "cp -rT copy $d"} {
		t.Run(name, func(t *testing.T) {
			c := localtest.Start(t, localcluster.Options{Shards: 4, Spread: localcluster.Spread{Machines: 3}})
			localtest.Open(t, c, client.AccountRun{First: 1, Count: sharedAccounts, Owner: 1, Currency: "EUR", OpeningBalance: 1e6})
			sh := newShell(t, "C="+c.Dir)
			payer := localtest.Dial(t, c, "1.1", client.Config{})
			own := map[domain.ShardID][]uint64{}
			for account := range uint64(sharedAccounts) {
				shard := c.Config.Topology().ShardOfAccount(domain.AccountID(account + 1))
				own[shard] = append(own[shard], account+1)
			}
			const payers, each = 8, 50
			payWithinShards := func() {
				var group sync.WaitGroup
				for i := range payers * len(own) {
					accounts := own[domain.ShardID(i%len(own))]
					group.Go(func() {
						for range each {
							terms := client.Transfer(accounts[0], accounts[1], 1, "EUR")
							if p, err := payer.Pay(t.Context(), payer.NewID(terms), terms); !p.Committed() {
								t.Errorf("a payment is %+v, with error %v", p, err)
							}
						}
					})
				}
				group.Wait()
			}
			const forShardZero = "\n$ for n in 1 2 3; do (cd $C/servers/$n; d=data/shard-0; %s); done\n"

			payWithinShards()
			c.Kill(c.Servers()...)
			sh.play(fmt.Sprintf(forShardZero, "cp -a $d copy"))
			noError(t, c.Restart(c.Servers()...))
			payWithinShards()
			c.Kill(c.Servers()...)
			lost := 0
			for _, id := range c.Servers() {
				noError(t, c.DropSyncMarker(id))
				logs, _ := filepath.Glob(filepath.Join(c.DataDir(id), "shard-*", "log"))
				for _, log := range logs {
					lost += loseCopied(t, log)
				}
			}
			if lost == 0 {
				t.Fatal("no sync was shared")
			}
			sh.play(fmt.Sprintf(forShardZero, putBack))
			noError(t, c.Restart(c.Servers()...))

			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			noError(t, c.WaitShard(ctx, 1, 2, 3))
			for shard := domain.ShardID(1); int(shard) < len(own); shard++ {
				account, err := payer.Account(ctx, own[shard][1])
				noError(t, err)
				if got := account.Balance.Int64() - 1e6; got != 2*payers*each {
					t.Errorf("shard %d has %d of its %d confirmed payments", shard, got, 2*payers*each)
				}
			}
		})
	}
}
