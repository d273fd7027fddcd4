package leader

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// A linkNetwork has a leader for every shard, and counts the bytes that links send.
type linkNetwork struct {
	rigNetwork
	sent *int
}

func (linkNetwork) Leader(domain.ShardID) peer.Leader { return peer.Leader{Replica: 2, Term: 1} }

func (linkNetwork) Send(domain.MachineID, peer.Message) {}

func (n linkNetwork) SendToReplica(_ domain.ReplicaID, message peer.Message) {
	if m, ok := message.(*peer.Link); ok {
		*n.sent += len(slices.Concat(m.Messages...))
	}
}
