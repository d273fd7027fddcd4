package commit

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/timers"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A Record is what is kept of a payment for ever.
type Record struct {
	ID    domain.PaymentID
	Terms domain.Terms // without legs if the id was cancelled before it was proposed
	// Invariant (atomicity): once final, the outcome never changes.
	domain.Outcome
	// Who has said yes and who no: a bit for each of the terms' parties.
	Yes, No uint32
	domain.PaymentTimes
	drawn        int64                // see domain.PaymentDetail
	fromVersion1 bool                 // it was read from a row that was settled then
	castBy       *[]domain.TerminalID // see CastBy; few have any, and a slice would make every Payment 64 bytes larger
}

func (r *Record) Fields(c *codec.Coder) {
	r.ID.Fields(c)
	r.Terms.Fields(c)
	r.Outcome.Fields(c)
	codec.Uint(c, &r.Yes)
	codec.Uint(c, &r.No)
	r.PaymentTimes.Fields(c)
	if c.Reading() {
		r.fromVersion1 = c.Version == version.First && r.Settled != 0
	}
	if r.Terms.NamesMembers() { // which none did in version 1
		gateways := r.CastBy()
		codec.Slice(c, &gateways)
		if c.Reading() {
			r.castBy = new(gateways)
		}
	}
	if r.State == domain.Aborted && r.Terms.Authorisation() && c.Version >= version.Fourth {
		codec.Int(c, &r.drawn)
	} else if c.Reading() {
		r.drawn = 0
	}
}

// A Payment is one that this shard coordinates. It is in memory from its
// proposal until it is settled: decided, and applied by every shard that was asked.
//
// Once it is settled, the next entry wipes its memory to use it again. So whatever may outlast it keeps a Ref, and copies its terms.
type Payment struct {
	Record
	timers.Timer // on the coordinator's deadline clock
	rows.Mark
	// leaptBefore is how much of the deadline clock's leaps does not count towards its time.
	leaptBefore time.Duration

	// Invariant (atomicity): only what is signed is asked, and only what is asked is
	// prepared. A payment commits only with every yes, and every item prepared or certain.
	asked, prepared items
	certain         items // credits that nobody is asked about, and that travel with the commit
	// Tag is the leader's, to find what it keeps about the payment. It is no part of the state.
	Tag int32
	// Invariant (durability): nobody is told "committed" until each of these
	// messages has been applied.
	owed []decisionSent
	// standIn said yes for a proposer that votes later, or is 0. It need be no party, but its revocation counts as one's.
	standIn domain.TerminalID

	parts *part // the first of those on this shard
	kin   *kin  // nil unless it is a refund, a draw or a hold that has been drawn on, or has an Allowance or a bound member

	// The rest follows from the terms.
	digest domain.Digest // zero until it is needed
	long   *lists        // nil if inline has room for them

	// inline holds a payment's lists while they are short, as most are. So it is one piece of memory, and not seven.
	inline struct {
		legs        [3]domain.Leg
		voters      [1]domain.TerminalID
		owed        [1]decisionSent
		parties     [2]domain.TerminalID // the second may be zero
		shards      [4]domain.ShardID
		invitations [1]invitation
	}
}

// lists are what Parties, shards and invitations return.
type lists struct {
	parties     []domain.TerminalID
	shards      []domain.ShardID
	invitations []invitation
}

// A Ref points to a payment that may be settled before it is next looked at.
type Ref struct {
	payment *Payment
	arrival uint64
}

// Ref returns a reference to an open payment.
func (p *Payment) Ref() Ref { return Ref{p, p.Arrival} }

// Undecided returns the payment, or nil if it has been decided.
func (r Ref) Undecided() *Payment {
	if r.payment.Arrival != r.arrival || r.payment.Final() {
		return nil
	}
	return r.payment
}

// adopt gives a payment its own copy of some terms.
func (p *Payment) adopt(terms *domain.Terms) {
	p.Terms = *terms
	p.Terms.Legs = append(p.inline.legs[:0], terms.Legs...)
	if len(terms.Voters) > 0 {
		p.Terms.Voters = append(p.inline.voters[:0], terms.Voters...)
	}
}

type decisionSent struct {
	to     domain.ShardID
	place  uint16 // among the payments of a block
	number uint64
}

func (d *decisionSent) Fields(c *codec.Coder) {
	codec.Uint(c, &d.to)
	codec.Uint(c, &d.number)
	if c.Version >= version.Fourth {
		codec.Uint(c, &d.place)
	}
}

func (p *Payment) AppendKey(b []byte) []byte { return p.ID.AppendKey(rows.Open.AppendKey(b)) }

