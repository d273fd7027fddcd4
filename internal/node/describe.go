package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/metric"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
)

// Describe returns the replica's status and the shard's metrics. It belongs to the replica's side.
func (n *Replica) Describe() (replica.Status, []metric.Reading) {
	status := n.Raft.Status()
	if (status.Role == "follower" || status.Role == "leader") && n.lacksFallbacks() { // so that no other disk is given up yet
		status.Role = "catching up"
	}
	if n.leader != nil {
		status.HealthProblems = append(status.HealthProblems, n.leader.HealthProblems()...)
		status.HealthProblems = append(status.HealthProblems, n.awaited()...)
		status.HealthProblems = append(status.HealthProblems, n.shipper.HealthProblems(n.Shard)...)
	}
	waits := n.leader != nil && n.awaitsPlace()
	if waits {
		status.HealthProblems = append(status.HealthProblems, n.shipper.ExplainWait(n.Machine.Self))
	}
	stalled := n.stalledFor()
	// Any other replica may only be behind, and its role says so.
	if stalled > 0 && !waits && (n.leader != nil || status.Role == "follower") {
		status.HealthProblems = append(status.HealthProblems, fmt.Sprintf(
			"its shard's log has stood still for %v while work waits: read the leader's log, and hand over or restart it", stalled.Round(time.Second)))
	}
	lostData := int64(0)
	if status.LostFloor || n.leader != nil && n.leader.LostData() {
		lostData = 1
	}
	unwitnessed := int64(0)
	if status.Unwitnessed {
		unwitnessed = 1
	}
	diverged := int64(0)
	if n.Shard.Diverged != 0 {
		diverged = 1
		status.HealthProblems = append(status.HealthProblems, n.divergence())
	}
	status.HealthProblems = append(status.HealthProblems, n.History.HealthProblems()...)
	status.HealthProblems = append(status.HealthProblems, n.History.ArchiveProblems(&n.Shard.Catalogue, n.leader != nil)...)
	leases, waiters := n.Shard.Leases.Count()
	return status, slices.Concat(n.History.Describe(n.Shard), n.shipper.Describe(n.Shard), []metric.Reading{
		{Name: "accounts", Value: int64(n.Shard.Ledger.Len()),
			Help: "Accounts on this shard."},
		{Name: "open_payments", Value: int64(n.Shard.Coordinator.Open() - n.Shard.Coordinator.Authorisations()),
			Help: "Payments that this shard coordinates, and whose outcome some shard has yet to apply, apart from authorisations."},
		{Name: "open_authorisations", Value: int64(n.Shard.Coordinator.Authorisations()),
			Help: "Authorisations that this shard coordinates, and that have yet to be captured, voided or timed out."},
		{Name: "open_parts", Value: int64(n.Shard.Participant.Open()),
			Help: "Payments that have legs or fences on this shard, and whose outcome it has yet to apply."},
		{Name: "leases", Value: int64(leases),
			Help: "Leases that are held on this shard's resources."},
		{Name: "waiters", Value: int64(waiters),
			Help: "Requests that are queued for a lease on this shard's resources."},
		{Name: "outbox_messages", Value: int64(n.Shard.Ends.Backlog()),
			Help: "Messages from this shard that other shards have yet to acknowledge."},
		{Name: "log_stalled_ms", Value: stalled.Milliseconds(),
			Help: "How long work has waited with no log entry applied, or 0 if that is not unusually long."},
		{Name: "delay_us", Value: n.Port.ReplicaHealth(n.ID).Fitness.Delay().Microseconds(),
			Help: "A round trip to this server's peers and a sync of its disk, with a memory of trouble. A leader hands over to a replica with under half of its own."},
		{Name: "diverged", Value: diverged,
			Help: "1 if this replica's checksum has differed from its leader's, so that one of them has applied the log wrongly."},
		{Name: "lost_data", Value: lostData,
			Help: "1 if this server leads, and a link has shown that its shard or the one at the other end has lost confirmed data, or its witnesses have."},
		{Name: "witnesses_missing", Value: int64(len(status.MissingWitnesses)),
			Help: "How many of its shard's witnesses have not lately answered this leader with a proven record."},
		{Name: "unwitnessed", Value: unwitnessed,
			Help: "1 if this server leads and most of its shard's witnesses are missing, so that a bare majority of its replicas could not go on."},
		{Name: "awaited_marks_total", Value: status.WitnessWaits,
			Help: "Marks and offers that this server sent to witnesses, while it led, for entries that waited."},
		{Name: "restore_stage", Value: int64(n.Shard.Catalogue.Stage()),
			Help: "What a restored shard awaits of an operator: 3 for its activation, 2 for the terminals to be let in, 1 for the gap to be closed, or 0."},
		{Name: "log_syncs_total", Value: n.store.LogSyncs.Load(),
			Help: "Synced writes to this replica's log. Each holds one entry or several."},
		{Name: "disk_free_bytes", Value: n.store.FreeBytes(),
			Help: "The room left on the data folder's disk, or -1 if it is not known."},
		{Name: "committed_total", Value: n.tally.Committed,
			Help: "Payments that committed, counted by their coordinator's leader once every shard has applied the outcome."},
		{Name: "aborted_total", Value: n.tally.Aborted,
			Help: "Payments that aborted, counted by their coordinator's leader once every shard has applied the outcome."},
		{Name: "protocol_messages_total", Value: n.tally.Messages,
			Help: "Messages of two-phase commit between this server, while it led, and other shards and voters. They are counted before batching."},
		{Name: "entries_total", Value: n.tally.Entries,
			Help: "Log entries that this server proposed while it led."},
		{Name: "leader_shed_total", Value: n.tally.Shed,
			Help: "Calls that this server refused while it led, because their member's calls had waited too long in the queue."},
		{Name: "marked_total", Value: n.tally.Marked,
			Help: "Calls that waited long in this leader's queue, so that their terminals were told to send less."},
		{Name: "over_budget_total", Value: n.tally.OverBudget,
			Help: "Calls that this server refused while it led, because their terminal or member could not pay the deposit."},
		{Name: "voter_behind_refusals_total", Value: n.tally.VoterBehind,
			Help: "New payments that this server refused while it led, because a voter had more invitations than it could answer in time."},
		{Name: "disk_full_refusals_total", Value: n.tally.NoRoom,
			Help: "New payments that this server refused while it led, because the disks of a shard that they involve were nearly full."},
		{Name: "decide_overrun_max_ms", Value: n.tally.Overrun.Milliseconds(),
			Help: "The longest time from a vote deadline until every shard had applied the abort, while this server led."},
	})
}

