package domain

import "testing"

func TestASplitMovesHalfOfOneShardAndNothingElse(t *testing.T) {
	for founded := 1; founded <= 5; founded++ {
		for count := founded; count < 5*founded; count++ {
			before, after, child := Sharding{founded, count}, Sharding{founded, count + 1}, ShardID(count)
			parent, moved, stayed := before.ParentOf(child), 0, 0
			for b := range Bucket(Buckets) {
				switch was, is := before.Owner(b), after.Owner(b); {
				case count == founded && int(was) != int(b)%founded:
					t.Fatalf("%+v puts bucket %d on shard %d, which the first release did not", before, b, was)
				case was == parent && is == child:
					moved++
				case was != is || before.Forebear(is) != was:
					t.Fatalf("from %+v, bucket %d goes from shard %d to %d", before, b, was, is)
				case was == parent:
					stayed++
				}
			}
			if stayed < moved || stayed > moved+1 {
				t.Errorf("from %+v, shard %d keeps %d buckets and gives %d", before, parent, stayed, moved)
			}
		}
	}
}

func TestAListedShardCountsOnlyOnceItIsBorn(t *testing.T) {
	topology := NewTopology([]ShardID{0})
	fixed := topology.Fixed()
	grown := OneEach([]ShardID{0, 1})
	if err := topology.Rearrange(grown); err == nil {
		t.Error("a shard was added as a founder")
	}
	grown.Founded = 1
	grown.Unborn = 1
	if err := topology.Rearrange(grown); err != nil {
		t.Fatal(err)
	}
	onlyFirst := func(id MachineID) bool { return id == 1 }
	if topology.Shards() != 1 || topology.ListedShards() != 2 || topology.CutOff(onlyFirst) {
		t.Errorf("before the split it has %d of %d shards, and cut off is %t", topology.Shards(), topology.ListedShards(), topology.CutOff(onlyFirst))
	}
	topology.Grow(3)
	if topology.Shards() != 2 || fixed.Shards() != 1 || !topology.CutOff(onlyFirst) {
		t.Errorf("after it, it has %d shards, its fixed copy %d, and cut off is %t", topology.Shards(), fixed.Shards(), topology.CutOff(onlyFirst))
	}
}