func (p *Payment) Fields(c *codec.Coder) {
	p.Record.Fields(c)
	p.Timer.Fields(c)
	codec.Uint(c, &p.asked)
	codec.Uint(c, &p.prepared)
	codec.Uint(c, &p.certain)
	codec.Slice(c, &p.owed)
	p.standIn.Fields(c)
	codec.Int(c, &p.leaptBefore)
	if c.Version >= version.Second {
		codec.Optional(c, &p.kin)
	}
}

// locate appends the shard of each item.
func (p *Payment) locate(topology *domain.Topology, shards []domain.ShardID) []domain.ShardID {
	for _, leg := range p.Terms.Legs {
		shards = append(shards, topology.ShardOfAccount(leg.Account))
	}
	for _, fence := range p.Terms.Fences {
		shards = append(shards, topology.ShardOfResource(fence.Resource))
	}
	return shards
}

func (p *Payment) derive(topology *domain.Topology) *Payment {
	parties, shards := p.Terms.PartiesIn(p.inline.parties[:]), p.locate(topology, p.inline.shards[:0])
	if len(parties) > len(p.inline.parties) || len(shards) > len(p.inline.shards) {
		p.long = &lists{parties, shards, make([]invitation, len(parties)-1)}
	}
	return p
}

// Parties returns everyone who must say yes, the proposer first.
func (p *Payment) Parties() []domain.TerminalID {
	switch {
	case p.long != nil:
		return p.long.parties
	case p.inline.parties[1] == 0:
		return p.inline.parties[:1]
	}
	return p.inline.parties[:]
}

// shards returns the shard of each item.
func (p *Payment) shards() []domain.ShardID {
	if p.long != nil {
		return p.long.shards
	}
	return p.inline.shards[:len(p.Terms.Legs)+len(p.Terms.Fences)]
}

// invitations has one for each party but the proposer, in their order.
func (p *Payment) invitations() []invitation {
	if p.long != nil {
		return p.long.invitations
	}
	return p.inline.invitations[:]
}

// Digest returns the digest of the terms. Followers seldom need it.
func (p *Payment) Digest() domain.Digest {
	if p.digest == (domain.Digest{}) {
		p.digest = p.Terms.Digest(p.ID)
	}
	return p.digest
}

// Final reports whether the outcome is fixed.
func (p *Payment) Final() bool { return p.State.Final() }

func (p *Payment) allItems() items  { return 1<<(len(p.Terms.Legs)+len(p.Terms.Fences)) - 1 }
func (p *Payment) allSaidYes() bool { return p.Yes == 1<<len(p.Parties())-1 }

func (p *Payment) mayCommit() bool { return p.allSaidYes() && p.prepared|p.certain == p.allItems() }

// agreed reports whether every item is ready, and every yes is in but that of an authorisation's payee.
func (p *Payment) agreed() bool {
	yes := p.Yes
	if p.Terms.Authorisation() {
		yes |= proposerBit
	}
	return yes == 1<<len(p.Parties())-1 && p.prepared|p.certain == p.allItems()
}

func (p *Payment) progress() string {
	return fmt.Sprintf("yes %b and no %b of %d parties; asked %b, prepared %b and certain %b of %d items",
		p.Yes, p.No, len(p.Parties()), p.asked, p.prepared, p.certain, len(p.shards()))
}

// bit returns a terminal's bit among the parties, or 0 for a stranger.
func (p *Payment) bit(terminal domain.TerminalID) uint32 {
	if i := slices.Index(p.Parties(), terminal); i >= 0 {
		return 1 << i
	}
	return 0
}

// proposerBit is the proposer's among the parties.
const proposerBit = 1

// sharedSeat returns the proposer's bit if it votes later, since any terminal of its member may then
// vote for it. Those need not know of each other, so a yes and a no there are no lie.
func (p *Payment) sharedSeat() uint32 {
	if p.Terms.VoteLater {
		return proposerBit
	}
	return 0
}

// seat returns the bit of the party that a vote is cast for, or 0. A terminal may both sign a debit and
// stand in for its proposer, so the digest tells which it means: only an invitation brings one.
func (p *Payment) seat(voter domain.TerminalID, digest domain.Digest) uint32 {
	if p.sharedSeat() != 0 && voter.Member() == p.ID.Member() && digest == (domain.Digest{}) {
		return proposerBit
	}
	return p.bit(voter)
}

// signed returns the items that may be prepared: credits, and whatever its
// signer has said yes to or proposed. So nobody can tie up another's money or
// lease, and a proposer that votes later still holds its own.
func (p *Payment) signed() (s items) {
	willing := p.Yes | proposerBit
	for i, leg := range p.Terms.Legs {
		if !leg.Debit() || willing&p.bit(leg.Signer) != 0 {
			s |= 1 << i
		}
	}
	for i, fence := range p.Terms.Fences {
		if willing&p.bit(fence.Holder) != 0 {
			s |= 1 << (len(p.Terms.Legs) + i)
		}
	}
	if p.sale() != nil && !p.mayReserveRefund() {
		return s &^ p.credits()
	}
	return s
}

