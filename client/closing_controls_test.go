package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestAClosingAccountsSettingsChangeWhileAShardIsCutOff(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1, Partitionable: true})
	account := uint64(1)
	for c.Topology.ShardOfAccount(domain.AccountID(account)) != 0 {
		account++
	}
	localtest.Open(t, c, client.AccountRun{First: account, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: 100, Delegates: []uint32{2}})
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	credentials, err := client.LoadCredentials(c.OperatorDir())
	if err != nil {
		t.Fatal(err)
	}
	operator, err := client.Dial(ctx, client.Config{Servers: c.Config.Doors()[:1], OnlyThese: true, TLS: credentials})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(operator.Close)

	// Each answer waits for the other shard, so only the effect is judged.
	change := func(what string, call func(), done func(*pb.Account) bool) {
		calls.Go(call)
		read := &pb.Request{Body: &pb.Request_GetAccount{GetAccount: &pb.GetAccountRequest{Account: account, ToChange: true}}}
		for ; ; time.Sleep(20 * time.Millisecond) {
			response, err := operator.Do(ctx, read)
			if err != nil {
				t.Fatalf("the %s never took effect: %v", what, err)
			}
			if done(response.GetAccount()) {
				return
			}
		}
	}
	c.Partition(1, 2)
	change("closing", func() { operator.CloseAccount(ctx, account) }, (*pb.Account).GetClosing)
	change("guard", func() { operator.Guard(ctx, account) }, (*pb.Account).GetGuarded)
	change("delegates", func() { operator.SetDelegates(ctx, account) }, func(a *pb.Account) bool { return len(a.Delegates) == 0 })
	change("limit", func() { operator.SetDailyLimit(ctx, account, 1) }, func(a *pb.Account) bool { return a.OperatorDailyLimit == 1 })
}
