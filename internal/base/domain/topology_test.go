package domain

import (
	"slices"
	"testing"
)

// If this fails, existing clusters would look for their keys on the wrong shards.
func TestKeysKeepTheirShards(t *testing.T) {
	topology := NewTopology([]ShardID{0, 1, 2, 3, 4, 5, 6})
	got := []ShardID{topology.ShardOfAccount(1), topology.ShardOfAccount(2), topology.ShardOfAccount(1 << 40),
		topology.ShardOfResource(Resource{Account: 2}), topology.ShardOfResource(Resource{Owner: 1, Name: "door"}), topology.ShardOfResource(Resource{Owner: 2, Name: "door"})}
	if want := []ShardID{4, 0, 1, 0, 6, 1}; !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}
