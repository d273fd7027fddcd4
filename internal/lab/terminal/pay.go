package terminal

import (
	"errors"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// pay makes the planned payment, under a lease if the plan says so.
func (t *terminal) pay(c *client.Client, r *Record) {
	h, lie := t.host, t.behaviour()
	planned := h.plan.Payment(r.Number)
	id := client.PaymentID{Proposer: wireName(t.id), Anchor: uint64(planned.Anchor()), Key: workload.Key(r.Number, h.origin.Add(r.Due))}
	terms := h.terms(&planned)
	payer := client.Resource{Account: id.Anchor}

	propose := func() {
		var outcome client.Payment
		var err error
		if lie == workload.Honest {
			outcome, err = c.Pay(h.life, id, terms)
		} else {
			outcome, err = t.proposeFalsely(c, lie, id, terms)
		}
		r.Done, r.Result = h.now(), resultOf(err)
		if err == nil {
			t.remember(id)
			if !outcome.Committed() {
				r.Result = Failed
			}
		}
	}
	if !planned.Leased {
		propose()
		return
	}
	r.Leased = t.underLease(c, payer, func(fence client.Fence) {
		terms.Fences = []client.Fence{fence}
		propose()
	}) - r.Due
}

func (h *Host) terms(planned *workload.Payment) client.Terms {
	size := &h.plan.Size
	terms := client.Terms{Legs: make([]client.Leg, len(planned.Legs())), VoteTimeout: h.plan.Voters.Timeout}
	for i, leg := range planned.Legs() {
		terms.Legs[i] = client.Leg{Account: uint64(leg.Account), Amount: leg.Amount, Currency: workload.Currency}
		if leg.Amount < 0 && leg.Signer != planned.Proposer {
			terms.Legs[i].Signer = wireName(size.Terminal(leg.Signer))
		}
	}
	for _, voter := range planned.Voters() {
		if !planned.Signs(voter) {
			terms.Voters = append(terms.Voters, wireName(size.Terminal(voter)))
		}
	}
	return terms
}

func resultOf(err error) Result {
	switch {
	case err == nil:
		return Succeeded
	case errors.Is(err, client.ErrRefused):
		return Failed
	}
	return Unknown
}

// invited thinks and then votes. The plan fixes both, so an invitation that
// comes twice gets the same answer with nothing remembered.
func (t *terminal) invited(invitation *pb.Invitation, received time.Time) {
	h := t.host
	think, yes := h.plan.Ballot(workload.Number([16]byte(invitation.Id.Key)), t.party)
	vote := &pb.VoteRequest{Id: invitation.Id, Digest: invitation.Digest, Yes: yes, Wait: true}
	deadline := received.Add(time.Duration(invitation.RemainingMs) * time.Millisecond)
	h.after(think-time.Since(received), func() {
		c, lie := t.client.Load(), t.behaviour()
		switch {
		case c == nil:
		case lie == workload.Honest:
			c.Do(h.life, voteRequest(vote)) // the answer matters only to the history
		default:
			t.voteFalsely(c, lie, vote, deadline)
		}
	})
}

func voteRequest(vote *pb.VoteRequest) *pb.Request {
	return &pb.Request{Body: &pb.Request_Vote{Vote: vote}}
}
