package commit

import (
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// agree goes on from a terminal's proposal or yes. Both come through here, so a confined terminal
// can sign as a voter only what it could propose. Only the coordinator sees all the legs, to add them up.
//
// A yes that was given before the confinement stands: that terminal could as well have paid outright.
func (c *Coordinator) agree(p *Payment, terminal domain.TerminalID) {
	if code, account := c.Confinements.CheckYes(terminal, terminal, p.Terms.Legs); code != domain.OK {
		c.abort(p, domain.Outcome{Reason: code, Culprit: terminal, Account: account})
		return
	}
	c.advance(p)
}

// checkStandIn judges a vote that is cast for the proposer. It refuses a yes if the voter could not have signed the proposer's debits itself.
// The payment does not abort, since another of the member's terminals may yet say yes, or this one once it is free to.
func (c *Coordinator) checkStandIn(p *Payment, voter domain.TerminalID, yes bool) *domain.Problem {
	if !yes {
		return c.CheckEnding(p, voter)
	}
	if code, _ := c.Confinements.CheckYes(voter, p.Terms.Proposer, p.Terms.Legs); code != domain.OK {
		return domain.Refuse(code, "%s is %s, and may not say yes to payment %s: see tollgate confinement show", voter, code, p.ID)
	}
	return nil
}

// CheckEnding refuses a cancel, or a no for the proposer, from a suspended terminal, unless the payment is its own and binds nobody yet.
// Otherwise: a thief steals the till, and voids its own bill. A member that is suspended as a whole may still let money go.
func (c *Coordinator) CheckEnding(p *Payment, terminal domain.TerminalID) *domain.Problem {
	own := c.Confinements[terminal]
	if own == nil || !own.Suspended || p.Final() || p.State == domain.Pending && p.Terms.Proposer == terminal {
		return nil
	}
	return domain.Refuse(domain.Suspended, "%s is suspended, and may not end payment %s: use another of its member's terminals", terminal, p.ID)
}

// checkSigner says whether a debit may be held, as far as confinements go. It looks at the signer again,
// since the coordinator, which the proposer chose, may have missed a change.
func (s *Participant) checkSigner(p *part, leg domain.Leg) domain.Code {
	if len(s.Confinements) == 0 || !leg.Debit() {
		return domain.OK
	}
	code, _ := s.Confinements.CheckYes(leg.Signer, leg.Signer, p.Legs)
	// A suspended member's money stays put, whichever delegate signs. Only a delegate may learn that.
	if code == domain.OK && s.ledger.Permits(leg.Account, leg.Signer.Member()) && s.Confinements.Suspended(domain.Terminal(s.ledger.Owner(leg.Account), 0)) {
		return domain.Suspended
	}
	return code
}
