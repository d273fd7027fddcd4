package commit

import (
	"iter"
	"slices"
)

// A payment that has lain open for seconds is in none of the processor's caches,
// and its pieces are scattered. Taken one at a time, it stalls for longer than its
// work takes. So a long run of them is read first, and the misses overlap.
// That changes nothing but a sum, which keeps the compiler from dropping the reads.
const (
	warmAtOnce   = 64 // fit in the nearest caches together
	worthWarming = 32
)

// Warmed visits a list in order. If it is long, warm sees each piece of it first.
func Warmed[T any](list []T, warm func([]T)) iter.Seq[T] {
	return func(yield func(T) bool) {
		for piece := range slices.Chunk(list, warmAtOnce) {
			if len(list) >= worthWarming {
				warm(piece)
			}
			for _, item := range piece {
				if !yield(item) {
					return
				}
			}
		}
	}
}

// forEach visits payments that were gathered in c.batch.
func (c *Coordinator) forEach(batch []*Payment, visit func(*Payment)) {
	for p := range Warmed(batch, c.warm) {
		visit(p)
	}
	clear(batch)
	c.batch = batch
}

func (c *Coordinator) warm(payments []*Payment) {
	for _, p := range payments {
		c.warmed += uint64(p.ID.Anchor) + uint64(p.Yes) + uint64(p.asked) + uint64(len(p.Terms.Memo)+len(p.parties)+len(p.invitations))
	}
	for _, p := range payments {
		legs := p.Terms.Legs
		c.warmed += uint64(p.parties[0]) + uint64(p.shards[0]) + uint64(legs[0].Account+legs[len(legs)-1].Account)
		if len(p.invitations) > 0 && p.invitations[0].payment != nil {
			c.warmed++
		}
		if len(p.owed) > 0 {
			c.warmed += p.owed[0].number
		}
	}
	for _, p := range payments {
		if len(p.owed) == 1 && c.open.get(p.ID) != nil { // it is about to be removed
			c.warmed++
		}
	}
}

// Warm reads the parts that some messages will finish.
func (s *Participant) Warm(messages []Message) {
	found := make([]*part, 0, warmAtOnce)
	for _, m := range messages {
		if decision, ok := m.(*Decision); ok {
			found = append(found, s.parts.get(decision.ID))
		}
	}
	for _, p := range found {
		if p != nil && len(p.Legs) > 0 && p.next == nil {
			s.warmed += uint64(p.Legs[0].Account)
		}
	}
}
