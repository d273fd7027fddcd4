package node

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// A hall has the machines 1 to 3, whose replicas only claim to run, and machine 4, which is a door.
type hall struct {
	Terminals
	t        *testing.T
	now      time.Duration
	machines [5]*Machine
	inFlight []func()
	dead     domain.MachineID
}

type hallWire struct {
	*hall
	from domain.MachineID
}

func (h *hall) Now() time.Duration      { return h.now }
func (*hall) Wall() domain.WallTime     { return 1e18 }
func (*hall) Evict(domain.TerminalID)   {}
func (hallWire) Flush(domain.MachineID) {}

func (w hallWire) Write(to domain.MachineID, head, body []byte) {
	if packet := slices.Concat(head, body); w.from != w.dead && to != w.dead {
		w.inFlight = append(w.inFlight, func() {
			if err := w.machines[to].Receive(w.from, packet); err != nil {
				w.t.Error(err)
			}
		})
	}
}

func newHall(t *testing.T) *hall {
	h := &hall{t: t}
	for id := domain.MachineID(1); id <= 4; id++ {
		h.boot(id)
	}
	return h
}

func (h *hall) boot(id domain.MachineID) {
	layout := domain.OneEach([]domain.ShardID{0, 0, 0})
	layout.Machines = append(layout.Machines, 4)
	topology, _ := domain.TopologyOf(layout)
	m := NewMachine(Config{Self: id, Release: version.This, Topology: topology, Wire: hallWire{h, id}, Terminals: h, Clock: h,
		Rand: rand.New(rand.NewPCG(uint64(id), uint64(h.now))), Log: slog.New(slog.DiscardHandler), WakeMesh: func() {}})
	h.machines[id] = m
	for _, replica := range topology.ReplicasOn(id) {
		r := &Replica{ReplicaConfig: ReplicaConfig{ID: replica, Wake: func() {}}, Machine: m, Port: m.Mesh.NewPort(replica)}
		r.recovery.Store(&recovery{life: 1})
		m.join(r)
	}
}

func (h *hall) port(id domain.MachineID) *peer.Port { return h.machines[id].Replicas()[0].Port }

func (h *hall) run(d time.Duration) {
	for end := h.now + d; h.now < end; h.now += DoorTick {
		for _, m := range h.machines[1:] {
			m.TickDoor()
			m.WorkMesh()
		}
		for ; len(h.inFlight) > 0; h.inFlight = h.inFlight[1:] {
			h.inFlight[0]()
		}
	}
}

func TestADoorAdmitsNobodyUntilALeaderHasToldItAll(t *testing.T) {
	const revoked = 2*revokedInOneReport + 1
	h := newHall(t)
	door := h.machines[4]
	for number := range uint32(revoked) {
		h.machines[1].Bar(domain.Terminal(1, number))
	}
	h.run(time.Second)
	h.port(1).Lead(1)
	h.run(time.Second)
	if door.Informed() {
		t.Fatal("it is informed without the id clock")
	}

	h.machines[1].Mesh.RaiseIDTime(1 << 40)
	h.boot(4)
	door = h.machines[4]
	for range 40 {
		h.run(DoorTick)
		if door.Informed() && !door.Revoked(domain.Terminal(1, revoked-1)) {
			t.Fatal("it is informed before it has the last revocation")
		}
	}
	if !door.Informed() || !door.KeepsOut() || door.IDTime() < 1<<40 {
		t.Errorf("it is informed: %v, keeps out: %v, and has the time %v", door.Informed(), door.KeepsOut(), door.IDTime())
	}
}

func TestADoorFollowsChangesThroughRestartsAndElections(t *testing.T) {
	h := newHall(t)
	door, a, b, c := h.machines[4], domain.Terminal(1, 1), domain.Terminal(1, 2), domain.Terminal(1, 3)
	expect := func(terminal domain.TerminalID) {
		t.Helper()
		h.run(2 * time.Second)
		if !door.Revoked(terminal) {
			t.Fatalf("it has not heard of %v", terminal)
		}
	}
	h.port(1).Lead(1)
	h.run(time.Second)
	h.machines[1].Bar(a)
	expect(a)

	h.boot(1) // its list is as long as before, and another
	h.machines[1].Bar(b)
	h.port(1).Lead(2)
	expect(b)

	h.dead = 1
	h.machines[2].Bar(c)
	h.machines[2].admission.admitsAll.Store(true)
	h.port(2).Lead(3)
	expect(c)
	if door.KeepsOut() {
		t.Error("it still keeps earlier terminals out")
	}
}
