package commit

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// An id in history gets the answers that it always would have had, from its record.

// Payment returns a settled payment.
func (r *Record) Payment(topology *domain.Topology) *Payment {
	return (&Payment{Record: *r}).derive(topology)
}

// Expired returns the record of an id that fell below the floor without ever arriving.
func Expired(id domain.PaymentID) *Record {
	return &Record{ID: id, Terms: domain.Terms{Proposer: id.Maker}, Outcome: domain.Outcome{State: domain.Aborted, Reason: domain.Expired}}
}

// CheckReader refuses a stranger that asked for an id, in the same words whether or not there was ever a payment.
func (p *Payment) CheckReader(caller domain.TerminalID, asked domain.PaymentID) *domain.Problem {
	if !p.readable(caller) {
		return notFound(asked)
	}
	return nil
}

// CheckStatus is CheckReader, but shows a committed payment to whoever may read one of its accounts.
// Via is an account that the caller may read, or zero.
func (p *Payment) CheckStatus(caller domain.TerminalID, asked domain.PaymentID, via domain.AccountID) *domain.Problem {
	problem := p.CheckReader(caller, asked)
	if problem == nil || p.State != domain.Committed {
		return problem
	}
	for _, leg := range p.Terms.Legs {
		if leg.Account == via {
			return nil
		}
		problem.Unless = append(problem.Unless, leg.Account)
	}
	return problem
}

// CheckRepeat refuses a proposal whose terms are not the payment's.
// Before version 3, the label of a sale's or a hold's id was part of them.
func (p *Payment) CheckRepeat(terms *domain.Terms, rules version.Number) *domain.Problem {
	if len(p.Terms.Legs) > 0 && (!terms.Repeats(&p.Terms) || rules < version.Third && terms.Remittance != p.Terms.Remittance) {
		return reused(p.ID)
	}
	return nil
}

// CheckVote refuses a vote that is not a party's, or not for these terms, or that an authorisation does not allow.
func (p *Payment) CheckVote(voter domain.TerminalID, v *call.Vote) *domain.Problem {
	switch seat := p.seatOf(voter, v); {
	case len(p.Terms.Legs) == 0 && voter.Member() == p.ID.Member():
		// The id was cancelled or expired before any terms arrived. The vote is no news, and just learns that.
	case seat == 0 && v.ForMember:
		return domain.Refuse(domain.NotPermitted, "member %d is not a voter on payment %s: vote for it only when the invitation says so", voter.Member(), p.ID)
	case seat == 0 && p.bit(voter.Member().Party()) != 0:
		return domain.Refuse(domain.NotPermitted, "%s is not a voter on payment %s, but its member is: have a gateway vote for the member", voter, p.ID)
	case seat == 0:
		return domain.Refuse(domain.NotPermitted, "%s is not a voter on payment %s: vote only when invited", voter, p.ID)
	case !v.Checked && v.Digest != p.Digest() && (seat != proposerBit || v.Digest != domain.Digest{}):
		return domain.Refuse(domain.WrongDigest, "the vote is for other terms than payment %s has: use the digest in the invitation", p.ID)
	case p.Terms.Authorisation() && seat == proposerBit && v.Yes:
		return p.checkCapture(v.Amount)
	case v.Amount != 0:
		return domain.Refuse(domain.Malformed, "this vote on payment %s is not a payee's capture of an authorisation: leave the amount out", p.ID)
	case p.State == domain.Authorised && seat != proposerBit && !v.Yes && !v.ForMember:
		return domain.Refuse(domain.NotPermitted, "payment %s is authorised, so your yes is binding: ask member %d to void it", p.ID, p.ID.Member())
	}
	return nil
}
