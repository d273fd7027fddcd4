package server

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Server 1 asks. On three machines, it shares one with server 4.
func TestWhoseWordMakesAServerSure(t *testing.T) {
	type servers = []domain.MachineID
	threes, fives := []domain.ShardID{0, 0, 0, 1, 1, 1}, []domain.ShardID{0, 0, 0, 0, 0}
	for name, c := range map[string]struct {
		shards     []domain.ShardID
		sure, wary servers
		want       bool
	}{
		"nobody":                             {threes, nil, nil, false},
		"the keys of one machine":            {threes, servers{2, 5}, nil, false},
		"those, and its own machine's other": {threes, servers{2, 5}, servers{4}, false},
		"a thief with its own key too":       {threes, servers{1, 2}, nil, false},
		"its shard, after a blackout":        {threes, nil, servers{2, 3}, true},
		"all of another, after a blackout":   {threes, nil, servers{4, 5, 6}, true},
		"most of another that runs":          {threes, servers{4, 5}, nil, true},
		"two of five":                        {fives, servers{2, 3}, servers{4}, false},
		"three of five":                      {fives, servers{2, 3, 4}, nil, true},
		"a sole replica":                     {[]domain.ShardID{0, 1}, nil, nil, true},
	} {
		heard := map[domain.MachineID]informant{}
		for _, id := range c.sure {
			heard[id] = informant{sure: true}
		}
		for _, id := range c.wary {
			heard[id] = informant{}
		}
		if got := heardEnough(domain.NewTopology(c.shards), 1, heard); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
