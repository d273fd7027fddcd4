package peer

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A Growth is word that a shard has split.
//
// Invariant (durability): only a replica that has applied that split begins it. A child is born on this word alone.
type Growth struct {
	// Shards is how many there then were, or 0 if none has split.
	Shards int
	// These are at least the id clock and the cut of that entry.
	Clock domain.IDTime
	Cut   uint64
}

func (g *Growth) Fields(c *codec.Coder) {
	codec.Int(c, &g.Shards)
	if g.Shards != 0 {
		codec.Uint(c, &g.Clock)
		codec.Uint(c, &g.Cut)
	}
}

// NoteGrowth takes word of a split, and passes it on to every machine in this one's reports.
// The clock goes first, so no entry that follows from the word has a lower one than the split.
func (m *Mesh) NoteGrowth(g Growth) {
	if g.Shards > m.Growth().Shards {
		m.RecallIDTime(g.Clock)
		m.announce(func() {
			if g.Shards > m.own.Growth.Shards {
				m.own.Growth = g
			}
		})
		m.Wake()
	}
	m.topology.Grow(m.Growth().Shards)
}

// Growth returns the latest word. It has more shards than the topology has only while the cluster file lacks a shard that has been born.
func (m *Mesh) Growth() Growth { return m.path(m.self).report.Load().Growth }

// Unlisted returns how many shards are known to be born that this machine's cluster file lacks.
func (m *Mesh) Unlisted() int { return max(m.Growth().Shards-m.topology.ListedShards(), 0) }

// SurelyUnborn reports whether the leader that would know of a shard's birth is in reach, and has given no word of it.
func (m *Mesh) SurelyUnborn(shard domain.ShardID) bool {
	leader := m.Leader(m.topology.Sharding().Forebear(shard)).Replica
	return leader != 0 && m.ReplicaAlive(leader) && !m.topology.Born(shard)
}

// Unaware returns the machines that are in reach, and whose cluster files do not list a shard.
func (m *Mesh) Unaware(of domain.ShardID) (machines []domain.MachineID) {
	for _, id := range m.topology.Machines() {
		if m.Alive(id) && m.path(id).report.Load().ListedShards <= int(of) {
			machines = append(machines, id)
		}
	}
	return machines
}

// Between an unborn shard and its parent.
type (
	// CopyWanted asks for the entries that follow so many, as soon as there are any. With none, it asks for a Seed.
	CopyWanted struct{ After uint64 }
	// Seed offers a view of the parent's rows after so many entries.
	Seed struct{ View, Entries uint64 }
	// Applied has entries that the parent has applied. With none, it says that it has applied some and no longer keeps them.
	Applied struct {
		After   uint64
		Entries [][]byte
	}
	// CopyReport goes from each of the child's replicas to each of the parent's.
	CopyReport struct {
		// Entries and Checksum are of what it has applied.
		Entries, Checksum uint64
		// Needs is after how many entries the parent should keep its log, or 0.
		Needs uint64
		// Fit says that the replica lacks no entry, segment or witness that it would need in order to serve.
		Fit  bool
		Wall domain.WallTime
	}
)

// Divided goes from the leader of either half to every door. It has begun afresh, and knows of none of their calls.
type Divided struct{}

func (*Divided) Fields(*codec.Coder) {}

func (m *CopyWanted) Fields(c *codec.Coder) { codec.Uint(c, &m.After) }

func (m *Seed) Fields(c *codec.Coder) {
	codec.Uint(c, &m.View)
	codec.Uint(c, &m.Entries)
}

func (m *Applied) Fields(c *codec.Coder) {
	codec.Uint(c, &m.After)
	codec.Each(c, &m.Entries, (*codec.Coder).Bytes)
}

func (m *CopyReport) Fields(c *codec.Coder) {
	codec.Uint(c, &m.Entries)
	codec.Uint(c, &m.Checksum)
	codec.Uint(c, &m.Needs)
	c.Bool(&m.Fit)
	codec.Int(c, &m.Wall)
}

// A table has a place for each shard or replica, however many are added. It is safe for concurrent use.
type table[T any] struct {
	growing sync.Mutex
	places  atomic.Pointer[[]*T]
}

func (t *table[T]) at(i int) *T {
	if places := t.places.Load(); places != nil && i < len(*places) {
		return (*places)[i]
	}
	t.growing.Lock()
	defer t.growing.Unlock()
	places := *cmp.Or(t.places.Load(), new([]*T))
	for i >= len(places) {
		places = append(places, new(T))
	}
	t.places.Store(&places)
	return places[i]
}
