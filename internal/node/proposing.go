package node

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// propose appends the entries that are due, and has calls that need none answered without waiting for a slow one.
func (n *Replica) propose() {
	if n.leader != nil && n.awaitsFirstEntry() {
		if entry := n.leader.ProposeNoCalls(); entry != nil {
			n.append(entry)
		}
	}
	if n.leader == nil || !n.mayPropose() {
		return
	}
	for entry := n.leader.Propose(); entry != nil; entry = n.leader.Propose() {
		n.append(entry)
	}
	if n.Raft.Confirming() {
		return
	}
	if answer := n.leader.EarlyAnswers(); answer != nil {
		n.Raft.ConfirmLeading(answer)
	}
}

func (n *Replica) append(entry *shard.Entry) {
	if n.Proposing != nil {
		n.Proposing(entry)
	}
	n.encoded = codec.Append(n.encoded[:0], entry)
	n.Raft.Propose(slices.Clone(n.encoded))
}
