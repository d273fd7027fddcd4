package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/beat"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// sharedLayout has replicas 1 to 3 of shard 0, and 4 to 6 of shard 1, on machines 1 to 3. Machines 4 and 5 are doors.
func sharedLayout() domain.Layout {
	l := domain.Layout{Machines: []domain.MachineID{1, 2, 3, 4, 5}}
	for i := range 6 {
		l.Replicas = append(l.Replicas, domain.Place{Shard: domain.ShardID(i / 3), Machine: domain.MachineID(i%3 + 1)})
	}
	return l
}

// newSharedNetwork gives each machine a topology of its own.
func newSharedNetwork(t *testing.T) *network {
	n := &network{t: t, meshes: map[domain.MachineID]*Mesh{}, blocked: map[[2]domain.MachineID]bool{}}
	for _, id := range sharedLayout().Machines {
		topology, err := domain.TopologyOf(sharedLayout())
		if err != nil {
			t.Fatal(err)
		}
		n.bootIn(topology, id, 1)
	}
	n.run(time.Second)
	n.heard = nil
	return n
}

func TestReplicasShareTheirMachinesPackets(t *testing.T) {
	n := newSharedNetwork(t)
	n.replicas[1].Send(4, &LinkQuery{Nonce: 1})
	n.replicas[4].Send(4, &LinkQuery{Nonce: 2})
	n.meshes[1].Flush()
	if len(n.inFlight) != 1 {
		t.Errorf("%d packets left", len(n.inFlight))
	}
	n.arrive(n.take()...)
	n.expect("1 2")
}

func TestAReplicasLettersKeepTheirOrderThroughFullTraysAndItsClosing(t *testing.T) {
	n := newSharedNetwork(t)
	var want []string
	for number := range uint64(fullPacket / 2) {
		n.replicas[1].Send(4, &LinkQuery{Nonce: number})
		want = append(want, fmt.Sprint(number))
	}
	if len(n.inFlight) == 0 {
		t.Error("full packets wait for a flush")
	}
	n.replicas[1].Close()
	n.meshes[1].Flush()
	n.arrive(n.take()...)
	if !slices.Equal(n.heard, want) {
		t.Errorf("%d of %d letters came, or not in order", len(n.heard), len(want))
	}
}

func TestMessagesWithinAMachineStayOffTheWire(t *testing.T) {
	n := newSharedNetwork(t)
	m, woken, sent := n.meshes[1], false, &LinkQuery{Nonce: 7}
	m.Wake = func() { woken = true }
	n.replicas[1].SendToReplica(4, sent)
	sent.Nonce++
	m.Flush()
	var got []string
	m.Work(func(d Delivery) {
		for _, l := range d.Letters {
			got = append(got, fmt.Sprint(l.From, l.To, l.Message.(*LinkQuery).Nonce))
		}
	})
	if !woken || len(n.inFlight) > 0 || fmt.Sprint(got) != "[1 4 7]" {
		t.Errorf("it woke: %v; %d packets left; it delivered %v", woken, len(n.inFlight), got)
	}
}

func TestRaftDoesNotWaitForThePace(t *testing.T) {
	n := newSharedNetwork(t)
	n.meshes[1].SetLeastBeat(time.Millisecond)
	for range 2 * beat.Burst {
		n.replicas[1].Send(2, &LinkQuery{})
		n.meshes[1].Flush()
	}
	paced := len(n.take())
	n.replicas[4].SendToReplica(5, &Rejoin{})
	n.meshes[1].Flush()
	if paced != beat.Burst || len(n.inFlight) != 1 {
		t.Errorf("%d packets left, and then %d", paced, len(n.inFlight))
	}
}

func TestReplicasThatAreAtWorkTogetherShareEvenRaftsPackets(t *testing.T) {
	const length = 4 * time.Millisecond
	n := newSharedNetwork(t)
	m, first, second := n.meshes[1], n.replicas[1], n.replicas[4]
	m.LogBeat.Set(length)
	hurry := func(from *Port) {
		from.SendToReplica(from.id+1, &Rejoin{})
		from.HurryToReplica(from.id + 1)
	}
	finish := func(p *Port) {
		p.DueIn(time.Second)
		p.Flush()
	}
	expect := func(packets int, when string) {
		t.Helper()
		if sent := len(n.take()); sent != packets {
			t.Errorf("it sent %d packets %s, want %d", sent, when, packets)
		}
	}

	second.DueIn(time.Second)
	first.DueIn(0)
	hurry(first)
	expect(1, "for a replica that works alone")

	woken := false
	m.Wake = func() { woken = true }
	second.DueIn(0)
	hurry(first)
	if !woken {
		t.Error("a packet was held back, and nobody was woken to send it")
	}
	finish(first)
	if left := m.Work(func(Delivery) {}); !left {
		t.Error("the poller was not told to look again")
	}
	expect(0, "while another is at work")
	hurry(second)
	finish(second)
	expect(1, "for both")

	first.DueIn(0)
	second.DueIn(0)
	hurry(first)
	finish(first)
	n.now += m.LogBeat.Of(beat.Linger)
	second.DueIn(0)
	m.Work(func(Delivery) {})
	expect(1, "when the other is never done")

	n.now += length
	hurry(first)
	expect(1, "when the other is stuck")

	m.LogBeat.Set(0)
	second.DueIn(0)
	for _, from := range []*Port{first, second, first} {
		hurry(from)
	}
	expect(3, "with no beat")
}

