package clusterfile

import (
	"slices"
	"testing"
)

func TestChildrenGoWhereThereIsRoomAndNoWeakSpot(t *testing.T) {
	for name, test := range map[string]struct {
		config   *Config
		replicas []int // on each server
	}{
		"the same servers": {shared(4, 6), []int{4, 4, 4, 4, 4, 4}},
		"no witnesses":     {shared(4, 3), []int{8, 8, 8}},
		"twice as many":    {addIn(shared(4, 6), 0, 0, 1, 1, 2, 2), slices.Repeat([]int{2}, 12)},
		"all in one site":  {addIn(shared(4, 6), 0, 0, 0), []int{4, 4, 4, 4, 4, 4, 0, 0, 0}},
	} {
		grown := must(test.config.Grown(8))
		var replicas []int
		for _, s := range grown.Holders() {
			replicas = append(replicas, len(grown.ReplicasOn(s.ID)))
		}
		if !slices.Equal(replicas, test.replicas) || grown.weakerThan(test.config) != "" {
			t.Errorf("%s: the servers have %v replicas; %s", name, replicas, grown.weakerThan(test.config))
		}
		if grown.Follows(test.config) != nil || test.config.Follows(grown) == nil || grown.Edition() <= test.config.Edition() || grown.Topology().Shards() != 4 {
			t.Errorf("%s: the new file is not a successor with four unborn shards", name)
		}
	}
}

func TestAnImpossibleNumberOfShardsIsRefused(t *testing.T) {
	for _, shards := range []int{-1, 3, 1 << 20} {
		if _, err := shared(4, 6).Grown(shards); err == nil {
			t.Errorf("4 shards can become %d", shards)
		}
	}
}
