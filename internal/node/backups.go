package node

import (
	"context"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/node/shipper"
)

// Backups is the place where a shard's backups and log go.
type Backups interface {
	shipper.Place
	// PutBase stores the rows of a view, and those of its segments that the place lacks.
	PutBase(context.Context, CutView) error
	// Holds reports whether a leader must wait, since the place may say that the cluster has been replaced.
	Holds() bool
}

func (n *Replica) newShipper() *shipper.Shipper {
	return shipper.New(shipper.Config{HandOver: n.handOverInTurn, Place: n.Backups, BeginBase: n.beginBase, Store: n.store, Clock: n.Machine.Clock, IDTime: n.Machine.IDTime, Log: n.Log, Wake: n.Wake})
}

// handOverInTurn tries the shard's other replicas in a ring. So if each hands over once, the lead visits all that can take it.
func (n *Replica) handOverInTurn() {
	if !n.Raft.HasDecidedWhatFellDue() { // the shipper asks again
		return
	}
	replicas := n.Machine.Topology.Replicas(n.ShardID)
	rank := slices.Index(replicas, n.ID)
	for _, id := range slices.Concat(replicas[rank+1:], replicas[:rank]) {
		if n.Raft.HandOver(id) == nil {
			return
		}
	}
}

func (n *Replica) beginBase() func(context.Context) error {
	view := n.view()
	return func(ctx context.Context) error {
		defer view.Close()
		return n.Backups.PutBase(ctx, view)
	}
}

// unshipped has the log wait for the shipper, but not on a disk that is nearly full: payments would be refused for it.
func (n *Replica) unshipped() (after uint64, kept bool) {
	after, needed := n.shipper.Needs(n.Shard)
	return after, needed && !n.shortOfRoom.Load()
}

// ship follows each round of Raft's work.
func (n *Replica) ship() {
	if n.Backups != nil && n.Raft.Led() {
		n.shipper.NoteLed()
	}
	if n.leader == nil {
		return
	}
	n.leader.Ship(n.shipper.Work(n.Shard, n.Raft.Applied().Index))
	// A successor may have shipped those entries, so they are lost only if this replica still leads.
	if n.shipper.Contradicted() && n.Raft.CanPropose() && !n.Raft.Confirming() {
		asker := n.leader
		n.Raft.ConfirmLeading(func() {
			if n.leader == asker {
				n.shipper.NoteLost()
				n.leader.NoteWentBack()
			}
		})
		n.Wake()
	}
}

// HasShipped reports whether some place can restore the shard, as far as its log says. Any goroutine may call it.
func (n *Replica) HasShipped() bool { return n.recovery.Load().shipped }

// mayPropose is for a leader.
func (n *Replica) mayPropose() bool {
	return n.Raft.CanPropose() && !n.shipper.Awaits(n.Shard) && !n.awaitsPlace() && (n.Backups == nil || !n.Backups.Holds())
}
