package node

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// tellFollowersEvery is how often a door tells the machines that lead nothing who has come and gone. They need it only after
// an election, and then hear the rest within a tick. So when every terminal comes back at once, they get few packets.
const tellFollowersEvery = 500 * time.Millisecond

// tellPresence is called at each tick.
func (m *Machine) tellPresence() {
	now := m.Clock.Now()
	switch holders := m.Topology.Holders(); {
	case m.Mesh.Wary(): // which would drop the news unnoticed
		m.Announcer.TellAll(nil, m.Mesh.Send)
	case now < m.tellFollowersAt:
		m.Announcer.Tell(holders, m.Mesh.LeadsAny, m.Mesh.Send)
	default:
		m.tellFollowersAt = now + tellFollowersEvery
		m.Announcer.TellAll(holders, m.Mesh.Send)
		if slices.Contains(holders, m.Self) {
			m.askDoubtedDoors()
		}
	}
}

func (m *Machine) askDoubtedDoors() {
	for _, door := range m.presence.Doubted() {
		if m.Mesh.Alive(door) {
			m.Mesh.Send(door, &peer.PresenceWanted{})
		}
	}
}

// notePresence files a door's news, and then shows it to the leaders, who may have invitations to send.
func (m *Machine) notePresence(door domain.MachineID, news *peer.Presence) {
	m.presence.Note(door, news)
	size := 8 * (len(news.Arrived) + len(news.Departed))
	for _, r := range m.Replicas() {
		if r.leading.Load() {
			r.deliver(peer.Delivery{From: door, At: m.Clock.Now(), Size: size, Letters: []peer.Letter{{To: r.ID, Message: news}}})
		}
	}
}
