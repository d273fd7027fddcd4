//go:build linux

package main

import (
	"errors"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A shop names a bank as the signer of each debit. The bank's first three gateways may vote for it, and its other terminals may not.
const (
	bank, bankAccount = 8, 31
	shop, shopAccount = 9, 32

	soundGateways    = 3
	confinedGateway  = 4
	suspendedGateway = 5
	unwillingGateway = 6 // never says for_member
	bankTill         = 7
)

func mayCast(t terminal) bool { return t.Member == bank && t.Number >= 1 && t.Number <= soundGateways }

func (w *world) setUpBank() {
	must(errors.Join(w.open(bankAccount, "EUR", 1_000_000), w.open(shopAccount, "EUR", 0), w.connect(term(shop, 1))))
	for n := range uint32(unwillingGateway) {
		must(w.connect(term(bank, n+1)))
	}
	must(second(w.as(operator).Confine(patiently(), term(bank, confinedGateway), client.Restrictions{ReceiveOnly: true})))
	must(second(w.as(operator).Confine(patiently(), term(bank, suspendedGateway), client.Restrictions{Suspended: true})))
}

// throughBank has the bank's terminals vote both ways, at any doors. The shop mostly holds back its own yes, so that later votes find the payment open.
func (s story) throughBank() {
	who, t := term(shop, 1), client.Transfer(bankAccount, shopAccount, 1+s.rng.Int64N(9), "EUR")
	t.Legs[0].Signer, t.VoteTimeout, t.VoteLater = client.Member(bank), 3*time.Second, s.chance(70)
	id := s.as(who).NewID(t)
	id.Anchor = oneOf(s.rng, id.Anchor, s.hot())
	response, err := s.as(who).Do(patiently(), payRequest(id, t, false))
	if err != nil {
		return
	}
	var votes []func(story)
	for n := uint32(1); n <= bankTill; n++ {
		votes = append(votes, func(s story) {
			vote := voteRequest(id.Proto(), response.GetPayment().GetDigest(), s.chance(60), 0)
			vote.GetVote().ForMember = n != unwillingGateway
			if mayCast(term(bank, n)) {
				time.Sleep(oneOf(s.rng, 20*time.Millisecond, between(s.rng, 0, 300)))
			}
			s.once(s.rng, term(bank, n), vote)
		})
	}
	s.together(votes...)
	s.once(s.rng, who, statusRequest(id.Proto(), true))
	if t.VoteLater {
		s.once(s.rng, who, voteRequest(id.Proto(), nil, true, 0))
	}
}

// isCast reports whether an attempt is a vote for the bank by a gateway that may cast it.
func isCast(e *Event) bool { return e.Request.GetVote().GetForMember() && mayCast(e.Who) }

// votesFor reports whether an attempt would be a party's own vote.
func votesFor(party terminal, e *Event) bool {
	if e.Request.GetVote().GetForMember() {
		return party == client.Member(e.Who.Member) && (mayCast(e.Who) || e.Who.Member == patchyBank)
	}
	return e.Who == party
}

func (p *payment) namesBank() bool { return slices.Contains(parties(p.terms), client.Member(bank)) }

// checkMemberVote holds the bank's vote to what its terminals sent.
func (c *checker) checkMemberVote(p *payment) {
	if !p.namesBank() {
		return
	}
	for _, e := range p.events {
		if e.Invitation != nil {
			c.expect(130, mayCast(e.Who) && e.Invitation.ForMember, "it should not have been asked: %v", e)
		} else if e.Request.GetVote() != nil && e.Who.Member == bank && !isCast(e) && e.Response != nil {
			c.expect(130, e.Response.GetPayment().GetState() != pending || p.first(isCast) < e.Got, "it was taken while the bank's vote was awaited: %v", e)
		}
	}
	castBy := p.last.GetDetail().GetCastBy()
	declined := p.outcome.GetReason() == pb.Code_CODE_DECLINED
	for _, r := range p.reports {
		if said := r.says.GetDetail().GetCastBy(); len(said) > 0 && p.last != nil {
			c.expect(129, len(said) == 1 && len(castBy) == 1 && terminalOf(said[0]) == terminalOf(castBy[0]), "in the end it was cast by %v, but %v", castBy, r.Event)
		}
	}
	if len(castBy) == 0 {
		c.expect(129, p.last == nil || !p.committed() && !declined, "%v is %v, and nobody cast the bank's vote", p, p.outcome)
		return
	}
	caster := terminalOf(castBy[0])
	c.expect(130, mayCast(caster), "%v cast the vote on %v", caster, p)
	cast := p.first(func(e *Event) bool { return isCast(e) && e.Who == caster && isYes(e) != declined })
	c.expect(129, cast < p.told, "%v is %v, which is not how %v voted: %v", p, p.outcome, caster, p.events)
	for _, e := range p.events {
		if isCast(e) && e.Response.GetPayment().GetState() == pending {
			c.expect(129, cast < e.Got, "%v cast the vote that counted, but only after %v", caster, e)
		}
	}
}
