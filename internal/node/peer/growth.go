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
	// Clock is at least the id clock of that entry.
	Clock domain.IDTime
}

func (g *Growth) Fields(c *codec.Coder) {
	codec.Int(c, &g.Shards)
	if g.Shards != 0 {
		codec.Uint(c, &g.Clock)
	}
}

// NoteGrowth takes word of a split, and passes it on to every machine in this one's reports.
// The clock goes first, so no entry that follows from the word has a lower one than the split.
func (m *Mesh) NoteGrowth(g Growth) {
	if g.Shards > m.HeardOfShards() {
		m.RecallIDTime(g.Clock)
		m.announce(func() {
			if g.Shards > m.own.Growth.Shards {
				m.own.Growth = g
			}
		})
		m.Wake()
	}
	m.topology.Grow(m.HeardOfShards())
}

// HeardOfShards is more than the topology has only while the cluster file lacks a shard that has been born.
func (m *Mesh) HeardOfShards() int { return m.path(m.self).report.Load().Growth.Shards }

// Unaware returns the machines that are in reach, and whose cluster files do not list a shard.
func (m *Mesh) Unaware(of domain.ShardID) (machines []domain.MachineID) {
	for _, id := range m.topology.Machines() {
		if m.Alive(id) && m.path(id).report.Load().ListedShards <= int(of) {
			machines = append(machines, id)
		}
	}
	return machines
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
