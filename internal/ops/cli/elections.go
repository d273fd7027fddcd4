package cli

import (
	"context"
	"slices"
	"time"
)

const (
	// electionTime is enough for several rounds of an election.
	electionTime = 5 * time.Second
	betweenLooks = 200 * time.Millisecond
)

// pastElections looks at the cluster again while a shard may only be between two leaders.
// Otherwise: the lead is handed over; its heir answers just before, and the old leader just after; a healthy cluster raises an alarm.
func pastElections(ctx context.Context, look func() (*clusterStatus, error)) (*clusterStatus, error) {
	s, err := look()
	for began := time.Now(); err == nil && s.mayElect() && time.Since(began) < electionTime; {
		time.Sleep(betweenLooks)
		later, failed := look()
		if failed != nil || ctx.Err() != nil { // a look that was cut short says less
			break
		}
		s = later
	}
	return s, err
}

// mayElect reports whether shards lack a leader, but none of them for plain want of servers.
func (s *clusterStatus) mayElect() bool {
	answered := map[int]int{}
	for _, replica := range s.replicas() {
		answered[int(replica.Shard)]++
	}
	short := func(shard int) bool { return answered[shard] < 2 && s.Up < len(s.Servers) }
	return len(s.Leaderless) > 0 && !slices.ContainsFunc(s.Leaderless, short)
}
