package domain

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// The order of these fields is the data format.

func (t *TerminalID) Fields(c *codec.Coder) { c.Halves((*uint64)(t)) }

func (id *PaymentID) Fields(c *codec.Coder) {
	codec.Uint(c, &id.Time)
	id.Maker.Fields(c)
	codec.Uint(c, &id.Anchor)
	c.Sixteen(&id.Key)
	if c.Version == version.Trial {
		c.Bool(new(bool)) // ids are in nearly everything, so this shows wherever a version is mistaken
	}
}

func (r *Resource) Fields(c *codec.Coder) {
	codec.Uint(c, &r.Account)
	codec.Uint(c, &r.Owner)
	c.String(&r.Name)
}

func (s *Stamp) Fields(c *codec.Coder) {
	codec.Int(c, &s.Lease)
	codec.Int(c, &s.Wall)
}

func (l *Leg) Fields(c *codec.Coder) {
	codec.Uint(c, &l.Account)
	codec.Int(c, &l.Amount)
	l.Signer.Fields(c)
	c.Three((*[3]byte)(&l.Currency))
}

func (f *Fence) Fields(c *codec.Coder) {
	f.Resource.Fields(c)
	codec.Uint(c, &f.Token)
	f.Holder.Fields(c)
}

func (t *Terms) Fields(c *codec.Coder) {
	t.Proposer.Fields(c)
	codec.Slice(c, &t.Legs)
	codec.Slice(c, &t.Fences)
	codec.Slice(c, &t.Voters)
	codec.Int(c, &t.VoteTimeout)
	c.String(&t.Memo)
	t.Remittance.Fields(c)
	t.flagsAndDetails(c)
	codec.Int(c, &t.CaptureWithin)
}

// flagsAndDetails gives terms without details the bytes that they had before version 4.
func (t *Terms) flagsAndDetails(c *codec.Coder) {
	const votesLater, hasDetails = 1, 2
	var flags uint8
	if t.VoteLater {
		flags |= votesLater
	}
	if t.Details != "" && c.Version >= version.Fourth {
		flags |= hasDetails
	}
	codec.Uint(c, &flags)
	if c.Reading() {
		t.VoteLater = flags&votesLater != 0
		t.Details = ""
	}
	if flags&hasDetails != 0 {
		c.String(&t.Details)
	}
}

func (o *Outcome) Fields(c *codec.Coder) {
	codec.Uint(c, &o.State)
	codec.Uint(c, &o.Reason)
	o.Culprit.Fields(c)
	codec.Uint(c, &o.Account)
	codec.Int(c, &o.Captured)
	if o.Reason == Declined && c.Version >= version.Fourth {
		o.DeclineCode.Fields(c)
	} else if c.Reading() {
		o.DeclineCode = DeclineCode{}
	}
}

func (p *Payment) Fields(c *codec.Coder) {
	p.ID.Fields(c)
	p.Outcome.Fields(c)
	c.Fixed(p.Digest[:])
	codec.Optional(c, &p.Detail)
	if c.Reading() && c.Version < version.Second && p.State == Authorised && p.Detail != nil { // it cannot have been drawn on
		for _, leg := range p.Detail.Terms.Legs {
			p.Detail.Undrawn = max(p.Detail.Undrawn, -leg.Amount)
		}
	}
}

func (d *PaymentDetail) Fields(c *codec.Coder) {
	d.Terms.Fields(c)
	c.Fixed(d.Digest[:])
	codec.Slice(c, &d.AwaitedVoters)
	codec.Uints(c, &d.AwaitedShards)
	d.PaymentTimes.Fields(c)
	if d.Terms.NamesMembers() {
		codec.Slice(c, &d.CastBy)
	}
	if c.Version >= version.Second {
		codec.Int(c, &d.Undrawn)
	}
	if c.Version >= version.Third {
		c.Bool(&d.FromVersion1)
	}
	if c.Version >= version.Fourth {
		codec.Int(c, &d.Drawn)
	}
}

func (t *PaymentTimes) Fields(c *codec.Coder) {
	codec.Int(c, &t.Proposed)
	if c.Version >= version.Fourth { // a time takes nine bytes, and these are close together
		codec.Since(c, &t.Deadline, t.Proposed)
		codec.Since(c, &t.Decided, t.Proposed)
		codec.Since(c, &t.Settled, t.Decided)
		return
	}
	codec.Int(c, &t.Deadline)
	codec.Int(c, &t.Decided)
	codec.Int(c, &t.Settled)
}

func (i *Invitation) Fields(c *codec.Coder) {
	i.ID.Fields(c)
	i.Terms.Fields(c)
	c.Fixed(i.Digest[:])
	codec.Int(c, &i.Remaining)
	if c.Version >= version.Second {
		codec.Uint(c, &i.AsOf)
		c.Bool(&i.ForMember)
	}
}

func (e *Evidence) Fields(c *codec.Coder) {
	e.Terminal.Fields(c)
	codec.Uint(c, &e.DoubleVotes)
	codec.Uint(c, &e.DoubleTerms)
	e.LastPayment.Fields(c)
	codec.Int(c, &e.LastAt)
}

func (s *AccountSettings) Fields(c *codec.Coder) {
	codec.Uint(c, &s.Owner)
	c.Three((*[3]byte)(&s.Currency))
	codec.Int(c, &s.Floor)
	codec.Int(c, &s.Opening)
}

