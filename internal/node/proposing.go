package node

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
)

// confirmWithin is the longest that a slow shard's entries wait for a round of heartbeats. Once they are in the log, no replica reads one until it has synced.
const confirmWithin = 100 * time.Millisecond

// A batch is the entries that the leader has made, and that have yet to be appended.
//
// Invariant (durability): it makes no others meanwhile, so the log has them in its order.
type batch struct {
	entries    [][]byte
	waitsUntil time.Duration
}

// propose appends the entries that are due.
func (n *Replica) propose() {
	if n.leader == nil || !n.Raft.CanPropose() {
		return
	}
	if len(n.batch.entries) == 0 {
		n.makeBatch()
	}
	if n.Machine.Clock.Now() < n.batch.waitsUntil {
		return
	}
	for _, entry := range n.batch.entries {
		n.Raft.Propose(entry)
	}
	n.batch = batch{}
}

func (n *Replica) makeBatch() {
	n.batch.waitsUntil = n.Machine.Clock.Now()
	for entry := n.leader.Propose(); entry != nil; entry = n.leader.Propose() {
		if n.Proposing != nil {
			n.Proposing(entry)
		}
		n.encoded = codec.Append(n.encoded[:0], entry)
		n.batch.entries = append(n.batch.entries, slices.Clone(n.encoded))
	}
	if len(n.batch.entries) == 0 || !n.Raft.MajorityIsSlow() {
		return
	}
	if answer := n.leader.EarlyAnswers(); answer != nil {
		n.batch.waitsUntil += confirmWithin
		n.Raft.ConfirmLeading(func() {
			answer()
			n.batch.waitsUntil = n.Machine.Clock.Now()
		})
	}
}

// proposalDue returns how long it is until propose has something to do.
func (n *Replica) proposalDue() time.Duration {
	if len(n.batch.entries) > 0 {
		return max(n.batch.waitsUntil-n.Machine.Clock.Now(), 0)
	}
	return n.leader.Due()
}
