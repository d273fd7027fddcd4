package commit

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/packed"
)

// Credits is a block: it stands for the Decisions of several commits, of which the receiver has only credits that it did not prepare.
// Those would have followed each other on the link, so this is one of the ways in which they could have been delivered.
// It changes only the order of postings on different accounts, among payments that one entry committed.
type Credits struct{ Runs []Run }

// A Run is a block's credits to one account, in the order of their commits.
type Run struct {
	Account  domain.AccountID
	Currency domain.Currency
	List     packed.List
}

func (m *Credits) Fields(c *codec.Coder) { codec.Slice(c, &m.Runs) }

func (r *Run) Fields(c *codec.Coder) {
	codec.Uint(c, &r.Account)
	c.Three((*[3]byte)(&r.Currency))
	c.Bytes((*[]byte)(&r.List))
}

// Leg returns a credit to the run's account, without an amount.
func (r *Run) Leg() domain.Leg { return domain.Leg{Account: r.Account, Currency: r.Currency} }

// Add adds a payment's credit, and returns how many bytes that took. It uses the memory of earlier runs again.
func (m *Credits) Add(id *domain.PaymentID, remittance domain.Remittance, credit domain.Leg) int {
	i := 0
	for i < len(m.Runs) && (m.Runs[i].Account != credit.Account || m.Runs[i].Currency != credit.Currency) {
		i++
	}
	if i == len(m.Runs) {
		m.Runs = slices.Grow(m.Runs, 1)[:i+1]
		m.Runs[i] = Run{credit.Account, credit.Currency, m.Runs[i].List[:0]}
	}
	r := &m.Runs[i]
	before := len(r.List)
	r.List = r.List.With(id, remittance, credit.Amount)
	return len(r.List) - before
}

// tell sends another shard a payment's decision: in a block, if that is all credits that it did not prepare.
func (c *Coordinator) tell(p *Payment, shard domain.ShardID, part items) decisionSent {
	if c.Version >= version.Fourth && p.State == domain.Committed && part&^(p.certain&p.credits()) == 0 {
		number, place := c.Links.Credit(shard, &p.ID, p.Terms.Remittance, p.legs(part, c.out.legs[:0]))
		return decisionSent{shard, place, number}
	}
	return decisionSent{to: shard, number: c.Links.Send(shard, c.decision(p, shard, part))}
}

// Gathered returns how many more messages those to a shard would have been without blocks. They are the ones numbered above after, through last.
func (c *Coordinator) Gathered(to domain.ShardID, after, last uint64) (more int) {
	for _, o := range c.owedBetween(to, after, last) {
		if o.place > 0 {
			more++
		}
	}
	return more
}

// Credits posts another shard's block.
func (s *Participant) Credits(m *Credits, period domain.Period) {
	for i := range m.Runs {
		s.ledger.CreditAll(m.Runs[i].Leg(), m.Runs[i].List, period, s.Now.Wall)
	}
}

// narrow leaves a block only the credits of some payments to some accounts.
func (m *Credits) narrow(keepsPayment func(domain.PaymentID) bool, keepsAccount func(domain.AccountID) bool) {
	for i := range m.Runs {
		var kept packed.List
		for credit := range m.Runs[i].List.Items() {
			if keepsPayment(credit.Payment) {
				kept = kept.With(&credit.Payment, credit.Remittance, credit.Amount)
			}
		}
		m.Runs[i].List = kept
	}
	m.Runs = slices.DeleteFunc(m.Runs, func(r Run) bool { return len(r.List) == 0 || !keepsAccount(r.Account) })
}

// CommitsIn returns the payments that a message says have committed. A block names one for each of its credits.
func CommitsIn(message Message) (ids []domain.PaymentID) {
	switch m := message.(type) {
	case *Decision:
		if m.Commit {
			ids = append(ids, m.ID)
		}
	case *Credits:
		for _, run := range m.Runs {
			for credit := range run.List.Items() {
				ids = append(ids, credit.Payment)
			}
		}
	}
	return ids
}

// AppendUnprepared appends a leg for each account on which a message posts what was not prepared.
func AppendUnprepared(legs []domain.Leg, message Message) []domain.Leg {
	switch m := message.(type) {
	case *Decision:
		legs = append(legs, m.Credits...)
	case *Credits:
		for i := range m.Runs {
			legs = append(legs, m.Runs[i].Leg())
		}
	}
	return legs
}
