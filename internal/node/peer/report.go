package peer

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A Report is what a machine says of itself and its replicas. It grows with their number, so
// a packet carries it only if it has changed, has yet to be acknowledged, or is pingEvery old.
type Report struct {
	Distance, RoundTrip time.Duration // as in Fitness
	Processors          Processors
	Witnessing          time.Duration // the longest that it has lately taken to answer as a witness
	Queueing            time.Duration // how long its leaders' entries have lately waited for processors, networks and disks, beyond mere jitter
	Affordable          time.Duration // the shortest beat that keeps its host's replicas within their budget of syncs
	Brisk               bool          // its leaders are handing a lock along its queue as fast as they can
	Reach               reach         // the machines that it reaches directly
	AlsoHears           reach         // and the others whose packets reach it directly
	DarkDoors           reach         // the machines whose terminals should go to their standbys
	Door                DoorReport
	// Admission changes whenever the machine learns more of whom a door must keep out.
	Admission uint64
	Replicas  []ReplicaReport // those that run, in order
	Leads     uint32          // how many of those lead

	Growth       Growth // the latest that it has heard of
	ListedShards int    // in its cluster file
}

// A ReplicaReport is one replica's part of a Report.
type ReplicaReport struct {
	ID           domain.ReplicaID
	Leads        uint64 // the term in which it serves as leader, or 0
	DarkReplicas uint32 // a bit for each replica of its shard whose machine a leader finds dark
	ShortOfRoom  bool   // its disk is nearly full
	Absent       bool   // as in Health
	// Sync is as in Fitness, and the others as in Health.
	Sync, Round, Applying, Writing time.Duration
}

func (r *Report) Fields(c *codec.Coder) {
	inUnits(c, &r.Distance, fitnessUnit)
	inUnits(c, &r.RoundTrip, fitnessUnit)
	r.Processors.Fields(c)
	inUnits(c, &r.Witnessing, time.Millisecond)
	inUnits(c, &r.Queueing, fitnessUnit)
	inUnits(c, &r.Affordable, beatUnit)
	c.Bool(&r.Brisk)
	c.String((*string)(&r.Reach))
	c.String((*string)(&r.AlsoHears))
	c.String((*string)(&r.DarkDoors))
	r.Door.Fields(c)
	codec.Uint(c, &r.Admission)
	codec.Slice(c, &r.Replicas)
	codec.Uint(c, &r.Leads)
	r.Growth.Fields(c)
	codec.Int(c, &r.ListedShards)
}

func (r *ReplicaReport) Fields(c *codec.Coder) {
	codec.Uint(c, &r.ID)
	codec.Uint(c, &r.Leads)
	codec.Uint(c, &r.DarkReplicas)
	c.Bool(&r.ShortOfRoom)
	c.Bool(&r.Absent)
	inUnits(c, &r.Sync, fitnessUnit)
	inUnits(c, &r.Round, time.Millisecond)
	inUnits(c, &r.Applying, time.Millisecond)
	inUnits(c, &r.Writing, writingUnit)
}

// writingUnit is coarse, so that a sound disk never changes a report.
const writingUnit = 10 * time.Millisecond

func inUnits(c *codec.Coder, d *time.Duration, unit time.Duration) {
	units := uint32(*d / unit)
	codec.Uint(c, &units)
	if c.Reading() {
		*d = time.Duration(units) * unit
	}
}

// unheard stands for the report of a machine that has sent none.
var unheard = &Report{RoundTrip: untried}

// replica returns nil unless the report lists it.
func (r *Report) replica(id domain.ReplicaID) *ReplicaReport {
	i, listed := slices.BinarySearchFunc(r.Replicas, id, func(r ReplicaReport, id domain.ReplicaID) int { return cmp.Compare(r.ID, id) })
	if !listed {
		return nil
	}
	return &r.Replicas[i]
}

// An edition is this machine's report, ready to send.
type edition struct {
	encoded []byte
	sum     uint32
}

func sumOf(report []byte) uint32 { return crc32.ChecksumIEEE(report) | 1 }

// publish makes a new report from m.own and the ports. The caller has locked m.reporting.
func (m *Mesh) publish() {
	r := m.own
	r.Replicas = make([]ReplicaReport, len(m.ports))
	for i, port := range m.ports {
		r.Replicas[i] = port.report
		if port.report.Leads != 0 {
			r.Leads++
		}
	}
	encoded := codec.Append(nil, &r)
	m.path(m.self).report.Store(&r)
	m.edition.Store(&edition{encoded, sumOf(encoded)})
}

// announce changes what this machine says of itself, and has the next flush tell every machine.
func (m *Mesh) announce(change func()) {
	m.reporting.Lock()
	change()
	m.publish()
	m.reporting.Unlock()
	m.tellAll()
}

// attachReport adds this machine's report to a header, if it is due. The caller has locked the path.
func (m *Mesh) attachReport(p *path, h *Header, now time.Duration) {
	h.Knows = p.knownSum
	if e := m.edition.Load(); e.sum != p.toldSum || e.sum != p.acknowledgedSum || now-p.toldAt >= pingEvery {
		h.Report = e.encoded
		p.toldSum = e.sum
		p.toldAt = now
	}
}

// takeReport files what a machine says of itself, and returns the replicas that have thereby become known as leaders.
// It believes a machine only about the replicas that the topology puts there, so a replica's old machine cannot displace its new one.
func (m *Mesh) takeReport(from domain.MachineID, r *Report, now time.Duration) (newLeaders []domain.ReplicaID) {
	p := m.path(from)
	for _, was := range p.taken {
		if r.replica(was.ID) == nil && m.topology.MachineOf(was.ID) == from {
			m.stoppedAt.at(int(was.ID)).Store(int64(now))
			m.noteLeader(was.ID, 0, now)
		}
	}
	p.taken = r.Replicas
	if from != m.self {
		p.report.Store(r)
	}
	for _, is := range r.Replicas {
		if m.topology.MachineOf(is.ID) == from && m.noteLeader(is.ID, is.Leads, now) {
			newLeaders = append(newLeaders, is.ID)
		}
	}
	return newLeaders
}

// SetAdmission sets the number of that name in this machine's reports, from the next Tick.
func (m *Mesh) SetAdmission(n uint64) { m.admission.Store(n) }

// Admission returns that number from a machine's last report.
func (m *Mesh) Admission(id domain.MachineID) uint64 { return m.path(id).report.Load().Admission }
