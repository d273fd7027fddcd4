package provision

import (
	"strings"
	"testing"
)

// A rehearsal has its cluster's origin, and payments that nobody made in earnest.
func TestARehearsalsBackupReplacesNoCluster(t *testing.T) {
	running := newTiny(t)
	earnest := running.backUp(t)
	rehearsed := must(restoreTiny(t, Restore{Backup: earnest, Rehearsal: true})).backUp(t)
	if _, err := restoreTiny(t, Restore{Backup: rehearsed, Replaces: running.Dir}); err == nil || !strings.Contains(err.Error(), "backup of a rehearsal") {
		t.Fatalf("the restore gave error %v", err)
	}
	must(restoreTiny(t, Restore{Backup: rehearsed, Rehearsal: true}))
	must(restoreTiny(t, Restore{Backup: earnest, Replaces: running.Dir}))

	// A cluster that the operator has made of it all the same is no rehearsal.
	promoted := must(restoreTiny(t, Restore{Backup: rehearsed, Generation: 5}))
	must(restoreTiny(t, Restore{Backup: promoted.backUp(t), Replaces: promoted.Dir}))
}
