package node

import (
	"fmt"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
)

// Describe returns the replica's status and the shard's metrics. It belongs to the replica's side.
func (n *Node) Describe() (replica.Status, map[string]int64) {
	status := n.Replica.Status()
	if n.leader != nil {
		status.HealthProblems = append(status.HealthProblems, n.leader.HealthProblems()...)
	}
	stalled := n.stalledFor()
	// Any other replica may only be behind, and its role says so.
	if stalled > 0 && (n.leader != nil || status.Role == "follower") {
		status.HealthProblems = append(status.HealthProblems, fmt.Sprintf(
			"its shard's log has stood still for %v while work waits: read the leader's log, and hand over or restart it", stalled.Round(time.Second)))
	}
	diverged := int64(0)
	if n.Shard.Diverged != 0 {
		diverged = 1
		status.HealthProblems = append(status.HealthProblems, n.divergence())
	}
	leases, waiters := n.Shard.Leases.Count()
	return status, map[string]int64{
		"accounts":        int64(n.Shard.Ledger.Len()),
		"open_payments":   int64(n.Shard.Coordinator.Open()),
		"open_parts":      int64(n.Shard.Participant.Open()),
		"leases":          int64(leases),
		"waiters":         int64(waiters),
		"outbox_messages": int64(n.Shard.Ends.Backlog()),
		"log_stalled_ms":  stalled.Milliseconds(),
		"diverged":        diverged,
		"disk_free_bytes": n.store.FreeBytes(),

		"committed_total":         n.tally.Committed,
		"aborted_total":           n.tally.Aborted,
		"protocol_messages_total": n.tally.Messages,
		"entries_total":           n.tally.Entries,
		"leader_shed_total":       n.tally.Shed,
		"decide_overrun_max_ms":   n.tally.Overrun.Milliseconds(),
	}
}

func (n *Node) divergence() string {
	return fmt.Sprintf("after %d entries, its checksum differed from the one that its leader logged, so one of them has applied the log wrongly: "+
		"keep every replica's data folder, and run tollgate audit", n.Shard.Diverged)
}

// OldestVersion returns the oldest version whose rules this replica may still need: for
// entries that a restart would apply again, or for messages that are not yet delivered.
func (n *Node) OldestVersion() version.Number {
	if !n.Replica.Saved() {
		return n.formerVersion
	}
	return n.Shard.Ends.Oldest(n.Shard.Version)
}
