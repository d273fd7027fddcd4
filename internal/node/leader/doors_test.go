package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// Otherwise one id could have an outcome on each shard.
func TestADoorCannotChooseAPaymentsCoordinator(t *testing.T) {
	layout := domain.OneEach([]domain.ShardID{0, 1})
	t.Run("once it has been removed", func(t *testing.T) { expectOnlyItsOwnPayments(t, layout) })
	layout.Machines = append(layout.Machines, 3)
	layout.Doors = []domain.MachineID{3}
	t.Run("while it is listed", func(t *testing.T) { expectOnlyItsOwnPayments(t, layout) })
}

// expectOnlyItsOwnPayments has machine 3 send shard 0 payments for every shard.
func expectOnlyItsOwnPayments(t *testing.T, layout domain.Layout) {
	topology, err := domain.TopologyOf(layout)
	if err != nil {
		t.Fatal(err)
	}
	r, own := newRig(), 0
	r.Leader = New(r.Config, shard.Load(0, topology, rows.Memory{}), 1)
	for anchor := domain.AccountID(1); anchor <= 20; anchor++ {
		if topology.ShardOfAccount(anchor) == 0 {
			own++
		}
		r.Receive(3, &peer.Ask{Term: 1, Tag: uint64(anchor), Call: shardtest.Transfer(hostile, 1, anchor, 99, 1)})
	}
	r.passInSteps(10 * time.Millisecond)
	if len(r.answers) != own || own == 20 {
		t.Errorf("it took %d payments, and %d are its own", len(r.answers), own)
	}
}
