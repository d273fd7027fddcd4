package peer

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestALatePacketGoesThroughARelayAndIsNoLoss(t *testing.T) {
	n := newNetwork(t)
	n.blocked[[2]domain.MachineID{1, 4}] = true
	n.send(1)
	n.send(2)
	n.run(leastPatience + 50*time.Millisecond)
	n.expect("1 2")

	n.send(3)
	n.run(time.Millisecond)
	n.expect("3")
}

func TestAPromptPathHasNoCopies(t *testing.T) {
	n := newNetwork(t)
	before := n.meshes[1].Copies.Load()
	for number := range uint64(100) {
		n.send(number)
		n.run(25 * time.Millisecond)
	}
	if copies := n.meshes[1].Copies.Load() - before; copies != 0 {
		t.Errorf("it sent %d copies", copies)
	}
}

func TestALatePieceOfABurstIsNotCopied(t *testing.T) {
	n := newNetwork(t)
	before := n.meshes[1].Copies.Load()
	n.blocked[[2]domain.MachineID{1, 4}] = true
	n.meshes[1].Send(4, &Piece{})
	n.meshes[1].Flush()
	n.run(leastPatience + 50*time.Millisecond)
	if copies := n.meshes[1].Copies.Load() - before; copies != 0 {
		t.Errorf("it sent %d copies", copies)
	}
}

func TestAServerThatWasPausedFindsNothingLate(t *testing.T) {
	n := newNetwork(t)
	n.send(1)
	n.now += time.Second
	n.meshes[1].Tick()
	if lateness := n.meshes[1].ReplicaHealth(4).Lateness; lateness != 0 {
		t.Errorf("the lateness is %d", lateness)
	}
}

func TestCopiesKeepToTheirShare(t *testing.T) {
	n := newNetwork(t)
	const packets = 100_000
	n.send(0)
	n.take()
	n.run(leastPatience + 50*time.Millisecond)
	for number := range uint64(packets) {
		n.send(number)
		if number%100 == 0 {
			n.arrive(n.take()...)
			n.meshes[4].Send(1, &LinkQuery{})
			n.meshes[4].Flush()
		}
	}
	saved := int64(maxCredit / packetCost)
	if copies := n.meshes[1].Copies.Load(); copies < saved || copies > saved+packets/copiesShare+100 {
		t.Errorf("it sent %d copies of %d packets", copies, packets)
	}
}

func TestALeaderTellsEveryoneOfADarkReplicaUnlessTheFaultMayBeItsOwn(t *testing.T) {
	for want, dark := range map[string][]domain.MachineID{"[3]": {3}, "[]": {2, 3}} {
		n := newNetwork(t)
		n.replicas[1].Lead(1)
		detector := NewFailureDetector(n.meshes[4])
		n.blamed(detector, time.Second)
		n.isolate(true, dark...)
		for _, follower := range dark {
			n.meshes[1].Send(follower, &LinkQuery{})
		}
		if got := n.blamed(detector, 200*time.Millisecond); got != want {
			t.Errorf("it blamed %s, want %s", got, want)
		}
	}
}

func TestOnlyAServerThatKeepsLosingPacketsIsUnfit(t *testing.T) {
	n := newNetwork(t)
	for round := range 20 {
		for from, mesh := range n.meshes {
			for to := range n.meshes {
				if to != from {
					mesh.Send(to, &LinkQuery{})
				}
			}
		}
		n.isolate(round%2 == 0, 1)
		n.run(200 * time.Millisecond)
	}
	for self, view := range n.meshes {
		for id := range n.meshes {
			if unfit := view.ReplicaHealth(domain.ReplicaID(self)).Fitness.Fitter(view.ReplicaHealth(domain.ReplicaID(id)).Fitness); unfit != (id == 1 && self != 1) {
				t.Errorf("server %d has fitness %+v, and finds that server %d has %+v", self, view.ReplicaHealth(domain.ReplicaID(self)).Fitness, id, view.ReplicaHealth(domain.ReplicaID(id)).Fitness)
			}
		}
	}
}

// A relay may always be a little faster than the usual way.
func TestCopiesThatOvertakeDoNotKeepEachOtherGoing(t *testing.T) {
	n := newNetwork(t)
	exchange := func(d time.Duration) (copies int64) {
		before := n.meshes[1].Copies.Load() + n.meshes[4].Copies.Load()
		for end := n.now + d; n.now < end; n.run(25 * time.Millisecond) {
			n.send(0)
			n.meshes[4].Send(1, &LinkQuery{})
			n.meshes[4].Flush()
			var direct []flight
			for len(n.inFlight) > 0 {
				for _, f := range n.take() {
					if f.from == 1 && f.to == 4 || f.from == 4 && f.to == 1 {
						direct = append(direct, f)
					} else {
						n.arrive(f)
					}
				}
			}
			n.arrive(direct...)
		}
		return n.meshes[1].Copies.Load() + n.meshes[4].Copies.Load() - before
	}
	n.blocked[[2]domain.MachineID{1, 4}] = true
	exchange(200 * time.Millisecond)
	clear(n.blocked)
	exchange(3 * silence)
	if copies := exchange(time.Second); copies != 0 {
		t.Errorf("%d copies were sent long after the fault", copies)
	}
}

func TestSlowDoorsDoNotMakeALeaderSeemUnfit(t *testing.T) {
	n := &network{t: t, meshes: map[domain.MachineID]*Mesh{}, blocked: map[[2]domain.MachineID]bool{}}
	topology := domain.NewTopology([]domain.ShardID{0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3})
	for id := domain.MachineID(1); id <= 12; id++ {
		n.bootIn(topology, id, 1)
		if id%3 == 1 {
			n.replicas[domain.ReplicaID(id)].Lead(1)
		}
	}
	doors := []domain.MachineID{5, 6, 8, 9, 11, 12}
	n.run(time.Second)
	for round := range 40 {
		for to := range n.meshes {
			n.meshes[1].Send(to, &LinkQuery{})
		}
		n.isolate(round%2 == 0, doors...)
		n.run(200 * time.Millisecond)
	}
	if leader, follower := n.meshes[1].ReplicaHealth(1).Fitness, n.meshes[1].ReplicaHealth(2).Fitness; follower.Fitter(leader) {
		t.Errorf("the leader has %+v, and its follower %+v", leader, follower)
	}
}

func TestAShardsOnlyRelayIsGivenEachPacketOnce(t *testing.T) {
	n := newNetwork(t)
	n.isolate(true, 3)
	before := n.meshes[1].Copies.Load()
	for number := range uint64(100) {
		n.meshes[1].Send(3, &LinkQuery{Nonce: number})
		n.run(25 * time.Millisecond)
	}
	if copies := n.meshes[1].Copies.Load() - before; copies > 110 { // there are a few pings too
		t.Errorf("it sent %d copies of 100 packets", copies)
	}
}
