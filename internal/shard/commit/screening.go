package commit

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// The owner of a screened account insists on voting on its credits. Only the account's shard knows that, and only the coordinator has the terms.
// Other shards stop crediting it unprepared by the same round as a closing's, so every such credit comes through noteScreened.

// Screened goes from a participant to a coordinator.
//
// Invariant: it precedes the Prepared of the part that has the credit, on the same link. So the payment cannot have committed.
type Screened struct {
	ID      domain.PaymentID
	Account domain.AccountID
	Owner   domain.MemberID
}

func (m *Screened) Fields(c *codec.Coder) {
	m.ID.Fields(c)
	codec.Uint(c, &m.Account)
	codec.Uint(c, &m.Owner)
}

// noteScreened follows the preparing of a credit to such an account. A payment that its owner proposes has the owner's yes anyway.
func (s *Participant) noteScreened(p *part, account domain.AccountID) {
	switch owner := s.ledger.Owner(account); {
	case owner == p.ID.Member():
	case p.payment != nil:
		s.steps = append(s.steps, step{kind: screenedStep, payment: p.payment, answer: &stepAnswer{account: account, bound: []domain.MemberID{owner}}})
	default:
		s.Links.Send(s.Topology.ShardOfAccount(p.ID.Anchor), &Screened{p.ID, account, owner})
	}
}

// Screened takes another shard's word.
func (c *Coordinator) Screened(m *Screened) { c.screened(c.open.get(m.ID), m.Account, m.Owner) }

// screened aborts a payment unless the whole member is a party. One terminal will not do, since the proposer would choose the most obliging.
func (c *Coordinator) screened(p *Payment, account domain.AccountID, owner domain.MemberID) {
	if c.undecided(p) && p.State == domain.Pending && !slices.Contains(p.Parties(), owner.Party()) {
		c.abort(p, domain.Outcome{Reason: domain.RequirementUnmet, Culprit: owner.Party(), Account: account})
	}
}
