package peer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/beat"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A network is two shards of three meshes, with a wire that the test controls.
type network struct {
	t        *testing.T
	now      time.Duration
	meshes   map[domain.MachineID]*Mesh
	replicas map[domain.ReplicaID]*Port
	inFlight []flight
	blocked  map[[2]domain.MachineID]bool // one way
	heard    []string                     // by server 4, from server 1
	resumed  bool                         // some server has found that it was
}

type flight struct {
	from, to domain.MachineID
	packet   []byte
}

type port struct {
	*network
	self domain.MachineID
}

func (port) Flush(domain.MachineID) {}

func (s port) Write(to domain.MachineID, head, body []byte) {
	if !s.blocked[[2]domain.MachineID{s.self, to}] {
		s.inFlight = append(s.inFlight, flight{s.self, to, slices.Concat(head, body)})
	}
}

func (n *network) Now() time.Duration  { return n.now }
func (*network) Wall() domain.WallTime { return 0 }

func newNetwork(t *testing.T) *network {
	n := &network{t: t, meshes: map[domain.MachineID]*Mesh{}, blocked: map[[2]domain.MachineID]bool{}}
	for id := range domain.MachineID(6) {
		n.boot(id+1, 1)
	}
	n.run(time.Second)
	n.heard = nil
	return n
}

func (n *network) boot(id domain.MachineID, boot uint32) {
	n.bootIn(domain.NewTopology([]domain.ShardID{0, 0, 0, 1, 1, 1}), id, boot)
}

func (n *network) bootIn(topology *domain.Topology, id domain.MachineID, boot uint32) {
	n.meshes[id] = NewMesh(id, boot, topology, n, port{n, id})
	if n.replicas == nil {
		n.replicas = map[domain.ReplicaID]*Port{}
	}
	for _, replica := range topology.ReplicasOn(id) {
		n.replicas[replica] = n.meshes[id].NewPort(replica)
		n.replicas[replica].Open()
	}
}

func (n *network) arrive(flights ...flight) {
	for _, f := range flights {
		err := n.meshes[f.to].Receive(f.from, f.packet, func(d Delivery) {
			n.resumed = n.resumed || d.Resumed
			if f.to != 4 || d.From != 1 {
				return
			}
			if d.Lost {
				n.heard = append(n.heard, "lost")
			}
			if len(d.NewLeaders) > 0 {
				n.heard = append(n.heard, "leader")
			}
			for _, l := range d.Letters {
				n.heard = append(n.heard, fmt.Sprint(l.Message.(*LinkQuery).Nonce))
			}
		})
		if err != nil {
			n.t.Fatal(err)
		}
	}
}

func (n *network) take() (flights []flight) {
	flights = n.inFlight
	n.inFlight = nil
	return flights
}

func (n *network) run(d time.Duration) {
	for end := n.now + d; n.now < end; n.now += 25 * time.Millisecond {
		for id := range domain.MachineID(len(n.meshes)) {
			n.meshes[id+1].Tick()
			n.meshes[id+1].Work(func(Delivery) {})
		}
		for len(n.inFlight) > 0 {
			n.arrive(n.take()...)
		}
	}
}

// send puts a packet from server 1 to server 4 on the wire.
func (n *network) send(number uint64) {
	n.meshes[1].Send(4, &LinkQuery{Nonce: number})
	n.meshes[1].Flush()
}

func (n *network) expect(want string) {
	n.t.Helper()
	if got := strings.Join(n.heard, " "); got != want {
		n.t.Fatalf("heard %q, want %q", got, want)
	}
	n.heard = nil
}

func TestMessagesArriveInOrderOnceOrAreReportedLost(t *testing.T) {
	n := newNetwork(t)
	for number := range uint64(5) {
		n.send(number)
	}
	p := n.take()
	n.arrive(p[0], p[0], p[2], p[1], p[3], p[2])
	n.expect("0 lost 2 3")

	// If its copies are lost too, the last packet's loss shows with the next ping.
	n.isolate(true, 1)
	n.run(2 * keptFor)
	n.isolate(false, 1)
	n.run(pingEvery + 50*time.Millisecond)
	n.expect("lost")
}