func (p *Payment) fences() items { return p.allItems() &^ (1<<len(p.Terms.Legs) - 1) }

// byShard splits a set of items by the shard that holds them.
func (p *Payment) byShard(set items) iter.Seq2[domain.ShardID, items] {
	return func(yield func(domain.ShardID, items) bool) {
		shards := p.shards()
		for left := set & p.allItems(); left != 0; {
			first := bits.TrailingZeros32(uint32(left))
			shard, here := shards[first], items(0)
			for i := first; i < len(shards); i++ {
				if shards[i] == shard {
					here |= left & (1 << i)
				}
			}
			left &^= here
			if !yield(shard, here) {
				return
			}
		}
	}
}

// legs returns some of the terms' legs. Unless they lie together there, it copies them into room.
func (p *Payment) legs(set items, room []domain.Leg) []domain.Leg {
	set &= 1<<len(p.Terms.Legs) - 1
	if set == 0 {
		return nil
	}
	if first, end := bits.TrailingZeros32(uint32(set)), bits.Len32(uint32(set)); bits.OnesCount32(uint32(set)) == end-first {
		return p.Terms.Legs[first:end:end]
	}
	legs := room[:0]
	for i, leg := range p.Terms.Legs {
		if set.has(i) {
			legs = append(legs, leg)
		}
	}
	return legs
}

// describe fills in the request for a part. Its legs are in the payment's memory, or in room.
func (p *Payment) describe(m *Prepare, part items, room []domain.Leg) {
	*m = Prepare{}
	m.ID = p.ID
	m.Items = part
	m.Legs = p.signedByCasters(p.legs(part, room))
	m.Payee = p.Terms.Payee()
	if p.kin != nil || p.Terms.Remittance.Once() {
		m.Origin = p.origin()
	}
	for i, fence := range p.Terms.Fences {
		if part.has(len(p.Terms.Legs) + i) {
			m.Fences = append(m.Fences, fence)
		}
	}
}

// Preparing returns the shards that have been asked to prepare something, and have yet to say yes.
func (p *Payment) Preparing() (shards []domain.ShardID) {
	for shard := range p.byShard(p.asked &^ p.prepared) {
		shards = append(shards, shard)
	}
	return shards
}

// readable reports whether a caller may see the payment.
func (p *Payment) readable(caller domain.TerminalID) bool {
	return caller.Operator() ||
		slices.ContainsFunc(p.Parties(), func(party domain.TerminalID) bool { return party.Member() == caller.Member() })
}

// Delivered reports whether every shard has applied the decision, given how far
// each has acknowledged.
func (p *Payment) Delivered(acknowledged func(domain.ShardID) uint64) bool {
	for _, d := range p.owed {
		if acknowledged(d.to) < d.number {
			return false
		}
	}
	return p.Final()
}

// DeliveredTo is Delivered for one shard.
func (p *Payment) DeliveredTo(shard domain.ShardID, acknowledged func(domain.ShardID) uint64) bool {
	return p.Final() && !slices.ContainsFunc(p.owed, func(d decisionSent) bool { return d.to == shard && acknowledged(shard) < d.number })
}

// View returns the payment as terminals are shown it, without its detail.
func (p *Payment) View() *domain.Payment { return p.ViewIn(new(domain.Payment)) }

// ViewIn is View, in the caller's memory.
func (p *Payment) ViewIn(v *domain.Payment) *domain.Payment {
	*v = domain.Payment{ID: p.ID, Outcome: p.Outcome}
	if len(p.Terms.Legs) > 0 {
		v.Digest = p.Digest()
	}
	return v
}

// Detail says what the payment is and what it waits for.
func (p *Payment) Detail(acknowledged func(domain.ShardID) uint64) *domain.PaymentDetail {
	d := &domain.PaymentDetail{Terms: p.Terms, Digest: p.Digest(), CastBy: p.CastBy(), PaymentTimes: p.PaymentTimes, Drawn: p.drawn, FromVersion1: p.fromVersion1}
	d.Terms.Legs = slices.Clone(p.Terms.Legs)
	d.Terms.Voters = slices.Clone(p.Terms.Voters)
	if p.State == domain.Authorised {
		d.Undrawn = p.undrawn()
	}
	for i, party := range p.Parties() {
		if p.Yes&(1<<i) == 0 {
			d.AwaitedVoters = append(d.AwaitedVoters, party)
		}
	}
	if !p.Final() {
		d.AwaitedShards = p.Preparing()
	}
	for _, sent := range p.owed {
		if acknowledged(sent.to) < sent.number {
			d.AwaitedShards = append(d.AwaitedShards, sent.to)
		}
	}
	return d
}
