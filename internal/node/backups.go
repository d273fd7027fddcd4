package node

import (
	"context"

	"github.com/tollgate-clearing/tollgate/internal/node/shipper"
)

// Backups is the place where a shard's backups and log go.
type Backups interface {
	shipper.Place
	// PutBase stores the rows of a view, and those of its segments that the place lacks.
	PutBase(context.Context, CutView) error
}

func (n *Replica) newShipper() *shipper.Shipper {
	return shipper.New(shipper.Config{Place: n.Backups, BeginBase: n.beginBase, Store: n.store, Clock: n.Machine.Clock, IDTime: n.Machine.IDTime, Log: n.Log, Wake: n.Wake})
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
func (n *Replica) mayPropose() bool { return n.Raft.CanPropose() && !n.shipper.Awaits(n.Shard) }
