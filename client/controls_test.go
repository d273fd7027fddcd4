package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestATerminalCanBeConfinedWhileAShardIsDown(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 20, Owner: 1, Currency: "EUR", OpeningBalance: opening})
	topology := domain.NewTopology([]domain.ShardID{0, 1})
	var up []uint64
	for account := range domain.AccountID(20) {
		if topology.ShardOfAccount(account+1) == 0 {
			up = append(up, uint64(account+1))
		}
	}
	office, till := localtest.Dial(t, c, "1.1", client.Config{}), localtest.Dial(t, c, "1.2", client.Config{})
	c.Kill(2)

	receiveOnly := client.Restrictions{ReceiveOnly: true}
	attempt, abandon := context.WithCancel(t.Context())
	defer abandon()
	result := make(chan error, 1)
	go func() {
		_, err := office.Confine(attempt, till.Self(), receiveOnly)
		result <- err
	}()
	patient, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for theft := client.Transfer(up[0], up[1], 1, "EUR"); ; time.Sleep(50 * time.Millisecond) {
		p, err := till.Pay(patient, till.NewID(theft), theft)
		if err != nil {
			t.Fatal("the shard that is up never stopped the till:", err)
		}
		if p.Reason == client.Confined {
			break
		}
	}
	abandon()
	if err := <-result; !errors.Is(err, client.ErrUnknown) {
		t.Fatalf("a change that reached one shard of two gave %v", err)
	}

	if err := c.Restart(2); err != nil {
		t.Fatal(err)
	}
	if set, err := office.Confine(patient, till.Self(), receiveOnly); err != nil || set.Partial || !set.ReceiveOnly {
		t.Fatal(set, err)
	}
}
