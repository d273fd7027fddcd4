package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// No change of the controls is confirmed during the cut, so the test watches what becomes of payments.
func TestAClosingAccountCanBeFrozenWhileAShardIsCutOff(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1, Partitionable: true})
	var here []uint64
	for a := uint64(1); len(here) < 2; a++ {
		if c.Topology.ShardOfAccount(domain.AccountID(a)) == 0 {
			here = append(here, a)
			localtest.Open(t, c, client.AccountRun{First: a, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: 1_000_000})
		}
	}
	account, other := here[0], here[1]
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	dial := func(folder string) *client.Client {
		credentials, err := client.LoadCredentials(folder)
		if err != nil {
			t.Fatal(err)
		}
		connected, err := client.Dial(ctx, client.Config{Servers: c.Config.Doors()[:1], OnlyThese: true, TLS: credentials})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(connected.Close)
		return connected
	}
	operator, till := dial(c.OperatorDir()), dial(localtest.Enrol(t, c, "1.1"))
	// begin starts a change, and returns what the call comes to.
	begin := func(call func(context.Context, uint64) (client.Account, error)) <-chan error {
		ended := make(chan error, 1)
		go func() {
			_, err := call(ctx, account)
			ended <- err
		}()
		return ended
	}

	c.Partition(1, 2)
	begin(operator.CloseAccount)
	read := &pb.Request{Body: &pb.Request_GetAccount{GetAccount: &pb.GetAccountRequest{Account: account, ToChange: true}}}
	for ; ; time.Sleep(20 * time.Millisecond) {
		response, err := operator.Do(ctx, read)
		if err != nil {
			t.Fatalf("the closing never began: %v", err)
		}
		if response.GetAccount().Closing {
			break
		}
	}
	freeze := begin(operator.Freeze)
	for terms := client.Transfer(account, other, 1, "EUR"); ; time.Sleep(20 * time.Millisecond) {
		p, err := till.Pay(ctx, till.NewID(terms), terms)
		if err != nil {
			t.Fatalf("no payment ended for the freeze: %v", err)
		}
		if p.Reason == client.AccountFrozen {
			break
		}
	}
	c.Heal()
	if err := <-freeze; err != nil {
		t.Fatal(err)
	}
	if got, err := operator.Account(ctx, account); err != nil || !got.Frozen || !got.Closing {
		t.Errorf("the account is %+v, with error %v", got, err)
	}
}
