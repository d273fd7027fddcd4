package cli

import (
	"fmt"
	"time"
)

// backupStatus is what a disaster would cost now.
type backupStatus struct {
	// Place is false if no server that answered has a place for backups.
	Place bool `json:"place"`
	// AgeMilliseconds is that of the newest point that can be restored. It is left out unless every shard is known to have one.
	AgeMilliseconds *int64 `json:"restorable_age_ms,omitempty"`
	// Unknown are the shards that have none, or of which no server answered.
	Unknown []int `json:"unknown,omitempty"`
}

// backups believes each shard's most advanced replica.
func (s *clusterStatus) backups() (b backupStatus) {
	furthest := map[int]report{}
	for _, server := range s.replicas() {
		if shard := int(server.Shard); server.AppliedIndex >= furthest[shard].AppliedIndex {
			furthest[shard] = server
		}
		b.Place = b.Place || server.Metrics["backup_place"] > 0
	}
	if !b.Place {
		return b
	}
	var oldest int64
	for shard := range s.Shards {
		age, said := furthest[shard].Metrics["restorable_age_ms"]
		if !said || age < 0 {
			b.Unknown = append(b.Unknown, shard)
		}
		oldest = max(oldest, age)
	}
	if b.Unknown == nil {
		b.AgeMilliseconds = &oldest
	}
	return b
}

func (b backupStatus) String() string {
	switch {
	case !b.Place:
		return "The cluster has no place for backups, so a disaster would lose all since the last tollgate backup."
	case b.AgeMilliseconds == nil:
		return fmt.Sprintf("No point is known to which shard %s can be restored.", list(b.Unknown))
	}
	age := time.Duration(*b.AgeMilliseconds) * time.Millisecond
	return fmt.Sprintf("The newest point that can be restored is %v old.", age.Round(100*time.Millisecond))
}
