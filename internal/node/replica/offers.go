package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// makesOffers reports whether this replica leads, and should have its followers endorse its entries at the witnesses.
func (r *Replica) makesOffers() bool {
	return r.leading != 0 && len(r.Witnesses) > 0 && r.Network.Version() >= version.Fourth && r.Network.TripsAreDear()
}

// endorse tells the witnesses of an acknowledgement, if the leader has asked for that.
//
// Invariant (termination): like the acknowledgement, it leaves only once the entries are synced.
// One that stands for other logs endorses nothing. Otherwise: its leader has been resumed, and is yet to find out; the new side becomes the floor.
func (r *Replica) endorse(m *raftpb.Message) {
	if !r.witnessing.endorses || len(r.memory.Sides) > 0 || m.GetType() != raftpb.MsgAppResp || m.GetReject() {
		return
	}
	endorsement := r.gate.Endorse(m.GetTerm(), m.GetIndex(), r.commitIndex())
	if endorsement == nil {
		return
	}
	endorsement.Shard = r.Store.Label.Shard
	endorsement.Life = r.Life()
	endorsement.Known = r.memory.Known
	for _, id := range r.Witnesses {
		r.Network.Send(id, endorsement)
		r.Network.Hurry(id)
	}
}
