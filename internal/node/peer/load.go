package peer

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Millicores are thousandths of one processor's time.
type Millicores uint32

// Processors is what a machine has lately measured of its own.
type Processors struct {
	// Used is what its process took, with the network's work for it, and Spare how much more it could have had.
	Used, Spare Millicores
	// Withheld is the percentage of the time in which they had work that a virtual machine's host ran something else.
	// A report has the percentage of all time for which the process stalled, if that is more.
	Withheld uint32
}

func (p *Processors) Fields(c *codec.Coder) {
	codec.Uint(c, &p.Used)
	codec.Uint(c, &p.Spare)
	codec.Uint(c, &p.Withheld)
}

// SetProcessors puts a measurement in this machine's reports, from the next Tick.
func (m *Mesh) SetProcessors(p Processors) {
	m.reporting.Lock()
	defer m.reporting.Unlock()
	m.processors = p
}

// These are percentages of the processor time that a machine could have. It gives terminals away above crowdedAt, and takes them up to roomUpTo.
// Its bounds for leads are lower, since every payment waits for a leader a dozen times. journal/gathering.md has the runs.
const (
	crowdedAt, roomUpTo          = 70, 55
	givesLeadsAt, takesLeadsUpTo = 40, 30
)

// Load is how busy a machine is, and with what.
type Load struct {
	Used, Spare     Millicores
	Replicas, Leads int
}

func (r *Report) load() Load {
	return Load{Used: r.Processors.Used, Spare: r.Processors.Spare, Replicas: len(r.Replicas), Leads: int(r.Leads)}
}

// Crowded reports whether work is likely to wait for a processor.
func (l Load) Crowded() bool { return l.percentWith(0) > crowdedAt }

// Roomy reports whether the machine is far from crowded.
func (l Load) Roomy() bool { return l.percentWith(0) <= roomUpTo }

// TooBusyToLead reports whether the machine's leaders would be quicker on one that has less to do.
func (l Load) TooBusyToLead() bool { return l.percentWith(0) > givesLeadsAt }

// HasRoomFor reports whether the machine would be well short of that with one of another's leads.
func (l Load) HasRoomFor(giver Load) bool { return l.percentWith(giver.leadCost()) <= takesLeadsUpTo }

// Relieves reports whether the machine would not be the busier of the two, if it took one of another's
// leads. So a load that would merely crowd the next machine stays where it is, and so does one on a shared host.
func (l Load) Relieves(giver Load) bool {
	const margin = 100
	lead := giver.leadCost()
	if giver.Leads >= l.Leads+2 { // they may come out about even, and then it does not go back
		return l.Spare >= giver.Spare+lead+margin
	}
	return l.Spare >= giver.Spare+2*lead+margin
}

// leadCost is about what one of the machine's leaders takes beyond a follower. A leader takes about three times as much.
func (l Load) leadCost() Millicores { return 2 * l.Used / Millicores(max(l.Replicas+2*l.Leads, 1)) }

// percentWith takes every machine to have at least a processor. One that uses less gains nothing by moving, however busy its host is.
func (l Load) percentWith(more Millicores) int {
	return int(100 * (l.Used + more) / max(l.Used+l.Spare, 1000))
}

// Preferred returns the replicas of the port's shard in the order in which they should lead, or nil if any would do as well. The caller must not change it.
func (p *Port) Preferred() []domain.ReplicaID {
	return p.topology.Preferred(p.topology.ShardOf(p.id), p.path(p.self).report.Load().Distance)
}

// BeAbsentUntil has the machine's reports say that the replica is Absent.
func (p *Port) BeAbsentUntil(at time.Duration) {
	p.reporting.Lock()
	defer p.reporting.Unlock()
	p.absentUntil = at
}
