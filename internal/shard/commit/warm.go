package commit

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/spare"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
)

// A payment that has waited for a vote is in none of the processor's nearer caches, and nor is a payer's
// account, or a request that another core decoded. Taken one at a time, they stall for longer than their work
// takes. So a run of them is read first, in passes of which each finds what the next reads, and the misses overlap.
// That changes nothing but a sum, which keeps the compiler from dropping the reads.

// WarmAtOnce is how many fit in the nearest caches together.
const WarmAtOnce = 32

// warming is what has yet to be read. Its lists are empty between two uses.
type warming struct {
	hashes   []uint32  // of the ids of payments
	cells    []*uint64 // in the tables of settled ids
	payments []*Payment
	parts    []*part
	ids      []domain.AccountID
	refs     []ledger.Ref
	sum      uint64
}

// forEach visits payments that were gathered in c.batch.
func (c *Coordinator) forEach(batch []*Payment, visit func(*Payment)) {
	for some := range slices.Chunk(batch, WarmAtOnce) {
		c.warm(some)
		for _, p := range some {
			c.warming.hashes = append(c.warming.hashes, hashOf(&p.ID))
			c.noteSettled(&p.ID)
		}
		c.warming.sum += c.open.warm(c.warming.hashes)
		c.warming.hashes = c.warming.hashes[:0]
		c.warming.readCells()
		for _, p := range some {
			visit(p)
		}
	}
	clear(batch)
	c.batch = batch
}

// noteSettled only finds where an id would be. Hashing between two reads would keep them from overlapping.
func (c *Coordinator) noteSettled(id *domain.PaymentID) {
	if cell := c.settled.home(id); cell != nil {
		c.warming.cells = append(c.warming.cells, cell)
	}
}

func (w *warming) readCells() {
	var sum uint64
	for _, cell := range w.cells {
		sum += *cell
	}
	w.sum += sum
	w.cells = emptied(w.cells)
}

func (c *Coordinator) warm(payments []*Payment) {
	var sum uint64
	for _, p := range payments {
		sum += spare.Warm(p)
	}
	for _, p := range payments { // and the lists of the few that have long ones
		if len(p.Terms.Legs) > len(p.inline.legs) {
			sum += uint64(p.Terms.Legs[0].Account)
		}
		if p.long != nil {
			sum += spare.Warm(p.long)
		}
	}
	for _, p := range payments {
		if p.long != nil {
			sum += uint64(p.long.parties[0]) + uint64(p.long.shards[0])
			for i := range p.long.invitations {
				sum += spare.Warm(&p.long.invitations[i])
			}
		}
	}
	c.warming.sum += sum
}

// Warm reads the proposals and votes among some calls, and the payments that they name.
func (c *Coordinator) Warm(calls []call.Call) {
	c.warmCalls(calls)
	c.warming.payments = emptied(c.warming.payments)
}

// WarmRequests reads only the proposals and votes among some calls. What it returns is as for spare.Warm.
func WarmRequests(calls []call.Call) (sum uint64) {
	for i := range calls {
		switch r := calls[i].Request.(type) {
		case *call.Pay:
			sum += spare.Warm(r)
		case *call.Vote:
			sum += spare.Warm(r)
		}
	}
	for i := range calls {
		if r, ok := calls[i].Request.(*call.Pay); ok {
			for k := range r.Terms.Legs {
				sum += uint64(r.Terms.Legs[k].Account)
			}
			for _, voter := range r.Terms.Voters {
				sum += uint64(voter)
			}
		}
	}
	return sum
}

func (c *Coordinator) warmCalls(calls []call.Call) {
	w := &c.warming
	w.sum += WarmRequests(calls)
	for i := range calls {
		switch r := calls[i].Request.(type) {
		case *call.Pay:
			w.hashes = append(w.hashes, hashOf(&r.ID))
		case *call.Vote:
			w.hashes = append(w.hashes, hashOf(&r.ID))
		}
	}
	c.warmNamed()
}

