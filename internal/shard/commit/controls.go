package commit

import (
	"cmp"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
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
	code, _ := c.Confinements.CheckYes(voter, p.Terms.Proposer, p.Terms.Legs)
	if code == domain.OK && c.Version >= version.Third && c.oversteps(p, voter) {
		code = domain.Confined
	}
	if code != domain.OK {
		return domain.Refuse(code, "%s is %s, and may not say yes to payment %s: see tollgate confinement show", voter, code, p.ID)
	}
	return nil
}

// oversteps reports whether a yes for the proposer would release debits that have not counted towards the
// voter's present daily limit, or that pass its limit for one payment together with those that it signs itself.
func (c *Coordinator) oversteps(p *Payment, voter domain.TerminalID) bool {
	if c.Confinements[voter] == nil || !p.debitsItsProposer() {
		return false
	}
	limit := c.Confinements.DailyLimit(voter)
	counted := p.kin != nil && p.kin.allowance.Terminal == voter && p.kin.allowance.Limit <= limit
	if limit != 0 && !counted && !p.Terms.Authorisation() { // which no daily limit stops from being captured
		return true
	}
	legs := slices.Clone(p.Terms.Legs)
	for i := range legs {
		if legs[i].Signer == p.Terms.Proposer {
			legs[i].Signer = voter
		}
	}
	code, _ := c.Confinements.CheckYes(voter, voter, legs)
	return code != domain.OK
}

func (p *Payment) debitsItsProposer() bool {
	return slices.ContainsFunc(p.Terms.Legs, func(l domain.Leg) bool { return l.Signer == p.Terms.Proposer })
}

// noteAllowance comes before a new payment asks for anything to be prepared.
func (c *Coordinator) noteAllowance(p *Payment) {
	if !p.Terms.VoteLater || p.Terms.Authorisation() || c.Version < version.Third {
		return
	}
	if limit := c.Confinements.DailyLimit(p.Terms.Proposer); limit != 0 && p.debitsItsProposer() {
		p.kin = cmp.Or(p.kin, new(kin))
		p.kin.allowance = Allowance{p.Terms.Proposer, limit}
	}
}

// CheckEnding refuses a cancel, or a no for the proposer, from a suspended terminal, unless the payment is its own and binds nobody yet.
// Otherwise: a thief steals the till, and voids its own bill. A member that is suspended as a whole may still let money go.
// Any other restriction keeps it from ending another terminal's hold, or a payment that waits for the proposer's yes as a hold does.
func (c *Coordinator) CheckEnding(p *Payment, terminal domain.TerminalID) *domain.Problem {
	own := c.Confinements[terminal]
	if own != nil && !own.Suspended && p.Terms.VoteLater && !p.Final() {
		return c.checkGivingUp(p, terminal)
	}
	if own == nil || !own.Suspended || p.Final() || p.State == domain.Pending && p.Terms.Proposer == terminal {
		return nil
	}
	return domain.Refuse(domain.Suspended, "%s is suspended, and may not end payment %s: use another of its member's terminals", terminal, p.ID)
}

// checkGivingUp refuses a terminal with any restriction that would end, replace or take part of what another has proposed.
// Otherwise: a till may only receive; it is stolen; the thief voids the desk's holds, or captures each for a cent.
func (c *Coordinator) checkGivingUp(hold *Payment, terminal domain.TerminalID) *domain.Problem {
	own := c.Confinements[terminal]
	if c.Version < version.Fourth || own == nil || own.None() || hold.Terms.Proposer == terminal {
		return nil
	}
	code := domain.Confined
	if own.Suspended {
		code = domain.Suspended
	}
	return domain.Refuse(code, "%s is %s, so it may not void or raise payment %s, or capture only part of it: use %s, which proposed it, or a terminal that is not confined",
		terminal, code, hold.ID, hold.Terms.Proposer)
}

// checkSigner says whether a debit may be held, as far as confinements go. It looks at the signer again,
// since the coordinator, which the proposer chose, may have missed a change.
func (s *Participant) checkSigner(p *part, leg domain.Leg) domain.Code {
	if len(s.Confinements) == 0 || !leg.Debit() {
		return domain.OK
	}
	code := domain.OK
	if !p.judged {
		code, _ = s.Confinements.CheckYes(leg.Signer, leg.Signer, p.Legs)
	}
	// A suspended member's money stays put, whichever delegate signs. Only a delegate may learn that.
	if code == domain.OK && s.ledger.Permits(leg.Account, leg.Signer.Member()) && s.Confinements.Suspended(domain.Terminal(s.ledger.Owner(leg.Account), 0)) {
		return domain.Suspended
	}
	return code
}

// checkWaiting says whether a debit may wait for a lease to end. From version 3 its signer is judged now, since a yes stands whatever confinement follows.
func (s *Participant) checkWaiting(p *part, leg domain.Leg) domain.Code {
	code := s.ledger.Check(leg)
	if code == domain.OK && s.Version >= version.Third {
		code, _ = s.Confinements.CheckYes(leg.Signer, leg.Signer, p.Legs)
	}
	return code
}
