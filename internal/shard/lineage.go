package shard

import (
	"cmp"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A Lineage says how a shard came by its buckets. A child has a copy of all its parent's past, so that it can answer for
// old ids and statements. But that past stays the parent's: feeds, settlements, audits and exports count it only there.
type Lineage struct {
	// Sharding is zero until the shard has taken in a split, its own or another's.
	domain.Sharding
	// Self is the shard whose buckets it has. For a copy that is unborn, that is its parent.
	Self domain.ShardID
	// Forks are the splits of this shard and its ancestors, oldest first.
	Forks []Fork
}

// A Fork is how far a shard had come when it split.
type Fork struct {
	Parent, Child domain.ShardID
	At            Point
	Postings      uint64
	Acts          [2]uint64 // by list
	Begun         uint64    // the last segment
	Settled       domain.Period
}

func (l *Lineage) Fields(c *codec.Coder) {
	codec.Int(c, &l.Founded)
	codec.Int(c, &l.Count)
	codec.Uint(c, &l.Self)
	codec.Slice(c, &l.Forks)
}

func (f *Fork) Fields(c *codec.Coder) {
	codec.Uint(c, &f.Parent)
	codec.Uint(c, &f.Child)
	f.At.Fields(c)
	codec.Uint(c, &f.Postings)
	codec.Uint(c, &f.Acts[call.ByOperators])
	codec.Uint(c, &f.Acts[call.ByMembers])
	codec.Uint(c, &f.Begun)
	codec.Uint(c, &f.Settled)
}

// LineageOf returns that of the shard on a disk. It is zero if the shard knows of no split.
func LineageOf(disk rows.Disk) Lineage {
	var g growth
	rows.NewDirtySet(disk).Get(growthKey, &g)
	return g.Lineage
}

// LineageKey is where a segment that was begun after a fork has its Lineage, for readers that have only the file. IsSealedAct holds for it.
var LineageKey = SealedActKey(0)

// In returns a cluster's topology as this shard has it.
func (l Lineage) In(cluster *domain.Topology) *domain.Topology {
	founded := cluster.Sharding().Founded
	return cluster.At(cmp.Or(l.Sharding, domain.Sharding{Founded: founded, Count: founded}))
}

// Birth returns how much the shard inherited. It is zero for a founder.
func (l Lineage) Birth() Fork {
	if i := slices.IndexFunc(l.Forks, func(f Fork) bool { return f.Child == l.Self }); i >= 0 {
		return l.Forks[i]
	}
	return Fork{}
}

// ShardsAfter returns the count to which the shard's own splits had led after so many entries, or 0.
func (l Lineage) ShardsAfter(entries uint64) (count int) {
	for _, f := range l.Forks {
		if f.At.Entries < entries {
			count = int(f.Child) + 1
		}
	}
	return count
}

// Maker returns the shard that made a posting, of those that self has.
func (l Lineage) Maker(self domain.ShardID, posting uint64) domain.ShardID {
	if i := slices.IndexFunc(l.Forks, func(f Fork) bool { return posting <= f.Postings }); i >= 0 {
		return l.Forks[i].Parent
	}
	return self
}

// Sealer returns the shard that began a segment, of those that self has.
func (l Lineage) Sealer(self domain.ShardID, segment uint64) domain.ShardID {
	l.Self = self
	return l.OfSegment(segment).Self
}

// before returns the lineage as it was just before the first fork that passes a test, or as it is if none does.
// It leaves out other shards' splits, so the answer for a moment that has passed never changes.
func (l Lineage) before(test func(Fork) bool) Lineage {
	if i := slices.IndexFunc(l.Forks, test); i >= 0 {
		l.Self = l.Forks[i].Parent
		l.Forks = l.Forks[:i:i]
	}
	l.Count = l.Founded
	if len(l.Forks) > 0 {
		l.Count = int(l.Forks[len(l.Forks)-1].Child) + 1
	}
	return l
}

// OfSegment returns the lineage as it was when a segment was begun.
func (l Lineage) OfSegment(number uint64) Lineage {
	return l.before(func(f Fork) bool { return number <= f.Begun })
}

// OfAct returns the lineage as it was when an operator's act was recorded.
func (l Lineage) OfAct(number uint64) Lineage {
	return l.before(func(f Fork) bool { return number <= f.Acts[call.ByOperators] })
}

// Counts reports whether the rows of an account, and of the payments that it anchors, count on this shard. Both halves
// have the rows that were live at their split, and both seal them. They count on the half that has their bucket.
func (l Lineage) Counts(account domain.AccountID) bool {
	return l.Count == 0 || l.Owner(domain.BucketOfAccount(account)) == l.Self
}
