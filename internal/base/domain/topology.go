package domain

import (
	"hash/fnv"
	"slices"
)

// Buckets is how many buckets keys hash to. It never changes.
const Buckets = 4096

// A Topology says which shard owns a key, and which servers replicate and witness a shard.
type Topology struct {
	// Keys hash to buckets, and only this table knows of shards, so that buckets can be moved one day.
	buckets  [Buckets]ShardID
	shardOf  []ShardID
	replicas [][]ServerID
	// witnessedBy has, for each shard, the one whose servers are its witnesses.
	witnessedBy []ShardID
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
	for shard := range ShardID(len(t.replicas)) {
		t.witnessedBy = append(t.witnessedBy, t.next(shard))
	}
	return t
}

func (t *Topology) next(shard ShardID) ShardID { return ShardID((int(shard) + 1) % t.Shards()) }

// SetWitnesses has another shard than the next witness a shard. Call it before the topology is in use.
func (t *Topology) SetWitnesses(of, by ShardID) { t.witnessedBy[of] = by }

// Witnesses returns the servers that witness a shard, in order. There are none if it is
// the only shard, or has only one replica. The caller must not change the slice.
func (t *Topology) Witnesses(shard ShardID) []ServerID {
	if t.witnessedBy[shard] == shard || len(t.replicas[shard]) == 1 {
		return nil
	}
	return t.replicas[t.witnessedBy[shard]]
}

// ChosenWitnesses is Witnesses, but returns nil if they are the default ones.
func (t *Topology) ChosenWitnesses(shard ShardID) []ServerID {
	if t.witnessedBy[shard] == t.next(shard) {
		return nil
	}
	return t.Witnesses(shard)
}

// Witnessed returns the shards that a server witnesses, in order.
func (t *Topology) Witnessed(id ServerID) (shards []ShardID) {
	for shard := range ShardID(t.Shards()) {
		if slices.Contains(t.Witnesses(shard), id) {
			shards = append(shards, shard)
		}
	}
	return shards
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

// Unreplicated returns the topology of so many shards with one server each. It is enough to find the shard of any key.
func Unreplicated(shards int) *Topology {
	ids := make([]ShardID, shards)
	for i := range ids {
		ids[i] = ShardID(i)
	}
	return NewTopology(ids)
}
