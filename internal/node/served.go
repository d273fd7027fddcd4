package node

import (
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// Once all of a shard's voters have rebooted, all their disks may be old copies, and only the place of the backups can tell.
// So each machine notes which shards it has known to serve since it booted. A leader that finds no voter with such a note waits for the place.
//
// Invariant (durability): a note comes only from the place's answer, a vouch, a format, another note, a shard that ships nothing, or a voter whose release keeps none.
// Otherwise: the old disks rejoin, and elect; they now pass for proven; a handover or a restart ends the wait.

const (
	// tellServedEvery is how soon a voter that has rebooted has its note again.
	tellServedEvery = time.Second
	askServedEvery  = 100 * time.Millisecond
)

// served are a machine's notes.
type served struct {
	mu    sync.Mutex
	known map[domain.ShardID]bool // of the shards that have been looked up in the marker
}

// hasServed reports whether the machine has known a shard to serve since it booted. Any goroutine may call it.
func (m *Machine) hasServed(shard domain.ShardID) bool {
	m.served.mu.Lock()
	defer m.served.mu.Unlock()
	noted, known := m.served.known[shard]
	if !known {
		m.ServedMarker.Slot = int64(shard)
		noted = m.ServedMarker.File != nil && m.ServedMarker.Read()
		m.served.known[shard] = noted
	}
	return noted
}

// noteServed reports whether that is news. Any goroutine may call it.
func (m *Machine) noteServed(shard domain.ShardID) (news bool) {
	if m.hasServed(shard) {
		return false
	}
	m.served.mu.Lock()
	defer m.served.mu.Unlock()
	m.served.known[shard] = true
	if m.ServedMarker.File != nil {
		m.ServedMarker.Slot = int64(shard)
		_ = m.ServedMarker.Write() // without it, a restart only counts as a reboot
	}
	return true
}

// receiveServed belongs to the door's side.
func (m *Machine) receiveServed(from domain.MachineID, message *peer.Served) {
	switch {
	case int(message.Shard) >= m.Topology.ListedShards():
	case message.Asks && m.hasServed(message.Shard):
		m.Mesh.Send(from, &peer.Served{Shard: message.Shard})
		m.Mesh.Hurry(from)
	case !message.Asks && m.noteServed(message.Shard):
		if r := m.Replica(m.Topology.ReplicaOn(m.Self, message.Shard)); r != nil {
			r.Wake()
		}
	}
}

// serving is what a replica keeps of that.
type serving struct {
	noted  bool // by its machine
	sendAt time.Duration
}

// tendServed follows each round of Raft's work.
func (n *Replica) tendServed() {
	s, now := &n.serving, n.Machine.Clock.Now()
	if !s.noted && n.needsNoWord() {
		n.Machine.noteServed(n.ShardID)
	}
	if !s.noted && n.Machine.hasServed(n.ShardID) {
		*s = serving{noted: true}
	}
	if n.leader == nil || n.Backups == nil || n.Shard.Version == 0 || now < s.sendAt {
		return
	}
	s.sendAt = now + askServedEvery
	if s.noted {
		s.sendAt = now + tellServedEvery
	}
	for _, voter := range n.voters() {
		if voter != n.Machine.Self && n.Port.ReadsServed(voter) {
			n.Port.Send(voter, &peer.Served{Shard: n.ShardID, Asks: !s.noted})
		}
	}
}

func (n *Replica) voters() []domain.MachineID {
	return slices.Concat(n.Machine.Topology.MachinesOf(n.ShardID), n.Raft.Witnesses)
}

// needsNoWord reports whether the shard may serve, whatever the voters have known.
// It goes by the releases that they run, since the version on their disks is among what is in doubt.
func (n *Replica) needsNoWord() bool {
	switch {
	case n.Backups == nil:
		return n.Raft.Led()
	case n.growth.copier != nil: // its parent splits only when that is so
		return n.shipper.Abreast(n.Shard)
	case n.Shard.Version == 0: // after a reboot, its disks may be copies from before its first entry
		return n.leader != nil && n.Machine.JustFormatted
	}
	return n.leader != nil && n.shipper.Cleared(n.Shard) || slices.ContainsFunc(n.voters(), n.Port.KeepsNoNotes)
}

// awaitsFirstEntry reports whether a leader that awaits the place must log one entry all the same. Without a version it can ask nobody.
func (n *Replica) awaitsFirstEntry() bool {
	return n.Shard.Version == 0 && n.growth.copier == nil && n.awaitsPlace() && n.Raft.CanPropose()
}

// awaitsPlace reports whether a leader logs nothing, since every voter may have rebooted.
func (n *Replica) awaitsPlace() bool {
	return !n.serving.noted && !n.needsNoWord() && !n.shipper.Lost()
}

// Vouch takes an operator's word that this disk is no old copy. The shard then waits for no place, and the replica for fewer others.
func (n *Replica) Vouch() *domain.Problem {
	problem := n.Raft.Vouch()
	if problem == nil {
		n.Machine.noteServed(n.ShardID)
	}
	return problem
}
