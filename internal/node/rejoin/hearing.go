package rejoin

import (
	"maps"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

const (
	// AskEvery is how often a replica repeats its question.
	AskEvery = 100 * time.Millisecond
	// patience is how many rounds of asking a server may miss before it is taken to be down.
	patience = 3
)

// A Report is what a replica says of itself to one that asks.
type Report struct {
	Phase Phase
	// These are as in Memory.
	Lost      bool
	BeatenIn  uint64
	Life      domain.LifeID
	Founders  []uint64
	Activated domain.Generation
	Known     []Incarnation
	Heard     []uint64
	// Unborn is the disk's format nonce until it has a life, and then 0. An empty disk has none.
	Unborn uint64
	// Serial counts its syncs. While it is Asking, the count is as of when it began.
	Serial     uint64
	Term       uint64
	LogEnd     domain.Position
	Replicated domain.Position // is known to have been on a majority
	// From version 4, these are the sum at LogEnd, and as in Stand.
	Sum      uint64
	Disowned Disowned
	// LedIn is the last term in which the running process has led, or 0. No disk has it, so no old copy can claim it. It too is from version 4.
	LedIn uint64
}

func (r *Report) end() domain.SummedPosition {
	return domain.SummedPosition{Position: r.LogEnd, Sum: r.Sum}
}

func (r *Report) Fields(c *codec.Coder) {
	codec.Uint(c, &r.Phase)
	c.Bool(&r.Lost)
	codec.Uint(c, &r.BeatenIn)
	codec.Uint(c, &r.Life)
	codec.Uints(c, &r.Founders)
	codec.Uint(c, &r.Activated)
	codec.Slice(c, &r.Known)
	codec.Uints(c, &r.Heard)
	codec.Uint(c, &r.Unborn)
	codec.Uint(c, &r.Serial)
	codec.Uint(c, &r.Term)
	r.LogEnd.Fields(c)
	r.Replicated.Fields(c)
	if c.Version >= version.Fourth {
		codec.Uint(c, &r.Sum)
		r.Disowned.Fields(c)
		codec.Uint(c, &r.LedIn)
	}
}

// Report returns the replica's account of itself. It shares the memory's lists.
func (m *Memory) Report(log Log) *Report {
	report := &Report{Phase: m.Phase(), Lost: m.Lost, BeatenIn: m.BeatenIn, Life: m.Life, Founders: m.Founders, Activated: m.Activated, Known: m.Known, Heard: m.Heard,
		Serial: log.Serial, LogEnd: log.End, Replicated: later(log.Applied, later(m.Committed, m.Replicated)), Sum: log.Sum, Disowned: m.Disowned}
	if m.Rejoining {
		report.Serial = m.Serial
	}
	if m.Life != 0 { // any other disk has promised nothing in its term
		report.Term = log.Term
	} else if log.End.Index > 0 {
		report.Unborn = log.Format
	}
	return report
}

// ShowsUp reports whether r's maker has heard of more syncs than the replica of some rank had when it began to rejoin.
// What it heard before a term that is in the other's log may be of a disk that has since been replaced.
func (r *Report) ShowsUp(other *Report, rank int) bool {
	return r != nil && other.Phase == Asking && r.Heard[rank] > other.Serial && r.Term >= other.LogEnd.Term
}

// A Testimony is what a witness says of the shard to a replica that asks.
type Testimony struct {
	Life  domain.LifeID
	Term  uint64
	Known []Incarnation
	// Floor is the last position that a leader marked at this witness.
	Floor    domain.SummedPosition
	Standing Standing
}

// A Standing is how far a witness's record can be believed.
type Standing uint8

const (
	// Blank means that the witness began with no record, or with one that it knows to be old.
	Blank Standing = iota
	// Unproven means that it began without its sync marker, so its record may be an old copy.
	Unproven
	// Proven means that it has since taken a mark that named its nonce, and has forgotten nothing from then on.
	Proven
)

func (s Standing) String() string { return [...]string{"blank", "unproven", "proven"}[min(s, Proven)] }

// A Shard names those whom a replica asks.
type Shard struct {
	Self      int // the replica's place in Replicas
	Replicas  []domain.ReplicaID
	Witnesses []domain.MachineID
	// MachineOf is for advice, since operators know only machines. If it is nil, each has its replica's number.
	MachineOf func(domain.ReplicaID) domain.MachineID
}

// Machines returns those of some replicas.
func (s Shard) Machines(replicas ...domain.ReplicaID) (machines []domain.MachineID) {
	for _, id := range replicas {
		machine := domain.MachineID(id)
		if s.MachineOf != nil {
			machine = s.MachineOf(id)
		}
		machines = append(machines, machine)
	}
	return machines
}

// A Hearing holds the answers to one incarnation, from the servers that have accepted it. The zero value has none.
type Hearing struct {
	round       int
	reports     map[domain.ReplicaID]heardReport
	testimonies map[domain.MachineID]Testimony
	forks       map[domain.ReplicaID]domain.Position
}

type heardReport struct {
	*Report
	round int
}

// NextRound is called each time that the replica asks. One that has rejoined forgets those who have stopped answering.
// Otherwise: the only log that reaches its recovery point answers once, and dies; it waits for that log for ever.
func (h *Hearing) NextRound(own Phase) {
	h.round++
	if own != Asking {
		maps.DeleteFunc(h.reports, func(_ domain.ReplicaID, r heardReport) bool { return h.round > r.round+patience })
	}
}

// Hear keeps the latest report from each replica.
func (h *Hearing) Hear(from domain.ReplicaID, report *Report) {
	if h.reports == nil {
		h.reports = map[domain.ReplicaID]heardReport{}
	}
	h.reports[from] = heardReport{report, h.round}
}

// HearFork notes the end of a log that forks from this replica's in its last term, and that the witnesses have not confirmed.
func (h *Hearing) HearFork(from domain.ReplicaID, end domain.Position) {
	if h.forks == nil {
		h.forks = map[domain.ReplicaID]domain.Position{}
	}
	h.forks[from] = end
}

// HearWitness keeps each witness's first proven answer, and until then its latest.
// The floors of a busy shard move on, and the replicas' reports might never catch up with them.
func (h *Hearing) HearWitness(from domain.MachineID, testimony Testimony) {
	if h.testimonies == nil {
		h.testimonies = map[domain.MachineID]Testimony{}
	}
	if first := h.testimonies[from]; first.Standing != Proven || first.Life != testimony.Life {
		h.testimonies[from] = testimony
	}
}
