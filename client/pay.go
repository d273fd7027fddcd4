package client

import (
	"bytes"
	"context"
	"slices"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// FreshID returns a new id for a payment with these terms. It is anchored at the
// first payer that another terminal signs for, or else at the first payer. A draw has its hold's anchor.
// It may wait for a server, as [Client.FreshTime] does.
func (c *Client) FreshID(ctx context.Context, terms Terms) (PaymentID, error) {
	if _, err := c.FreshTime(ctx); err != nil {
		return PaymentID{}, err
	}
	return c.NewID(terms), nil
}

// NewID is like FreshID, but never waits, and so may use a time that is out of date. If the client has been cut off
// since before a restore, the id may be answered Lost. If its machine has been suspended, the id may have expired.
func (c *Client) NewID(terms Terms) PaymentID {
	self := c.Self()
	return PaymentID{Proposer: self, Anchor: terms.anchor(self), Time: c.Time(), Key: NewKey()}
}

// A debit can be held only once it is signed. The proposer's are held while the
// voters think, wherever they are. Another's costs two rounds unless it is the anchor.
func (t *Terms) anchor(proposer Terminal) uint64 {
	if len(t.Legs) == 0 || t.DrawsOn.Anchor != 0 {
		return t.DrawsOn.Anchor
	}
	i := slices.IndexFunc(t.Legs, func(l Leg) bool { return l.Amount < 0 && l.Signer != Terminal{} && l.Signer != proposer })
	if i < 0 {
		i = max(slices.IndexFunc(t.Legs, func(l Leg) bool { return l.Amount < 0 }), 0)
	}
	return t.Legs[i].Account
}

// Pay proposes a payment and waits for its outcome. An abort is an outcome and
// not an error, so check [Payment.Committed]. For an authorisation it waits only
// until the state is Authorised.
//
// Proposing signs each debit in the terms that has no other signer. If someone
// else supplied an account or a signer, see [Consent.Check].
//
// After ErrUnknown, call Pay again with the same id and terms, or Cancel, from
// any terminal of the same member. Never pay again under a new id until this one has aborted.
func (c *Client) Pay(ctx context.Context, id PaymentID, terms Terms) (Payment, error) {
	var result Result
	c.PayEach(ctx, []Proposal{{id, terms}}, func(_ int, r Result) { result = r })
	return result.Payment, result.Err
}

// Propose is Pay without the wait: it returns once the payment is logged. With
// [Terms.VoteLater] it stays open until Capture or Cancel ends it. A
// debit is held once its signer has said yes, and the proposer's own at once.
func (c *Client) Propose(ctx context.Context, id PaymentID, terms Terms) (Payment, error) {
	if terms.VoteTimeout < 0 {
		return Payment{ID: id}, negativeTime("VoteTimeout")
	}
	return c.payment(ctx, payRequest(id, terms, false))
}

// Capture casts the proposer's yes, from any terminal of its member, and waits for the outcome.
//
// For an authorisation, it takes all that is held, and Cancel voids it instead. That is refused as Busy
// until the payment is Authorised, and as IDReused if it has been captured for another amount.
func (c *Client) Capture(ctx context.Context, id PaymentID) (Payment, error) {
	return c.decide(ctx, id, voteRequest(id, nil, true, true))
}

// CapturePart is Capture for an authorisation whose payer is to be charged only so much. The rest is released.
// The difference comes out of the payee's credit, which must keep at least one unit. Other credits are paid in full.
func (c *Client) CapturePart(ctx context.Context, id PaymentID, amount int64) (Payment, error) {
	if amount <= 0 {
		return Payment{ID: id}, refusal(BadAmount, "an amount of %d cannot be captured: give a positive one, or cancel the authorisation", amount)
	}
	request := voteRequest(id, nil, true, true)
	request.GetVote().Amount = &amount
	return c.decide(ctx, id, request)
}

// Vote answers an invitation by hand, and waits for the outcome. The digest is
// the invitation's, or the one that Explain gives. See also [Config.Vote].
//
// A yes that would sign a debit or lend a lease is refused as NotPermitted: use Sign.
func (c *Client) Vote(ctx context.Context, id PaymentID, digest []byte, yes bool) (Payment, error) {
	if yes {
		if p, err := c.checkYes(ctx, c.Self(), id, digest, Consent{}); err != nil || p.Decided() {
			return p, err
		}
	}
	return c.decide(ctx, id, voteRequest(id, digest, yes, true))
}

// Cast is Vote without the wait: it returns once the vote is logged or no longer matters.
func (c *Client) Cast(ctx context.Context, id PaymentID, digest []byte, yes bool) (Payment, error) {
	if yes {
		return c.Sign(ctx, id, digest, Consent{})
	}
	return c.payment(ctx, voteRequest(id, digest, false, false))
}

// Sign casts a yes that may give away what the consent names. If the terms ask for more,
// it is refused as NotPermitted, and no vote is cast. After Sign, Vote with the same digest waits for the outcome.
func (c *Client) Sign(ctx context.Context, id PaymentID, digest []byte, consent Consent) (Payment, error) {
	if p, err := c.checkYes(ctx, c.Self(), id, digest, consent); err != nil || p.Decided() {
		return p, err
	}
	return c.payment(ctx, voteRequest(id, digest, true, false))
}

// A MemberVote is one that a gateway casts by hand for its member.
type MemberVote struct {
	// Digest is the invitation's, or the one that Explain gives.
	Digest []byte
	Yes    bool
	// DeclineCode goes with a no: see [Decline].
	DeclineCode string
	// Consent names what a yes may give away, as in Sign.
	Consent Consent
	// Wait for the outcome. Otherwise the call returns once the vote is logged or no longer matters.
	Wait bool
}

// VoteForMember casts the vote of the caller's member, unless another gateway has. So even after a no, the payment may commit.
func (c *Client) VoteForMember(ctx context.Context, id PaymentID, v MemberVote) (Payment, error) {
	if v.Yes {
		if p, err := c.checkYes(ctx, c.party(true), id, v.Digest, v.Consent); err != nil || p.Decided() {
			return p, err
		}
	}
	request := (&vote{id: id, digest: v.Digest, forMember: true, yes: v.Yes, code: v.DeclineCode}).request(v.Wait)
	if v.Wait {
		return c.decide(ctx, id, request)
	}
	return c.payment(ctx, request)
}

// checkYes reads a payment's terms, and holds them to a consent. If the payment has ended without a yes that the consent
// would not allow, it returns the outcome, and no vote may be sent. Otherwise: a restore opens the payment again, and the yes counts.
func (c *Client) checkYes(ctx context.Context, self Terminal, id PaymentID, digest []byte, consent Consent) (Payment, error) {
	none := Payment{ID: id}
	if len(digest) == 0 {
		return none, nil // it can only be the proposer's vote, which named its debits when it proposed
	}
	p, err := c.Explain(ctx, id)
	if err != nil {
		return none, err
	}
	detail := p.Detail
	p.Detail = nil
	switch {
	case detail == nil || len(detail.Terms.Legs) == 0: // it was cancelled, or expired, before any terms arrived
		return p, nil
	case !bytes.Equal(detail.Digest, digest):
		return none, refusal(WrongDigest, "the vote is for other terms than payment %s has: use the digest in the invitation", id)
	case detail.Terms.Proposer == self && !p.Decided() && consent.namesLessThan(detail.Terms.Legs):
		return none, refusal(NotPermitted, "a proposer's yes takes all that payment %s asks for, which is more than the debit that was named", id)
	case detail.Terms.Proposer == self || self.Number != 0 && !slices.Contains(detail.AwaitedVoters, self):
		return none, nil // a yes would give nothing more; but a member's that is in was perhaps another gateway's, and a restore may lose it
	}
	err = consent.Check(self, detail.Terms)
	if err != nil && p.Decided() {
		return p, nil
	}
	return none, err
}

// Cancel aborts a payment of the caller's member unless it is decided, and returns the
// outcome, which may be committed. An id that was never proposed now never can be, unless the error is Lost.
func (c *Client) Cancel(ctx context.Context, id PaymentID) (Payment, error) {
	return c.decide(ctx, id, &pb.Request{Body: &pb.Request_Cancel{Cancel: &pb.CancelRequest{Id: id.Proto()}}})
}

// Status returns a payment's state now. NotFound is not final: a proposal may
// still be on its way. It is also the answer to a member that is no party, unless
// the payment has committed, and the member may read one of its accounts.
func (c *Client) Status(ctx context.Context, id PaymentID) (Payment, error) {
	return c.payment(ctx, statusRequest(&pb.StatusRequest{Id: id.Proto()}))
}

// Explain is Status with the payment's Detail.
func (c *Client) Explain(ctx context.Context, id PaymentID) (Payment, error) {
	return c.payment(ctx, statusRequest(&pb.StatusRequest{Id: id.Proto(), Detail: true}))
}

// Wait waits for the outcome of a payment that has been proposed. It goes by the id alone, and
// after a restore an id can have other terms. So a voter should wait with Vote, which names the digest.
func (c *Client) Wait(ctx context.Context, id PaymentID) (Payment, error) {
	return c.decide(ctx, id, statusRequest(&pb.StatusRequest{Id: id.Proto(), Wait: true}))
}

// decide sends a request, and follows the payment until its outcome.
func (c *Client) decide(ctx context.Context, id PaymentID, request *pb.Request) (Payment, error) {
	var result Result
	c.decideAll(ctx, 1, func(_ int, r Result) { result = r }, func(_ int, call *call, _ *writer) error {
		call.id = id
		return call.setMessage(request)
	})
	return result.Payment, result.Err
}

// outcome returns the result of a call about a payment, which has ended.
func (c *Client) outcome(ctx context.Context, call *call) (Payment, error) {
	if err := c.errorOf(ctx, call); err != nil {
		return Payment{ID: call.id}, err
	}
	if call.payment.State == Aborted || bytes.Equal(call.digest, call.firstDigest) || call.original().GetStatus() != nil {
		return call.payment, nil
	}
	p, err := c.afterOtherTerms(ctx, call.id, call.original())
	if err != nil {
		return Payment{ID: call.id}, afterEffect(err)
	}
	return p, nil
}

// afterOtherTerms is for a request that was pending, followed its id, and came to an outcome with another digest.
// A restore or an accepted loss took its payment, and the id has been proposed again.
func (c *Client) afterOtherTerms(ctx context.Context, id PaymentID, request *pb.Request) (Payment, error) {
	if request.GetPay() != nil { // another till may have repeated it, which changes the digest too. The cluster compares the terms.
		return c.decide(ctx, id, request)
	}
	code := IDReused
	if len(request.GetVote().GetDigest()) > 0 {
		code = WrongDigest
	}
	return Payment{}, refusal(code, "payment %s was lost, and its id now has other terms: ask the operator whether the first committed", id)
}

func (c *Client) payment(ctx context.Context, request *pb.Request) (Payment, error) {
	response, err := c.Do(ctx, request)
	return paymentFrom(response.GetPayment()), err
}

func payRequest(id PaymentID, terms Terms, wait bool) *pb.Request {
	return &pb.Request{Body: &pb.Request_Pay{Pay: &pb.PayRequest{Id: id.Proto(), Terms: terms.Proto(), Wait: wait}}}
}

func voteRequest(id PaymentID, digest []byte, yes, wait bool) *pb.Request {
	return &pb.Request{Body: &pb.Request_Vote{Vote: &pb.VoteRequest{Id: id.Proto(), Digest: digest, Yes: yes, Wait: wait}}}
}

func statusRequest(r *pb.StatusRequest) *pb.Request {
	return &pb.Request{Body: &pb.Request_Status{Status: r}}
}
