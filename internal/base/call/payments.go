package call

import (
	"cmp"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// Each of these is answered with a *domain.Payment.
type (
	// Pay proposes a payment.
	Pay struct {
		ID    domain.PaymentID
		Terms domain.Terms
		Wait  bool
		// Certain has a bit for each credit that cannot be refused. Only the leader sets it.
		Certain uint16
		// Sale is set for a refund. Only the door sets it, once it has asked the sale's shard.
		Sale *domain.Sale
	}
	// Vote says yes or no. The proposer's digest may be zero. If the proposer
	// votes later, any terminal of its member may vote for it in that way.
	Vote struct {
		ID        domain.PaymentID
		Digest    domain.Digest
		Yes, Wait bool
		// Amount is what the yes that captures an authorisation charges its payer. Zero means all that is held.
		Amount int64
		// DeclineCode is zero in a yes.
		DeclineCode domain.DeclineCode
		// ForMember makes it the vote of the caller's member, and not the caller's own.
		ForMember bool
		// Checked says that the digest is the payment's, whose terms can no longer change. Only the leader sets it.
		// The digest then stays out of the log, and followers need not work it out.
		Checked bool
	}
	// Cancel aborts a payment unless it is decided.
	Cancel struct{ ID domain.PaymentID }
	// Status reads a payment.
	Status struct {
		ID           domain.PaymentID
		Wait, Detail bool
		// Via is an account that the caller may read, or zero. Only the door sets it, once it has asked the account's shard.
		Via domain.AccountID
		// Receipt means that the door will sign the answer. To a shard it only raises the cost.
		Receipt bool
		// Blind means that the caller has no right to Via, and that only its router sees the answer, for a refund.
		// A commit is then given once Via's shard has applied it. A wait for the others would show that it exists.
		Blind bool
	}
)

func (r *Pay) Check(caller domain.TerminalID) *domain.Problem {
	if p := checkOwnID(&r.ID, caller); p != nil {
		return p
	}
	if p := r.Terms.Check(caller); p != nil || !r.Terms.Remittance.Draw() {
		return p
	}
	hold := r.Terms.Remittance.Purpose().DrawsOn
	return cmp.Or(
		refuseIf(hold.Member() != caller.Member(), domain.NotPermitted, "the hold is another member's: draw only on one that your member proposed"),
		refuseIf(hold.Anchor != r.ID.Anchor, domain.Malformed, "the payment's id has another anchor than its hold's: make it with the same"),
		refuseIf(hold.Same(r.ID), domain.Malformed, "the payment has its hold's id: give each draw an id of its own"))
}

func (r *Vote) Check(caller domain.TerminalID) *domain.Problem {
	return cmp.Or(terminalsOnly(caller), checkID(&r.ID, caller),
		refuseIf(r.Amount < 0, domain.BadAmount, "the amount to capture is negative: give what the payer is to be charged"),
		refuseIf(r.Amount > 0 && !r.Yes, domain.Malformed, "a no has an amount: say yes to capture that, or leave it out"),
		refuseIf(r.Yes && r.DeclineCode != domain.DeclineCode{}, domain.Malformed, "a yes has a decline code: say no, or leave it out"))
}

// Party returns whose vote it is: the caller's, or its member's.
func (r *Vote) Party(caller domain.TerminalID) domain.TerminalID {
	if r.ForMember {
		return caller.Member().Party()
	}
	return caller
}

func (r *Cancel) Check(caller domain.TerminalID) *domain.Problem { return checkOwnID(&r.ID, caller) }
func (r *Status) Check(caller domain.TerminalID) *domain.Problem { return checkID(&r.ID, caller) }

func checkID(id *domain.PaymentID, caller domain.TerminalID) *domain.Problem {
	id.Maker = cmp.Or(id.Maker, caller)
	return cmp.Or(
		refuseIf(id.Anchor == 0, domain.Malformed, "the payment id has no anchor: use a payer's account"),
		refuseIf(id.Time == 0, domain.Malformed, "the payment id has no time: take a whole id from NewId, or the time from ServerBatch.time, and store it with the key"))
}

func checkOwnID(id *domain.PaymentID, caller domain.TerminalID) *domain.Problem {
	if p := cmp.Or(terminalsOnly(caller), checkID(id, caller)); p != nil {
		return p
	}
	return cmp.Or(
		refuseIf(id.Member() != caller.Member(), domain.NotPermitted, "the payment id is another member's: use an id of your own"),
		refuseIf(id.Maker.Number() == 0, domain.Malformed, "the payment id names terminal number 0: name one of your member's terminals, or none"))
}

func (r *Pay) Shard(t *domain.Topology) domain.ShardID    { return t.ShardOfAccount(r.ID.Anchor) }
func (r *Vote) Shard(t *domain.Topology) domain.ShardID   { return t.ShardOfAccount(r.ID.Anchor) }
func (r *Cancel) Shard(t *domain.Topology) domain.ShardID { return t.ShardOfAccount(r.ID.Anchor) }
func (r *Status) Shard(t *domain.Topology) domain.ShardID { return t.ShardOfAccount(r.ID.Anchor) }

func (r *Pay) Fields(c *codec.Coder) {
	r.ID.Fields(c)
	r.Terms.Fields(c)
	codec.Uint(c, &r.Certain)
	c.Bool(&r.Wait)
	if c.Version >= version.Second && r.Terms.Remittance.Refund() {
		codec.Optional(c, &r.Sale)
	}
}

func (r *Vote) Fields(c *codec.Coder) {
	r.ID.Fields(c)
	if c.Version >= version.Second {
		c.Bool(&r.Checked)
	}
	if !r.Checked || c.Version < version.Second {
		c.Fixed(r.Digest[:])
	} else if c.Reading() {
		r.Digest = domain.Digest{1} // all that still matters is that it had one
	}
	c.Bool(&r.Yes)
	codec.Int(c, &r.Amount)
	c.Bool(&r.Wait)
	if c.Version >= version.Second {
		c.Bool(&r.ForMember)
	}
	if !r.Yes && c.Version >= version.Fourth {
		r.DeclineCode.Fields(c)
	}
}

func (r *Cancel) Fields(c *codec.Coder) { r.ID.Fields(c) }

func (r *Status) Fields(c *codec.Coder) {
	r.ID.Fields(c)
	c.Bool(&r.Wait)
	c.Bool(&r.Detail)
	codec.Uint(c, &r.Via)
	c.Bool(&r.Receipt)
	if c.Version >= version.Fourth {
		c.Bool(&r.Blind)
	}
}

// Waits reports whether a request asks to be held for a payment's outcome.
func Waits(request Request) bool {
	switch r := request.(type) {
	case *Pay:
		return r.Wait
	case *Vote:
		return r.Wait
	case *Status:
		return r.Wait
	}
	return false
}

// PaymentOf returns the id of the payment that a request is about, or nil.
func PaymentOf(request Request) *domain.PaymentID {
	switch r := request.(type) {
	case *Pay:
		return &r.ID
	case *Vote:
		return &r.ID
	case *Cancel:
		return &r.ID
	case *Status:
		return &r.ID
	}
	return nil
}