// warmNamed goes from hashes to payments.
func (c *Coordinator) warmNamed() {
	w := &c.warming
	w.payments = c.open.appendLikely(w.payments, w.hashes)
	w.hashes = w.hashes[:0]
	c.warm(w.payments)
}

// WarmCalls reads all that applying some calls will.
func (s *Participant) WarmCalls(calls []call.Call) {
	s.coordinator.warmCalls(calls)
	proposals := 0
	for i := range calls {
		if r, ok := calls[i].Request.(*call.Pay); ok {
			proposals++
			s.coordinator.noteSettled(&r.ID)
			s.noteAccounts(r.Terms.Legs)
		}
	}
	s.warming.sum += s.coordinator.spare.Warm(proposals) + s.spare.Warm(proposals)
	s.warmRest()
}

// WarmMessages reads all that delivering some messages will.
func (s *Participant) WarmMessages(messages []Message) {
	w := &s.warming
	for _, m := range messages {
		switch m := m.(type) {
		case *Prepare:
			s.noteAccounts(m.Legs)
		case *Decision:
			s.noteAccounts(m.Credits)
			w.hashes = append(w.hashes, hashOf(&m.ID))
		case *Credits:
			s.noteRuns(m)
		}
	}
	w.parts = s.parts.appendLikely(w.parts, w.hashes)
	w.hashes = w.hashes[:0]
	for _, m := range messages {
		if m, ok := m.(*Prepared); ok {
			w.hashes = append(w.hashes, hashOf(&m.ID))
		}
	}
	s.coordinator.warmNamed()
	s.warmRest()
}

// WarmCredits reads only the accounts that some messages credit.
func (s *Participant) WarmCredits(messages []Message) {
	for _, m := range messages {
		switch m := m.(type) {
		case *Decision:
			s.noteAccounts(m.Credits)
		case *Credits:
			s.noteRuns(m)
		}
	}
	s.warmRest()
}

func (s *Participant) noteRuns(m *Credits) {
	for i := range m.Runs {
		s.warming.ids = append(s.warming.ids, m.Runs[i].Account)
	}
}

func (s *Participant) noteAccounts(legs []domain.Leg) {
	for i := range legs {
		if s.Topology.ShardOfAccount(legs[i].Account) == s.Self {
			s.warming.ids = append(s.warming.ids, legs[i].Account)
		}
	}
}

// warmRest goes from payments to their parts, and from those to their accounts.
func (s *Participant) warmRest() {
	w := &s.warming
	for _, p := range w.payments {
		if p.parts != nil {
			w.parts = append(w.parts, p.parts)
		}
		for i, leg := range p.Terms.Legs {
			if !p.asked.has(i) && p.shards()[i] == s.Self {
				w.ids = append(w.ids, leg.Account)
			}
		}
	}
	var sum uint64
	for _, p := range w.payments {
		s.coordinator.noteSettled(&p.ID)
	}
	w.readCells()
	for _, p := range w.payments { // deciding it takes it off its voter's list
		sum += p.inline.invitations[0].warmNeighbours()
	}
	for _, p := range w.parts {
		sum += spare.Warm(p)
	}
	for _, p := range w.parts {
		for i := range p.Legs {
			if p.held.has(i) {
				w.refs = append(w.refs, p.accounts[i])
			}
		}
	}
	s.ledger.Warm(w.ids, w.refs)
	*w = warming{w.hashes, w.cells, emptied(w.payments), emptied(w.parts), w.ids[:0], w.refs[:0], w.sum + sum}
}

func (i *invitation) warmNeighbours() (sum uint64) {
	if i.newer != nil {
		sum += spare.Warm(i.newer)
	}
	if i.older != nil {
		sum += spare.Warm(i.older)
	}
	return sum
}

func emptied[T any](list []T) []T {
	clear(list)
	return list[:0]
}
