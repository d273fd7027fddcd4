package peer

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A machine heard from within lately counts as reachable. That is long enough for a ping from every
// working machine, and short enough that packets from before a partition no longer count
// by the time that the first machine seems silent.
const lately = 400 * time.Millisecond

// A FailureDetector finds machines that have gone silent, and does not blame them
// when it is this machine that is isolated. It is not safe for concurrent use.
type FailureDetector struct {
	mesh *Mesh
	// looked is when Silent was last called. Since inTouch, a majority has been reachable at every call.
	looked, inTouch time.Duration
}

// NewFailureDetector returns a detector that has yet to hear anyone.
func NewFailureDetector(m *Mesh) *FailureDetector {
	now := m.clock.Now()
	return &FailureDetector{mesh: m, looked: now, inTouch: now}
}

// Silent returns the machines that their leaders find dark. A shard may have no leader, so it also returns those that have
// said nothing for much longer. A majority must have been heard meanwhile, so a machine that is cut off, was frozen
// or has just started blames nobody. Call it many times a second.
func (d *FailureDetector) Silent() (silent []domain.MachineID) {
	m := d.mesh
	now := m.clock.Now()
	accusations := m.accusations()
	for _, id := range m.topology.Machines() {
		if id != m.self && (m.quiet(id, now) >= silence || m.saidToBeDark(id) || m.doorSaidToBeDark(id, accusations)) {
			silent = append(silent, id)
		}
	}
	reaches := func(id domain.MachineID) bool {
		return id == m.self || m.quiet(id, now) < lately && !slices.Contains(silent, id)
	}
	if m.topology.CutOff(reaches) || now-d.looked > lately {
		d.inTouch = now
	}
	d.looked = now
	if now-d.inTouch < silence {
		return nil
	}
	return silent
}

// A machine may have no leader of its own to find it dark: it is only a door, or its shard has none. But every leader keeps sending its door answers and invitations.

// findDarkDoors returns the machines that neither acknowledge nor send anything. One that is merely slow, as with handshakes,
// goes on sending, and its terminals would only make the next slow. If most are late, the fault is more likely this machine's.
func (m *Mesh) findDarkDoors(now time.Duration) reach {
	if m.topology.DoorOnly(m.self) {
		return ""
	}
	var dark []byte
	machines, late, leads := m.topology.Machines(), 0, m.LeadsAny(m.self)
	for _, id := range machines {
		lateness := m.path(id).lateness.Load()
		late += int(min(lateness, 1))
		// Followers that have lost only each other must not have their doors emptied.
		if i := int(id - 1); lateness >= Dark && m.quiet(id, now) >= Dark*leastPatience && (leads || m.topology.DoorOnly(id)) {
			dark = append(dark, make([]byte, i/8+1-len(dark))...)
			dark[i/8] |= 1 << (i % 8)
		}
	}
	if 2*late >= len(machines) {
		return ""
	}
	return reach(dark)
}

// accusations returns the reports that find some door dark, of the living. There are usually none.
func (m *Mesh) accusations() (reports []*Report) {
	for _, id := range m.topology.Holders() {
		if r := m.path(id).report.Load(); r.DarkDoors != "" && m.Alive(id) {
			reports = append(reports, r)
		}
	}
	return reports
}

// doorSaidToBeDark wants the word of two machines, unless one has all the leaders.
func (m *Mesh) doorSaidToBeDark(door domain.MachineID, accusations []*Report) bool {
	accusers := 0
	for _, r := range accusations {
		if r.DarkDoors.has(door) {
			accusers++
			if accusers == 2 || int(r.Leads) == m.topology.Shards() {
				return true
			}
		}
	}
	return false
}

// A Probe asks only to be acknowledged.
type Probe struct{}

func (*Probe) Fields(*codec.Coder) {}

// probeDoors is for a mate that has just turned late, whose whole site may be lost. Otherwise: that site had
// the leaders; nobody else has anything to tell its doors; so they are missed only a while after the elections.
func (m *Mesh) probeDoors(now time.Duration) {
	justLate := func(id domain.MachineID) bool { return m.path(id).lateness.Load() == 1 }
	if now < m.probeAt || !slices.ContainsFunc(m.topology.Mates(m.self), justLate) {
		return
	}
	m.probeAt = now + pingEvery
	for _, id := range m.topology.Machines() {
		if m.topology.DoorOnly(id) {
			m.Send(id, &Probe{})
		}
	}
}

// quiet returns for how long nothing has come from a machine.
func (m *Mesh) quiet(id domain.MachineID, now time.Duration) time.Duration {
	return now + silence - time.Duration(max(m.path(id).alive.Load(), m.path(id).heard.Load()))
}
