package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// The voter's door is one of shard 1, which is cut off from shard 0. The payment needs only shard 0.
func TestAListenerAtADoorThatIsCutOffFromAShardIsStillInvited(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 3, Partitionable: true})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 40, Owner: 1, Currency: "EUR", OpeningBalance: 100})
	var accounts []uint64
	for a := range uint64(40) {
		if c.Topology.ShardOfAccount(domain.AccountID(a+1)) == 0 {
			accounts = append(accounts, a+1)
		}
	}
	door := func(shard domain.ShardID) string { return c.Config.Server(c.Topology.MachinesOf(shard)[0]).Door }
	yes := func(context.Context, client.Invitation) (bool, error) { return true, nil }
	payer := localtest.Dial(t, c, "1.1", client.Config{First: door(0)})
	voter := localtest.Dial(t, c, "1.2", client.Config{First: door(1), Vote: yes, NoStandby: true})
	for _, server := range c.Topology.MachinesOf(1) {
		c.Partition(server, c.Topology.MachinesOf(0)...)
	}

	terms := client.Transfer(accounts[0], accounts[1], 1, "EUR")
	terms.Voters = append(terms.Voters, voter.Self())
	terms.VoteTimeout = 15 * time.Second
	got, err := payer.Pay(t.Context(), payer.NewID(terms), terms)
	if err != nil || !got.Committed() {
		t.Errorf("the payment ended as %v (%v, %v), with the voter at server %d", got.State, got.Reason, err, voter.Server())
	}
}