func TestAReplicaStopsAndStartsWithoutItsMachine(t *testing.T) {
	n := newSharedNetwork(t)
	n.replicas[1].Lead(3)
	n.replicas[4].Lead(3)
	n.run(time.Second)
	n.replicas[1].Close()
	n.replicas[1].Send(4, &LinkQuery{Nonce: 1})
	n.run(time.Millisecond)
	n.expect("leader")
	for _, m := range n.meshes {
		stopped, other := m.ReplicaHealth(1), m.ReplicaHealth(4)
		if stopped.Alive || stopped.Lateness < Dark || m.Leader(0).Replica != 0 || !other.Alive || other.Lateness != 0 || m.Leader(1).Replica != 4 {
			t.Fatalf("machine %d has %+v and %+v, and the leaders %v and %v", m.self, stopped, other, m.Leader(0), m.Leader(1))
		}
	}

	again := n.meshes[1].NewPort(1)
	again.Open()
	again.Lead(4)
	n.run(time.Millisecond)
	n.expect("leader")
	if h := n.meshes[2].ReplicaHealth(1); !h.Alive || h.Lateness != 0 {
		t.Errorf("once it has started again it has %+v", h)
	}
}

func TestAReplicasOldMachineIsNotBelieved(t *testing.T) {
	n, moved := newSharedNetwork(t), sharedLayout()
	moved.Replicas[0].Machine = 5
	for id := domain.MachineID(2); id <= 5; id++ {
		if err := n.meshes[id].topology.Rearrange(moved); err != nil {
			t.Fatal(err)
		}
	}
	n.replicas[1].Lead(9)
	n.replicas[1].Send(4, &LinkQuery{Nonce: 1})
	n.replicas[4].Send(4, &LinkQuery{Nonce: 2})
	successor := n.meshes[5].NewPort(1)
	successor.Open()
	successor.Lead(5)
	n.run(time.Second)
	n.expect("2")
	if leader := n.meshes[4].Leader(0); leader != (Leader{1, 5}) {
		t.Errorf("the leader is %+v", leader)
	}
}

func TestADoorRelaysInNobodysName(t *testing.T) {
	n := newSharedNetwork(t)
	n.send(1)
	packet := n.take()[0].packet
	n.arrive(flight{5, 4, packet})
	n.expect("")
	n.arrive(flight{2, 4, packet})
	n.expect("1")
}

func TestAMachineIsAddedWhileTheOthersRun(t *testing.T) {
	n, grown := newSharedNetwork(t), sharedLayout()
	n.replicas[1].Lead(3)
	grown.Machines = append(grown.Machines, 6)
	topology, _ := domain.TopologyOf(grown)
	n.bootIn(topology, 6, 1)
	n.run(time.Second)
	if n.meshes[6].Alive(1) {
		t.Fatal("it is answered before it is listed")
	}
	if err := n.meshes[1].topology.Rearrange(grown); err != nil {
		t.Fatal(err)
	}
	n.run(time.Second)
	if !n.meshes[1].Alive(6) || n.meshes[6].Leader(0) != (Leader{1, 3}) {
		t.Errorf("it is alive: %v, and knows the leader %+v", n.meshes[1].Alive(6), n.meshes[6].Leader(0))
	}
}

func TestAReportIsRepeatedOnlyUntilItIsAcknowledged(t *testing.T) {
	n := newSharedNetwork(t)
	size := func() int {
		n.send(1)
		return len(n.inFlight[len(n.inFlight)-1].packet)
	}
	n.replicas[1].Lead(3)
	first := size()
	n.take() // they are lost
	repeated := size()
	n.arrive(n.take()...)
	n.meshes[4].Send(1, &LinkQuery{})
	n.meshes[4].Flush()
	n.arrive(n.take()...)
	if after := size(); n.meshes[4].Leader(0).Term != 3 || after >= min(first, repeated)-10 {
		t.Errorf("packets took %d, %d and %d bytes, and the leader is %+v", first, repeated, after, n.meshes[4].Leader(0))
	}
}

func TestCopiesOverOnePathKnowOfEachOther(t *testing.T) {
	n := newSharedNetwork(t)
	alone, sharing, elsewhere := n.replicas[1].CopyFrom(2), n.replicas[4].CopyFrom(5), n.replicas[4].CopyFrom(6)
	n.now += copyLasts
	if later := n.replicas[1].CopyFrom(2); alone != 1 || sharing != 2 || elsewhere != 1 || later != 1 {
		t.Errorf("they counted %d, %d, %d and %d", alone, sharing, elsewhere, later)
	}
}

func TestATickAddsNoPacketToABusyPath(t *testing.T) {
	n := newSharedNetwork(t)
	n.meshes[1].SetLeastBeat(time.Millisecond)
	for number := range uint64(beat.Burst + 1) {
		n.send(number)
	}
	n.meshes[1].Tick()
	n.arrive(n.take()...)
	n.expect("0 1 2 3")
}

func TestAMachineThatIsCutFromItsGroupIsRelayedByAnOverlappingOne(t *testing.T) {
	n, layout := newSharedNetwork(t), domain.Layout{Machines: []domain.MachineID{1, 2, 3, 4, 5}}
	for i, id := range []domain.MachineID{1, 2, 4, 2, 3, 5} {
		layout.Replicas = append(layout.Replicas, domain.Place{Shard: domain.ShardID(i / 3), Machine: id})
	}
	topology, _ := domain.TopologyOf(layout)
	for _, id := range layout.Machines {
		n.bootIn(topology, id, 2)
	}
	n.run(time.Second)
	for _, mate := range []domain.MachineID{2, 4} {
		n.blocked[[2]domain.MachineID{1, mate}] = true
		n.blocked[[2]domain.MachineID{mate, 1}] = true
	}
	n.run(2 * time.Second)
	if !n.meshes[1].Alive(4) || !n.meshes[4].Alive(1) {
		t.Errorf("machine 1 hears 4: %t; and 4 hears 1: %t", n.meshes[1].Alive(4), n.meshes[4].Alive(1))
	}
}
