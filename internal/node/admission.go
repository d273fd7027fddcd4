package node

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// A door must know who is revoked, and whether the terminals of earlier clusters are kept out. Any shard knows
// both. So a machine learns them from its own replicas or, while none runs, from a machine that leads a shard.

const (
	revokedInOneReport = 16 << 10
	askAdmissionEvery  = 200 * time.Millisecond
)

type admissions struct {
	revoked   sync.Map // of TerminalID
	admitsAll atomic.Bool
	informed  atomic.Bool

	mu    sync.Mutex
	order []domain.TerminalID // those in revoked, as they came
	// It follows the machine source, has taken so many of its revocations, and is level with its reports through heard.
	source       domain.MachineID
	taken, heard uint64
	nonce        uint64 // changes when it begins again, so that a late report counts for nothing
	askAt        time.Duration
}

// edition changes with whatever another door must learn, and is never 0. The caller has locked a.
func (a *admissions) edition() uint64 {
	if a.admitsAll.Load() {
		return 2*uint64(len(a.order)) + 2
	}
	return 2*uint64(len(a.order)) + 1
}

// forget is for a machine that may have started again, and so have its list in another order.
func (a *admissions) forget(machine domain.MachineID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.source == machine {
		a.follow(machine)
	}
}

func (a *admissions) follow(source domain.MachineID) {
	a.source = source
	a.taken = 0
	a.heard = 0
	a.nonce++
	a.askAt = 0
}

// Informed reports whether the door knows enough to admit anyone. Once it does, it always does.
func (m *Machine) Informed() bool { return m.admission.informed.Load() }

// KeepsOut reports whether this machine has yet to hear that the terminals of earlier clusters may come in.
func (m *Machine) KeepsOut() bool { return !m.admission.admitsAll.Load() }

// Revoked reports whether this machine has heard of a revocation.
func (m *Machine) Revoked(terminal domain.TerminalID) bool {
	_, revoked := m.admission.revoked.Load(terminal)
	return revoked
}

// Bar shuts the door to a terminal that is known to have been revoked.
func (m *Machine) Bar(terminal domain.TerminalID) {
	a := &m.admission
	a.mu.Lock()
	_, known := a.revoked.LoadOrStore(terminal, true)
	if !known {
		a.order = append(a.order, terminal)
	}
	a.mu.Unlock()
	if !known {
		m.Terminals.Evict(terminal)
	}
}

// noteAdmission takes the word of the replicas of the latest life, since another's disk may be from before a restore. The caller has locked m.
func (m *Machine) noteAdmission() {
	var latest recovery
	for _, r := range m.Replicas() {
		if k := *r.recovery.Load(); k.life > latest.life || k.life == latest.life && k.admitsAll {
			latest = k
		}
	}
	if m.holdsAShard() {
		m.admission.admitsAll.Store(latest.admitsAll)
		m.admission.informed.Store(true)
	}
}

// holdsAShard leaves out an unborn one, which may know nothing, or be far behind its parent.
func (m *Machine) holdsAShard() bool {
	return slices.ContainsFunc(m.Replicas(), func(r *Replica) bool { return !r.Unborn() })
}

// followAdmission tells other doors that there is news or, on a machine with no replica, asks for it.
func (m *Machine) followAdmission() {
	a, now := &m.admission, m.Clock.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	if m.holdsAShard() {
		m.Mesh.SetAdmission(a.edition())
		return
	}
	if !m.leads(a.source) {
		a.follow(m.someLeader())
	}
	if a.source == 0 {
		return
	}
	if a.heard != 0 && m.Mesh.IDTimeIsCurrent() {
		a.informed.Store(true)
	}
	if news := a.heard == 0 || a.heard != m.Mesh.Admission(a.source); news && now >= a.askAt {
		m.askAdmission()
	}
}

// askAdmission needs its caller to have locked m.admission.
func (m *Machine) askAdmission() {
	a := &m.admission
	a.askAt = m.Clock.Now() + askAdmissionEvery
	m.Mesh.Send(a.source, &peer.AdmissionQuery{Nonce: a.nonce, After: a.taken})
}

// leads reports whether a machine is in reach and leads a shard, and so has applied all that the shard has confirmed.
func (m *Machine) leads(id domain.MachineID) bool {
	return m.Mesh.Alive(id) && m.Mesh.LeadsAny(id)
}

// someLeader returns 0 if none is in reach. Doors choose different ones.
func (m *Machine) someLeader() domain.MachineID {
	holders := m.Topology.Holders()
	for i := range holders {
		if id := holders[(int(m.Self)+i)%len(holders)]; id != m.Self && m.leads(id) {
			return id
		}
	}
	return 0
}

func (m *Machine) answerAdmission(door domain.MachineID, q *peer.AdmissionQuery) {
	if !m.leads(m.Self) {
		return
	}
	a := &m.admission
	a.mu.Lock()
	rest := a.order[min(q.After, uint64(len(a.order))):]
	report := &peer.AdmissionReport{AdmissionQuery: *q, Revoked: slices.Clip(rest[:min(len(rest), revokedInOneReport)]),
		More: len(rest) > revokedInOneReport, Admission: a.edition(), KeepsOut: m.KeepsOut()}
	a.mu.Unlock()
	m.Mesh.Send(door, report)
	m.Mesh.Hurry(door)
}

func (m *Machine) learnAdmission(from domain.MachineID, r *peer.AdmissionReport) {
	a := &m.admission
	awaited := func() bool { return from == a.source && r.Nonce == a.nonce && r.After == a.taken }
	a.mu.Lock()
	wanted := awaited()
	a.mu.Unlock()
	if !wanted {
		return
	}
	for _, terminal := range r.Revoked { // before anyone more is let in
		m.Bar(terminal)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !awaited() {
		return
	}
	a.taken += uint64(len(r.Revoked))
	a.askAt = 0
	if !r.More && !m.holdsAShard() {
		a.heard = r.Admission
		a.admitsAll.Store(!r.KeepsOut)
	}
}
