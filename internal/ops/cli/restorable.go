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
	// A leader speaks only for its own place and keys, and a restore needs all the shards in one.
	astray, usual := map[int]bool{}, s.usual(backupDestination)
	for _, server := range s.Servers {
		for _, replica := range server.rows() {
			if replica.Role == "leader" && server.differs(usual, backupDestination) {
				astray[int(replica.Shard)] = true
			}
		}
	}
	var oldest int64
	for shard := range s.Shards {
		age, said := furthest[shard].Metrics["restorable_age_ms"]
		if !said || age < 0 || astray[shard] {
			b.Unknown = append(b.Unknown, shard)
		}
		oldest = max(oldest, age)
	}
	if b.Unknown == nil {
		b.AgeMilliseconds = &oldest
	}
	return b
}

// These metrics are checksums of a server's settings for backups.
const backupDestination, backupSchedule = "backup_destination", "backup_schedule"

// findOtherBackups gives a health problem to each server whose settings for backups are not those of most. It cannot know that itself.
func (s *clusterStatus) findOtherBackups() {
	for _, setting := range [][2]string{{backupDestination, "address or recipients"}, {backupSchedule, "every or keep_for"}} {
		usual := s.usual(setting[0])
		for i, server := range s.Servers {
			if server.differs(usual, setting[0]) {
				s.Servers[i].HealthProblems = append(server.HealthProblems,
					fmt.Sprintf("its backups have another %s than server %d's: give every bundle the same cluster file, and restart the servers that had another", setting[1], usual.Server))
			}
		}
	}
}

// usual returns the first of the servers that have the commonest value of a setting.
func (s *clusterStatus) usual(setting string) (usual report) {
	most := 0
	for _, server := range s.Servers {
		alike := 0
		for _, other := range s.Servers {
			if server.has(setting) && other.has(setting) && !other.differs(server, setting) {
				alike++
			}
		}
		if alike > most {
			most = alike
			usual = server
		}
	}
	return usual
}

// has is false for a server that is down, is only a door, or runs an earlier release.
func (r report) has(setting string) bool {
	_, said := r.Metrics[setting]
	return said && !r.DoorOnly
}

func (r report) differs(other report, setting string) bool {
	return r.has(setting) && other.has(setting) && r.Metrics[setting] != other.Metrics[setting]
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