func TestARestartIsALossAndOldPacketsStayOld(t *testing.T) {
	n := newNetwork(t)
	n.send(1)
	old := n.take()
	n.arrive(old...)
	n.boot(1, 2)
	n.send(2)
	n.arrive(n.take()...)
	n.arrive(old...)
	n.expect("1 lost 2")
}

// A new mesh with an old boot's number is what a snapshot from the start of that boot has.
func TestAnEarlierBootThatIsResumedIsHeardAgain(t *testing.T) {
	n := newNetwork(t)
	n.run(time.Minute)
	for _, boot := range []uint32{2, 1} {
		n.boot(1, boot)
		n.run(time.Second)
		n.send(7)
		n.arrive(n.take()...)
		n.expect("lost 7")
	}
}

func TestALatePacketOfAnEarlierBootIsNoSignOfASnapshot(t *testing.T) {
	n := newNetwork(t)
	n.run(time.Minute)
	n.send(7)
	late := n.take()
	n.boot(1, 2)
	n.run(time.Second)
	n.arrive(late...)
	n.blocked[[2]domain.MachineID{1, 4}] = true
	n.meshes[4].Send(1, &Check{})
	n.meshes[4].Hurry(1)
	n.run(time.Second)
	if n.resumed {
		t.Error("a server that has only started again takes itself for resumed")
	}
	n.boot(1, 2)
	n.run(time.Second)
	if !n.resumed {
		t.Error("a server that has forgotten its packets is not found out")
	}
}

func TestAResumedBootIsHeardAgainThoughThePacketBeforeWasAnEarlierBoots(t *testing.T) {
	n := newNetwork(t)
	n.send(6)
	late := n.take()
	n.boot(1, 2)
	n.run(time.Minute)
	n.arrive(late...)
	n.boot(1, 2)
	n.run(time.Second)
	n.heard = nil
	n.send(7)
	n.arrive(n.take()...)
	n.expect("7")
}

func TestAnotherReplicaRelaysRoundABrokenPath(t *testing.T) {
	for name, blocked := range map[string][][2]domain.MachineID{
		"both ways":           {{1, 4}, {4, 1}},
		"one way":             {{1, 4}},
		"and from every peer": {{1, 4}, {1, 5}, {1, 6}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			for _, path := range blocked {
				n.blocked[path] = true
			}
			n.run(3 * silence)
			n.heard = nil
			n.send(1)
			n.run(time.Millisecond)
			n.expect("1")
			if !n.meshes[4].Alive(1) || !n.meshes[1].Alive(4) {
				t.Error("they take each other for dead")
			}

			clear(n.blocked)
			n.run(3 * pingEvery)
			n.send(2)
			if n.inFlight[0].to != 4 {
				t.Errorf("once the path is mended, packets still go by server %d", n.inFlight[0].to)
			}
		})
	}
}

func TestASilentServerIsNotAlive(t *testing.T) {
	n := newNetwork(t)
	for id := range domain.MachineID(6) {
		n.blocked[[2]domain.MachineID{1, id + 1}] = true
	}
	n.run(silence + pingEvery)
	if n.meshes[4].Alive(1) || !n.meshes[4].Alive(2) {
		t.Fatal("server 1 should be dead to server 4, and server 2 alive")
	}
}

