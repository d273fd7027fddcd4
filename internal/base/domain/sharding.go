package domain

import "hash/fnv"

// Buckets is how many buckets keys hash to. It never changes, and no split divides one.
const Buckets = 4096

// A Bucket is the keys that are always on one shard.
type Bucket uint16

// BucketOfAccount returns the bucket of an account, of its lease, and of the payments that it anchors.
func BucketOfAccount(id AccountID) Bucket { return bucket(uint64(id)) }

// BucketOfResource returns the bucket of a resource. An account's lease lives with its money.
func BucketOfResource(r Resource) Bucket {
	if r.Account != 0 {
		return BucketOfAccount(r.Account)
	}
	h := fnv.New64a()
	h.Write(r.AppendKey(nil))
	return bucket(h.Sum64())
}

// bucket scatters keys with SplitMix64's finaliser. It is part of the data format.
func bucket(key uint64) Bucket {
	key = (key ^ key>>30) * 0xbf58476d1ce4e5b9
	key = (key ^ key>>27) * 0x94d049bb133111eb
	return Bucket((key ^ key>>31) % Buckets)
}

// A Sharding says which shard owns each bucket. It is linear hashing: shards split in order, and each gives
// every second of its buckets to a new one. So only one shard can split next, and no master is needed.
type Sharding struct {
	// Founded is how many shards the cluster began with, and Count how many it has.
	Founded, Count int
}

// Splits returns how many there have been.
func (s Sharding) Splits() int { return s.Count - s.Founded }

// round returns how many shards there were when the present doubling began.
func (s Sharding) round() int {
	size := s.Founded
	for 2*size <= s.Count {
		size *= 2
	}
	return size
}

// Owner returns the shard that has a bucket.
func (s Sharding) Owner(b Bucket) ShardID {
	size := s.round()
	if doubled := int(b) % (2 * size); doubled < s.Count {
		return ShardID(doubled)
	}
	return ShardID(int(b) % size)
}

// ParentOf returns the shard that a later one than the founders is split from.
func (s Sharding) ParentOf(child ShardID) ShardID {
	return child - ShardID(Sharding{s.Founded, int(child)}.round())
}

// Forebear returns the shard that has, at this count, the buckets of one that may be born later.
func (s Sharding) Forebear(shard ShardID) ShardID {
	for int(shard) >= s.Count {
		shard = s.ParentOf(shard)
	}
	return shard
}