func (r *AccountRun) Fields(c *codec.Coder) {
	codec.Uint(c, &r.First)
	codec.Uint(c, &r.Count)
	r.AccountSettings.Fields(c)
	codec.Uints(c, &r.Delegates)
}

func (a *Account) Fields(c *codec.Coder) {
	codec.Uint(c, &a.ID)
	a.AccountSettings.Fields(c)
	codec.Uints(c, &a.Delegates)
	codec.Uint(c, &a.DelegatesVersion)
	a.Balance.Fields(c)
	a.Held.Fields(c)
	a.Incoming.Fields(c)
	c.Bool(&a.Frozen)
	c.Bool(&a.Closing)
	c.Bool(&a.Closed)
	codec.Uint(c, &a.ControlsVersion)
	if c.Version >= version.Second {
		c.Bool(&a.Guarded)
		codec.Uint(c, &a.GuardVersion)
		a.DailyLimits.Fields(c)
		codec.Int(c, &a.SpentToday)
	}
	if c.Version >= version.Fourth {
		c.Bool(&a.Screened)
		codec.Uint(c, &a.ScreeningVersion)
	}
}

func (p *Posting) Fields(c *codec.Coder) {
	codec.Uint(c, &p.Number)
	codec.Uint(c, &p.Previous)
	codec.Uint(c, &p.Act)
	if p.Act == 0 {
		p.Payment.Fields(c)
		p.Remittance.Fields(c)
		codec.Uint(c, &p.Period)
	}
	codec.Uint(c, &p.Account)
	codec.Uint(c, &p.Owner)
	codec.Int(c, &p.Amount)
	c.Three((*[3]byte)(&p.Currency))
	p.Balance.Fields(c)
	codec.Int(c, &p.At)
	codec.Int(c, &p.SetBack)
}

func (p *Postings) Fields(c *codec.Coder) {
	codec.Uint(c, &p.Shard)
	codec.Slice(c, &p.Postings)
	codec.Uint(c, &p.Cursor)
	c.Bool(&p.More)
}

func (a *Accounts) Fields(c *codec.Coder) {
	codec.Slice(c, &a.Accounts)
	c.Bool(&a.More)
	codec.Uint(c, &a.Shard)
	codec.Uint(c, &a.After)
	if c.Version >= version.Second {
		codec.Int(c, &a.Splits)
	}
}

func (h *Holds) Fields(c *codec.Coder) {
	codec.Slice(c, &h.Holds)
	c.Bool(&h.More)
	codec.Uint(c, &h.Shard)
	codec.Uint(c, &h.After)
	codec.Int(c, &h.Splits)
}

func (l *Lease) Fields(c *codec.Coder) {
	l.Resource.Fields(c)
	l.Holder.Fields(c)
	codec.Uint(c, &l.Token)
	codec.Uint(c, &l.Slot)
	codec.Int(c, &l.ValidFor)
}

func (s *Standing) Fields(c *codec.Coder) {
	codec.Optional(c, &s.Lease)
	codec.Uint(c, &s.Position)
}

func (r *Released) Fields(c *codec.Coder) { c.Bool(&r.Ended) }

func (s *ResourceState) Fields(c *codec.Coder) {
	s.Resource.Fields(c)
	codec.Uint(c, &s.Version)
	codec.Uint(c, &s.Slots)
	codec.Uints(c, &s.SharedWith)
	codec.Slice(c, &s.Holders)
	codec.Slice(c, &s.Waiters)
	codec.Uint(c, &s.HolderCount)
	codec.Uint(c, &s.WaiterCount)
	codec.Uint(c, &s.Draining)
	codec.Uint(c, &s.BlockedDebits)
	codec.Int(c, &s.MaxHold)
	codec.Uint(c, &s.NewestToken)
}

func (v *Value) Fields(c *codec.Coder) {
	codec.Uint(c, &v.Version)
	codec.Uint(c, &v.Token)
	c.Bytes(&v.Data)
	c.Bool(&v.Deleted)
}

func (s *Survey) Fields(c *codec.Coder) {
	codec.Slice(c, &s.Open)
	codec.Slice(c, &s.Contended)
	codec.Slice(c, &s.Evidence)
	c.Bool(&s.AwaitsActivation)
	c.Bool(&s.ActivationBegun)
	if c.Version >= version.Third {
		c.Bool(&s.AllEvidence)
	}
}

func (n *CutNumber) Fields(c *codec.Coder) { codec.Uint(c, &n.Number) }

func (*Done) Fields(*codec.Coder) {}

func (l *ShardLimits) Fields(c *codec.Coder) {
	codec.Int(c, &l.MaxVoteTimeout)
	codec.Int(c, &l.MaxLease)
	codec.Int(c, &l.MaxHold)
	codec.Int(c, &l.OpenPayments)
	codec.Int(c, &l.Authorisations)
	codec.Int(c, &l.InvitationsPerVoter)
	codec.Int(c, &l.Claims)
	codec.Int(c, &l.WaitersPerResource)
	codec.Int(c, &l.ClaimsPerTerminal)
	codec.Int(c, &l.ClaimsPerGateway)
	codec.Int(c, &l.StoredPerMember)
	codec.Int(c, &l.Confinements)
	codec.Int(c, &l.Window)
	codec.Int(c, &l.SegmentRows)
}

func (p *Position) Fields(c *codec.Coder) {
	codec.Uint(c, &p.Term)
	codec.Uint(c, &p.Index)
}

func (p *SummedPosition) Fields(c *codec.Coder) {
	p.Position.Fields(c)
	codec.Uint(c, &p.Sum)
}