func TestTheHighestTermLeads(t *testing.T) {
	n := newNetwork(t)
	for _, step := range []struct {
		server domain.ReplicaID
		term   uint64
		want   Leader
	}{{1, 5, Leader{1, 5}}, {2, 6, Leader{2, 6}}, {2, 0, Leader{0, 6}}, {1, 0, Leader{0, 6}}, {1, 7, Leader{1, 7}}} {
		n.replicas[step.server].Lead(step.term)
		n.run(time.Second)
		if n.meshes[4].Leader(0) != step.want {
			t.Fatalf("after %+v the leader is %+v", step, n.meshes[4].Leader(0))
		}
	}
	n.expect("leader leader")
}

func TestABadPacketIsAnError(t *testing.T) {
	n := newNetwork(t)
	n.send(1 << 20)
	good := n.take()[0].packet
	for _, bad := range [][]byte{nil, {9, 4, 1, 1, 0, 0}, good[:len(good)-1]} {
		if n.meshes[4].Receive(1, bad, func(d Delivery) { t.Errorf("delivered %+v", d) }) == nil {
			t.Errorf("packet %x was taken", bad)
		}
	}
}

func TestABusyPathGathersForAGap(t *testing.T) {
	n := newNetwork(t)
	m := n.meshes[1]
	m.SetLeastBeat(time.Millisecond)
	left := false
	for number := range uint64(beat.Burst + 2) {
		m.Send(4, &LinkQuery{Nonce: number})
		left = m.Work(func(Delivery) {})
	}
	n.arrive(n.take()...)
	n.expect("0 1 2 3")
	n.now += m.Beat.Length()
	stillLeft := m.Work(func(Delivery) {})
	if !left || stillLeft || len(n.inFlight) != 1 {
		t.Errorf("something was left: %v, and after a gap: %v, when %d packets went", left, stillLeft, len(n.inFlight))
	}
	n.arrive(n.take()...)
	n.expect("4 5")
}

// Servers 1 and 4 lead. In each case the leaders' followers all reach each other.
func TestLeadersThatAreCutOffAreReachedThroughTheirFollowers(t *testing.T) {
	for name, cuts := range map[string]map[domain.MachineID][]domain.MachineID{
		"the sender":   {1: {4, 5, 6}},
		"the receiver": {4: {1, 2, 3}},
		"both":         {1: {4, 5, 6}, 4: {1, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			n.replicas[1].Lead(1)
			n.replicas[4].Lead(1)
			n.run(2 * time.Second)
			for leader, others := range cuts {
				for _, other := range others {
					n.blocked[[2]domain.MachineID{leader, other}] = true
					n.blocked[[2]domain.MachineID{other, leader}] = true
				}
			}
			n.run(4 * silence)
			n.heard = nil
			n.send(1)
			n.run(time.Millisecond)
			n.expect("1")
		})
	}
}

func TestAWaryMeshBelievesNoPeerAndTellsNoneAnything(t *testing.T) {
	n := newNetwork(t)
	wary := n.meshes[4]
	wary.SetWary(true)
	n.replicas[1].Lead(7)
	n.meshes[1].RaiseIDTime(1 << 40)
	n.meshes[1].Raise(wary.Release.Newest)
	n.send(1)
	n.run(time.Second)
	n.expect("lost")
	if wary.IDTime() != 0 || wary.IDTimeIsCurrent() || wary.Version() != 0 {
		t.Errorf("it took the time %v and the version %v", wary.IDTime(), wary.Version())
	}

	wary.SetWary(false)
	n.send(2)
	n.run(time.Second)
	n.expect("leader 2")

	n.meshes[1].SetWary(true)
	n.send(3)
	n.run(time.Second)
	n.expect("")
}

func TestAWaryMeshRelaysNothing(t *testing.T) {
	n := newNetwork(t)
	n.blocked[[2]domain.MachineID{1, 4}] = true
	n.run(2 * time.Second)
	n.heard = nil
	n.send(1)
	n.run(time.Second)
	n.expect("1")
	for _, id := range []domain.MachineID{2, 3, 5, 6} {
		n.meshes[id].SetWary(true)
	}
	n.send(2)
	n.run(time.Second)
	n.expect("")
}
