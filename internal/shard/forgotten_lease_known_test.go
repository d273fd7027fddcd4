//go:build knownissue

// Known issue: lease-granted-twice-across-a-loss

package shard_test

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestALeaseThatAnAcceptedLossForgetsLastsItsTime(t *testing.T) {
	lost, survivor := newLockedShard(t), newLockedShard(t)
	leased, other := survivor.lock.Resource.Account, survivor.Account(0, 2)
	survivor.Open(other, shardtest.Euros(1, 0))
	token := lost.acquire(1, 30*time.Second, 0)

	survivor.acceptLoss()
	if problem := survivor.Shard(0).Leases.Verify(domain.Fence{Resource: survivor.lock.Resource, Token: token, Holder: domain.Terminal(1, 1)}); problem != nil {
		t.Errorf("the holder is refused before its time: %v", problem)
	}
	survivor.Call(shardtest.Transfer(domain.Terminal(1, 2), 1, leased, other, 7))
	if survivor.Shard(0).Ledger.Account(other).Balance != (domain.Sum{}) {
		t.Error("another terminal has debited the account within the lease")
	}
}

func TestALossThatForgetsAnActivationGivesOutNoLowerToken(t *testing.T) {
	lost, survivor := newLockedShard(t), newLockedShard(t)
	lost.Call(call.Call{Caller: shardtest.Operator, Request: &call.Activate{Generation: 1}})
	lost.Advance(lost.maxLease())
	forgotten := lost.acquire(1, time.Second, 0)

	survivor.Advance(2 * survivor.maxLease())
	survivor.acceptLoss()
	survivor.Advance(survivor.maxLease())
	if token := survivor.acquire(2, time.Second, 0); token <= forgotten {
		t.Errorf("token %d followed token %d", token, forgotten)
	}
}