// Rates returns what members and terminals have lately cost this server as a leader. It belongs to the replica's side.
func (n *Replica) Rates() []admission.Rate {
	if n.leader == nil {
		return nil
	}
	return n.leader.Rates()
}

// awaited says what a restored shard needs of an operator.
func (n *Replica) awaited() (problems []string) {
	if n.Shard.Catalogue.AwaitsActivation {
		problems = append(problems, "its shard was restored, and serves nothing yet: run tollgate activate, unless this is a rehearsal, which only grants no leases")
	} else if n.Shard.Catalogue.KeepsOut {
		problems = append(problems, "its shard was restored, and keeps out those who were enrolled before that: run tollgate activate --revoked")
	}
	if n.Shard.Catalogue.FloorWaits {
		problems = append(problems, "its shard was restored, and seals no history while members propose their lost payments again: when they have, run tollgate close-gap")
	}
	return problems
}

func (n *Replica) divergence() string {
	return fmt.Sprintf("after %d entries, its checksum differed from the one that its leader logged, so one of them has applied the log wrongly: "+
		"keep every replica's data folder, and run tollgate audit", n.Shard.Diverged)
}

// OldestVersion returns the oldest version whose rules this replica may still need: for
// entries that a restart would apply again, or for messages that are not yet delivered.
func (n *Replica) OldestVersion() version.Number {
	if !n.Raft.Saved() {
		return n.formerVersion
	}
	return n.Shard.Ends.Oldest(n.Shard.Version)
}
