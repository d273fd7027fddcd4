package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// Machine 7's own file has been edited, and gives it replica 1.
func TestADoorIsBelievedOnlyAboutItsTerminals(t *testing.T) {
	truth, edited := domain.OneEach([]domain.ShardID{0, 0, 0, 1, 1, 1}), domain.OneEach([]domain.ShardID{0, 0, 0, 1, 1, 1})
	truth.Machines = append(truth.Machines, 7)
	truth.Doors = []domain.MachineID{7}
	edited.Machines = truth.Machines
	edited.Replicas[0].Machine = 7
	n := &network{t: t, meshes: map[domain.MachineID]*Mesh{}}
	for id, layout := range map[domain.MachineID]domain.Layout{2: truth, 7: edited} {
		topology, err := domain.TopologyOf(layout)
		if err != nil {
			t.Fatal(err)
		}
		n.bootIn(topology, id, 1)
	}
	door, holder := n.meshes[7], n.meshes[2]
	future := domain.IDTimeAt(5, 0)
	door.RecallIDTime(future)
	n.replicas[1].Lead(9)
	by := func(member domain.MemberID) call.Call {
		return call.Call{Caller: domain.Terminal(member, 1), Request: &call.Revoke{Terminal: domain.Terminal(2, 2)}}
	}
	till, read := domain.Terminal(1, 1), &call.GetAccount{OnAccount: call.OnAccount{Account: 1}}
	unbalanced := &call.Pay{ID: domain.PaymentID{Time: 1, Anchor: 1}, Terms: domain.Terms{Legs: []domain.Leg{{Account: 1, Amount: 5}}}}
	forbidden := []Message{&Rejoin{}, &Piece{}, &Link{}, &LinkQuery{}, &WitnessRequest{}, &WitnessAnswer{}, &WitnessRejoinAnswer{},
		&Revoked{}, &AdmissionReport{}, &RevocationReport{}, &Ask{Call: by(0)}, &HistoryAsk{Call: by(0)}, &Ask{Call: by(1)}, &HistoryAsk{Call: by(1)},
		&Ask{Call: call.Call{Caller: till, Request: unbalanced}}, &Ask{Call: call.Call{Caller: till.Member().Party(), Request: read}}}
	for _, m := range forbidden {
		door.Send(2, m)
		door.SendToReplica(2, m)
		n.replicas[1].SendToReplica(2, m)
	}
	door.SendToReplica(2, &Ask{Tag: 12, Call: call.Call{Caller: till, Request: read}})
	var heard []string
	for ; n.now < time.Second; n.now += 25 * time.Millisecond {
		door.Tick()
		door.Work(func(Delivery) {})
		for _, f := range slices.DeleteFunc(n.take(), func(f flight) bool { return f.to != 2 }) {
			if err := holder.Receive(7, f.packet, func(d Delivery) {
				for _, l := range d.Letters {
					heard = append(heard, fmt.Sprintf("%T", l.Message))
				}
			}); err != nil {
				t.Fatal(err)
			}
		}
	}
	if !slices.Equal(heard, []string{"*peer.Ask"}) || holder.Leader(0).Replica != 0 || holder.IDTime() >= future {
		t.Errorf("it has heard %v, takes replica %d for a leader, and has the time %v", heard, holder.Leader(0).Replica, holder.IDTime())
	}
}

// A connection outlasts its server's removal by up to a second, and a relay may have another cluster file.
func TestADoorThatIsNotListedCannotRaiseTheVersion(t *testing.T) {
	without, with := sharedLayout(), sharedLayout()
	with.Machines = append(with.Machines, 6)
	with.Doors = []domain.MachineID{6}
	for _, via := range []domain.MachineID{6, 2} {
		n := newSharedNetwork(t)
		packet := codec.Append(nil, &Header{Version: version.This.Newest, From: 6, To: 1, Boot: 1, Number: 1})
		for step, layout := range []domain.Layout{without, with, without} {
			if err := n.meshes[1].topology.Rearrange(layout); err != nil {
				t.Fatal(err)
			}
			n.arrive(flight{via, 1, packet})
			if v := n.meshes[1].Version(); v != 0 {
				t.Fatalf("in layout %d, a packet by way of %d raises the version to %d", step, via, v)
			}
		}
	}
}
