package commit

// A payment that has lain open for seconds is in none of the processor's caches,
// and its pieces are scattered. Taken one at a time, it stalls for longer than its
// work takes. So a long run of them is read first, and the misses overlap.
// That changes nothing but a sum, which keeps the compiler from dropping the reads.
const (
	warmAtOnce   = 64 // fit in the nearest caches together
	worthWarming = 32
)

// toWarm returns the piece of a list that is to be warmed before item i is taken, if any.
func toWarm[T any](list []T, i int) []T {
	if i%warmAtOnce != 0 || len(list)-i < worthWarming {
		return nil
	}
	return list[i:min(i+warmAtOnce, len(list))]
}

// forEach visits payments that were gathered in c.batch.
func (c *Coordinator) forEach(batch []*Payment, visit func(*Payment)) {
	for i, p := range batch {
		c.warm(toWarm(batch, i))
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

// Warm is called before message i is delivered. It reads the parts that those ahead will finish.
func (s *Participant) Warm(messages []Message, i int) {
	messages = toWarm(messages, i)
	if messages == nil {
		return
	}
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
