package node

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/router"
)

// DoorTick is how often TickDoor must be called. UntilTick says when.
const DoorTick = 25 * time.Millisecond

// Terminals is the door, as the node pushes to it. No method may block.
type Terminals interface {
	router.Terminals
	Evict(domain.TerminalID)
	// Check passes on a peer.Check from a machine.
	Check(domain.TerminalID, domain.MachineID)
}

// receiveAll takes the messages that are for none of the replicas.
func (m *Machine) receiveAll(from domain.MachineID, letters []peer.Letter) {
	for len(letters) > 0 {
		taken := m.Router.ReceiveReplies(letters)
		if taken == 0 {
			m.receive(from, letters[0])
			taken = 1
		}
		letters = letters[taken:]
	}
}

func (m *Machine) receive(from domain.MachineID, l peer.Letter) {
	if served, ok := l.Message.(*peer.Served); ok {
		m.receiveServed(from, served)
		return
	}
	if l.From != 0 {
		m.receiveFromReplica(l.From, l.Message)
		return
	}
	switch message := l.Message.(type) {
	case *peer.Check:
		m.Terminals.Check(message.Terminal, from)
	case *peer.Presence:
		m.notePresence(from, message)
	case *peer.PresenceWanted:
		m.Announcer.Retell(from)
	case *peer.AdmissionQuery:
		m.answerAdmission(from, message)
	case *peer.AdmissionReport:
		m.learnAdmission(from, message)
	}
}

func (m *Machine) receiveFromReplica(from domain.ReplicaID, message peer.Message) {
	switch message := message.(type) {
	case *peer.Revoked:
		m.Bar(message.Terminal)
	case *peer.RevocationReport:
		m.hear(from, message)
	case *peer.ClockQuery:
		m.tellClocks(from, message)
	case *peer.Divided:
		m.Router.Resync(from)
	case *peer.Resync:
		m.Announcer.Retell(m.Topology.MachineOf(from))
		m.Router.Resync(from)
	default:
		if !m.Router.Receive(from, message) && m.Witness != nil {
			m.Witness.Receive(from, message)
		}
	}
}

// UntilTick returns how long to wait for the next TickDoor, so that all machines tick together.
func (m *Machine) UntilTick() time.Duration { return m.Mesh.UntilTick(DoorTick) }

// TickDoor keeps the paths alive and the callers answered.
func (m *Machine) TickDoor() {
	m.Router.Tick()
	m.tellPresence()
	m.followAdmission()
	m.Mesh.Tick()
	if m.Witness != nil {
		m.Witness.Tick()
	}
	late := func(id domain.ReplicaID) bool { return m.Mesh.ReplicaHealth(id).Lateness > 0 }
	for _, r := range m.Replicas() {
		leaderless := m.Mesh.Leader(r.ShardID).Replica == 0
		if slices.ContainsFunc(r.others, late) || leaderless || r.Port.WritingFor() > DoorTick/2 {
			r.Wake() // that may be its leader, or its timers may be waiting for the write
		}
	}
}
