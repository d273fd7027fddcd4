package cli

import (
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
)

func TestAServerWithOtherSettingsForBackupsHasAProblem(t *testing.T) {
	for name, c := range map[string]struct {
		role, setting string
		unknown       []int
	}{
		"a leader with another place":    {"leader", backupDestination, []int{0}},
		"a follower with another place":  {"follower", backupDestination, nil},
		"a leader with another schedule": {"leader", backupSchedule, nil},
	} {
		s := clusterStatus{Shards: 2}
		for i, role := range []string{c.role, "follower", "leader", "follower"} {
			metrics := map[string]int64{"backup_place": 1, "restorable_age_ms": 900, backupDestination: 7, backupSchedule: 8}
			s.Servers = append(s.Servers, report{ServerState: client.ServerState{Server: uint32(i + 1), Shard: uint32(i / 2), Role: role, Metrics: metrics}})
		}
		s.Servers[0].Metrics[c.setting]++
		delete(s.Servers[3].Metrics, c.setting) // as in an earlier release
		s.findOldFiles(nil)
		for i, server := range s.Servers {
			if (len(server.HealthProblems) > 0) != (i == 0) {
				t.Errorf("with %s, server %d has the problems %q", name, server.Server, server.HealthProblems)
			}
		}
		if b := s.backups(); !slices.Equal(b.Unknown, c.unknown) || (b.AgeMilliseconds == nil) != (c.unknown != nil) {
			t.Errorf("with %s, status says: %v", name, b)
		}
	}
}
