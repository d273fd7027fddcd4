package cli

import (
	"fmt"
	"io"
	"slices"
)

// A shortShard lacks a replica or a witness, so it may not outlast another failure.
type shortShard struct {
	Shard int `json:"shard"`
	// Advice is its leader's, and is empty for the first few seconds.
	Advice string `json:"advice,omitempty"`
}

// findShort takes the word of each leader, and of each replica about itself. It counts the seats that answer too, since a leader takes a moment to miss one.
func (s *clusterStatus) findShort(leaders map[uint32]report) {
	ailing, answered := map[uint32]bool{}, map[uint32]int64{}
	for _, server := range s.Servers {
		for _, shard := range server.Witnessed {
			answered[shard]++
		}
	}
	for _, r := range s.replicas() {
		answered[r.Shard]++
		if r.Role != "leader" && r.Role != "follower" {
			ailing[r.Shard] = true
		}
	}
	for shard := range uint32(s.Shards) {
		leader, led := leaders[shard]
		if !led || !ailing[shard] && answered[shard] >= leader.Metrics["shard_seats"] && leader.Metrics["replicas_missing"]+leader.Metrics["witnesses_missing"] == 0 {
			continue
		}
		short := shortShard{Shard: int(shard)}
		for _, r := range leader.ServerState.Replicas {
			short.Advice += r.Shortage
		}
		s.Short = append(s.Short, short)
	}
}

// writeShort gives one line to the shards that lack the same.
func (s *clusterStatus) writeShort(w io.Writer) {
	var told []string
	for _, first := range s.Short {
		if first.Advice == "" || slices.Contains(told, first.Advice) {
			continue
		}
		told = append(told, first.Advice)
		var shards []int
		for _, short := range s.Short {
			if short.Advice == first.Advice {
				shards = append(shards, short.Shard)
			}
		}
		fmt.Fprintf(w, "shard %s: short, %s\n", list(shards), first.Advice)
	}
}

func (s *clusterStatus) notWhole() error {
	var shards []int
	for _, short := range s.Short {
		shards = append(shards, short.Shard)
	}
	return fmt.Errorf("shard %s lacks a replica or a witness: stop no other of its servers", list(shards))
}
