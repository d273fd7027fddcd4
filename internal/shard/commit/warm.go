package commit

import "github.com/tollgate-clearing/tollgate/internal/base/call"

// A payment that has waited for a vote is in none of the processor's nearer caches, and nor is
// a request that another core decoded. Taken one at a time, they stall for longer than their
// work takes. So a long run of them is read first, and the misses overlap.
// That changes nothing but a sum, which keeps the compiler from dropping the reads.
const (
	// WarmAtOnce is how many fit in the nearest caches together.
	WarmAtOnce   = 64
	worthWarming = 8
)

// ToWarm returns the piece of a list that is to be warmed before item i is taken, if any.
func ToWarm[T any](list []T, i int) []T {
	if i%WarmAtOnce != 0 || len(list)-i < worthWarming {
		return nil
	}
	return list[i:min(i+WarmAtOnce, len(list))]
}

// forEach visits payments that were gathered in c.batch.
func (c *Coordinator) forEach(batch []*Payment, visit func(*Payment)) {
	for i, p := range batch {
		if ahead := ToWarm(batch, i); ahead != nil {
			c.warm(ahead)
			c.warmSlots(ahead)
		}
		visit(p)
	}
	clear(batch)
	c.batch = batch
}

// warm reads a field in each of a payment's cache lines, and then what those point to.
func (c *Coordinator) warm(payments []*Payment) {
	var sum uint64
	for _, p := range payments {
		sum += uint64(p.ID.Anchor) + uint64(len(p.Terms.Fences)+len(p.Terms.Memo)) + uint64(p.State) + uint64(p.Yes)
		sum += uint64(p.asked) + uint64(len(p.parties)+len(p.invitations)) + uint64(p.inline.shards[0])
	}
	for _, p := range payments {
		for _, leg := range p.Terms.Legs {
			sum += uint64(leg.Account)
		}
	}
	c.warmed += sum
}

func (c *Coordinator) warmSlots(payments []*Payment) {
	hashes := make([]uint32, 0, WarmAtOnce)
	for _, p := range payments {
		hashes = append(hashes, hashOf(&p.ID))
	}
	c.open.appendLikely(make([]*Payment, 0, WarmAtOnce), hashes)
}

func (c *Coordinator) warmOwed(queue []owed) {
	if queue == nil {
		return
	}
	payments := make([]*Payment, 0, WarmAtOnce)
	for _, o := range queue {
		payments = append(payments, o.payment)
	}
	c.warm(payments)
}

// Warm reads the proposals and votes among some calls, and the payments that they name.
// If a participant is given, it also reads that one's parts of them.
func (c *Coordinator) Warm(calls []call.Call, participant *Participant) {
	var sum uint64
	for _, one := range calls {
		switch r := one.Request.(type) {
		case *call.Pay:
			sum += uint64(r.ID.Time) + uint64(len(r.Terms.Fences)+len(r.Terms.Memo)) + uint64(r.Certain)
		case *call.Vote:
			sum += uint64(r.ID.Time) + uint64(r.Amount)
		}
	}
	hashes := make([]uint32, 0, WarmAtOnce)
	for _, one := range calls {
		switch r := one.Request.(type) {
		case *call.Pay:
			hashes = append(hashes, hashOf(&r.ID))
			for _, leg := range r.Terms.Legs {
				sum += uint64(leg.Signer)
			}
		case *call.Vote:
			hashes = append(hashes, hashOf(&r.ID))
		}
	}
	c.warmed += sum
	c.warm(c.open.appendLikely(make([]*Payment, 0, WarmAtOnce), hashes))
	if participant != nil {
		participant.warm(hashes)
	}
}

// Warm is called before message i is delivered. It reads the parts that those ahead will finish.
func (s *Participant) Warm(messages []Message, i int) {
	messages = ToWarm(messages, i)
	if messages == nil {
		return
	}
	hashes := make([]uint32, 0, WarmAtOnce)
	for _, m := range messages {
		if decision, ok := m.(*Decision); ok {
			hashes = append(hashes, hashOf(&decision.ID))
		}
	}
	s.warm(hashes)
}

func (s *Participant) warm(hashes []uint32) {
	var sum uint64
	parts := s.parts.appendLikely(make([]*part, 0, WarmAtOnce), hashes)
	for _, p := range parts {
		sum += uint64(p.ID.Time) + uint64(len(p.Fences))
		if p.next != nil {
			sum++
		}
	}
	for _, p := range parts {
		if len(p.Legs) > 0 {
			sum += uint64(p.Legs[0].Account)
		}
	}
	s.warmed += sum
}
