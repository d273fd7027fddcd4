package cli

import (
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
)

func TestAShardWhoseLeadersLogStandsStillIsNotServing(t *testing.T) {
	stalled := map[string]int64{"log_stalled_ms": 2500}
	s := clusterStatus{Servers: []report{
		{ServerState: client.ServerState{Shard: 0, Role: "leader"}},
		{ServerState: client.ServerState{Shard: 0, Role: "catching up", Metrics: stalled}},
		{ServerState: client.ServerState{Shard: 1, Role: "leader", Metrics: stalled}},
	}}
	s.summarise(2)
	if s.Serving || !slices.Equal(s.Stalled, []int{1}) {
		t.Errorf("serving is %v, and shards %v are stalled", s.Serving, s.Stalled)
	}
}

func TestAClusterWithAStoppedLinkIsNotServing(t *testing.T) {
	s := clusterStatus{Servers: []report{{ServerState: client.ServerState{Role: "leader", Shards: 1, Metrics: map[string]int64{"lost_data": 1}}}}}
	s.summarise(0)
	if s.Serving || !slices.Equal(s.Stopped, []int{0}) {
		t.Errorf("serving is %v, and shards %v have a stopped link", s.Serving, s.Stopped)
	}
}
