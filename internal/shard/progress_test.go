package shard_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestARestartDoesNotHideThatReplicasDiffer(t *testing.T) {
	topology := domain.NewTopology([]domain.ShardID{0})
	leaderDisk, followerDisk := rows.Memory{}, rows.Memory{}
	leader, follower := shard.Load(0, topology, leaderDisk), shard.Load(0, topology, followerDisk)
	replicate := func() {
		entry := shard.Entry{Leader: leader.Progress}
		leader.Apply(&entry)
		follower.Apply(&entry)
	}
	leader.Apply(&shard.Entry{})
	follower.Apply(&shard.Entry{Calls: []call.Call{{Caller: shardtest.Operator, Request: &call.Revoke{Terminal: domain.Terminal(1, 1)}}}})
	replicate()
	if follower.Diverged != 1 {
		t.Fatalf("the replicas differed after 1 entry, and Diverged is %d", follower.Diverged)
	}

	leader.Checkpoint(leaderDisk)
	follower.Checkpoint(followerDisk)
	leader, follower = shard.Load(0, topology, leaderDisk), shard.Load(0, topology, followerDisk)
	replicate()
	if follower.Diverged == 0 {
		t.Fatal("the alarm did not come back with the first entry after a restart")
	}
}
