package domain

import "hash/fnv"

// Buckets is how many buckets keys hash to. It never changes.
const Buckets = 4096

// A Topology says which shard owns a key and which servers replicate a shard.
type Topology struct {
	// Keys hash to buckets, and only this table knows of shards, so that buckets can be moved one day.
	buckets  [Buckets]ShardID
	shardOf  []ShardID
	replicas [][]ServerID
}

// NewTopology deals the buckets out evenly. shardOf[i] is the shard of server i+1.
func NewTopology(shardOf []ShardID) *Topology {
	t := &Topology{shardOf: shardOf}
	for i, shard := range shardOf {
		for int(shard) >= len(t.replicas) {
			t.replicas = append(t.replicas, nil)
		}
		t.replicas[shard] = append(t.replicas[shard], ServerID(i+1))
	}
	for i := range t.buckets {
		t.buckets[i] = ShardID(i % len(t.replicas))
	}
	return t
}

// Shards returns the number of shards.
func (t *Topology) Shards() int { return len(t.replicas) }

// Servers returns the number of servers.
func (t *Topology) Servers() int { return len(t.shardOf) }

// Replicas returns a shard's servers in order. The caller must not change the slice.
func (t *Topology) Replicas(shard ShardID) []ServerID { return t.replicas[shard] }

// ShardOfServer returns the shard that a server replicates.
func (t *Topology) ShardOfServer(id ServerID) ShardID { return t.shardOf[id-1] }

// ShardOfAccount returns the shard that owns an account.
func (t *Topology) ShardOfAccount(id AccountID) ShardID { return t.buckets[bucket(uint64(id))] }

// ShardOfResource returns the shard that leases a resource. An account's lease
// lives with its money.
func (t *Topology) ShardOfResource(r Resource) ShardID {
	if r.Account != 0 {
		return t.ShardOfAccount(r.Account)
	}
	h := fnv.New64a()
	h.Write(r.AppendKey(nil))
	return t.buckets[bucket(h.Sum64())]
}

// bucket scatters keys with SplitMix64's finaliser. It is part of the data format.
func bucket(key uint64) uint64 {
	key = (key ^ key>>30) * 0xbf58476d1ce4e5b9
	key = (key ^ key>>27) * 0x94d049bb133111eb
	return (key ^ key>>31) % Buckets
}
