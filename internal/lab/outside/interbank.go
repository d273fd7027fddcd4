//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// The shop pays the bank's customers, whose accounts are screened now and then.
const (
	firstScreened = 33
	customers     = 3
	remitter      = 36 // the shop's
	mostDetails   = 2048
)

func (w *world) setUpInterbank() {
	for a := range uint64(customers) {
		must(w.open(firstScreened+a, "EUR", 0))
	}
	must(w.open(remitter, "EUR", 1_000_000))
}

// details are any bytes, and often as many as are allowed.
func (s story) details() []byte {
	details := make([]byte, oneOf(s.rng, 1, mostDetails, 1+s.rng.IntN(mostDetails), 1+s.rng.IntN(100)))
	for i := range details {
		details[i] = byte(s.rng.Uint32())
	}
	return details
}

func (s story) screen() {
	c := s.as(oneOf(s.rng, operator, term(bank, 1)))
	_, _ = oneOf(s.rng, c.Screen, c.Screen, c.Unscreen)(patiently(), firstScreened+s.rng.Uint64N(customers))
}

// interbank credits a customer, perhaps only with a fee. It names the bank, just one of its gateways, or nobody. The gateways disagree, each with its own code.
func (s story) interbank() {
	customer := firstScreened + s.rng.Uint64N(customers)
	who, t := term(shop, 1), s.transfer(remitter, customer, 2+s.rng.Int64N(9))
	t.Details = s.details()
	if s.chance(30) {
		t.Legs[1].Account, t.Legs[1].Amount = shopAccount, t.Legs[1].Amount-1
		t.Legs = append(t.Legs, client.Leg{Account: customer, Amount: 1, Currency: "EUR"})
	}
	switch n := s.rng.IntN(10); {
	case n < 5:
		t.Voters = []terminal{client.Member(bank)}
	case n < 6:
		t.Voters = []terminal{term(bank, 1)}
	case n < 7:
		who, t.Legs[0].Account = term(bank, 1), bankAccount
	}
	id := s.as(who).NewID(t)
	id.Anchor = oneOf(s.rng, id.Anchor, s.hot())
	response, err := s.as(who).Do(patiently(), payRequest(id, t, false))
	if err != nil {
		return
	}
	var votes []func(story)
	for n := uint32(1); n <= soundGateways && len(t.Voters) > 0; n++ {
		forMember := t.Voters[0].Number == 0
		if !forMember && n > 1 {
			break
		}
		votes = append(votes, func(s story) {
			vote := voteRequest(id.Proto(), response.GetPayment().GetDigest(), s.chance(50), 0)
			vote.GetVote().ForMember = forMember
			if !vote.GetVote().Yes && s.chance(85) {
				vote.GetVote().DeclineCode = fmt.Sprintf("AC%d%03d", n, s.rng.IntN(1000))
			}
			s.once(s.rng, term(bank, n), vote)
		})
	}
	s.together(votes...)
	s.once(s.rng, who, accountRequest(remitter))
	s.once(s.rng, operator, accountRequest(customer))
	if who.Member == shop && s.chance(20) {
		t.Details = slices.Clone(t.Details)
		t.Details[s.rng.IntN(len(t.Details))] ^= 1
		s.once(s.rng, who, payRequest(id, t, false))
	} else if s.chance(10) {
		t.Details = make([]byte, mostDetails+1)
		s.forbidden(s.rng, 162, who, payRequest(s.as(who).NewID(t), t, false), pb.Code_CODE_TOO_LARGE)
	}
	time.Sleep(oneOf(s.rng, 0, between(s.rng, 0, 12000))) // so that it may be sealed
	s.once(s.rng, who, receiptRequest(id))
}

// readWithTerms pages through a member's feed, and asks for each posting's terms.
func (s story) readWithTerms(done context.Context, who terminal) {
	l, cursor := &Listing{Kind: "feed", Who: who, Terms: true}, ""
	for sleep(done, oneOf(s.rng, between(s.rng, 0, 1000), between(s.rng, 0, 14000))) {
		cursor = s.catchUp(l, cursor)
	}
	s.catchUp(l, cursor)
	s.keep(l)
}

func (c *checker) screening(a uint64) *setting {
	return c.setting(settingKey{kind: "screening", account: a})
}

func isScreened(v value) bool { return v.screened }

// bypasses reports whether a payment credits an account without giving its owner a vote.
func (c *checker) bypasses(p *payment, account uint64) bool {
	owner := c.Accounts[account].Owner
	return p.leg(account).GetAmount() > 0 && p.terms.Proposer.GetMember() != owner && !slices.Contains(parties(p.terms), client.Member(owner))
}

// mayBeScreenedOut reports whether screening explains an abort. Word of it may still be on its way after it has been undone.
func (c *checker) mayBeScreenedOut(p *payment) bool {
	account := p.outcome.CulpritAccount
	return c.bypasses(p, account) && terminalOf(p.outcome.Culprit) == client.Member(c.Accounts[account].Owner) &&
		c.screening(account).possibly(Span{p.sent, p.told}, isScreened)
}

func (c *checker) checkInterbank(p *payment) {
	for _, l := range p.terms.Legs {
		if p.outcome != nil && c.bypasses(p, l.Account) && c.screening(l.Account).surely(Span{p.sent, min(p.bound(), p.told)}, isScreened) {
			c.expect(160, p.bound() == never, "%v credited account %d, which was screened, without its owner's vote: %v", p, l.Account, p.events)
		}
	}
	code, declined := p.outcome.GetDeclineCode(), p.abortedAs(pb.Code_CODE_DECLINED)
	if declined || code != "" {
		c.expect(161, declined && p.first(func(e *Event) bool {
			return isNo(e) && e.Who == terminalOf(p.outcome.Culprit) && e.Request.GetVote().DeclineCode == code
		}) < p.told, "%v is %v, and its culprit sent no such no: %v", p, p.outcome, p.events)
	}
	for _, r := range p.reports {
		if r.says.DeclineCode != "" || code != "" && r.says.State == aborted {
			c.expect(161, r.says.DeclineCode == code, "%v was %v, but %v", p, p.outcome, r.Event)
		}
		if shown := r.says.GetDetail().GetTerms(); shown != nil && len(shown.Details)+len(p.terms.Details) > 0 {
			c.expect(162, bytes.Equal(shown.Details, p.terms.Details) && p.first(func(e *Event) bool {
				return isPay(e) && bytes.Equal(e.Request.GetPay().Terms.Details, shown.Details)
			}) < r.Got, "those are not the details that were proposed: %v", r.Event)
		}
	}
	for _, e := range p.events {
		if isPay(e) && e.Response != nil && !bytes.Equal(e.Request.GetPay().Terms.Details, p.terms.Details) {
			c.expect(162, !e.ok(), "%v has other details, but %v", p, e)
		}
	}
}

// checkFeedTerms holds the terms on a page to those that Status gave.
func (c *checker) checkFeedTerms(e *Event) {
	for _, m := range e.Response.GetPostings().GetPostings() {
		var want *pb.Terms
		if m.Payment != nil {
			want = c.payment(m.Payment).terms
		}
		c.expect(163, proto.Equal(m.Terms, want), "its payment has the terms %v, but %v was given %v", want, e.Who, m)
	}
}

func withoutTerms(m *pb.Posting) *pb.Posting {
	m = proto.CloneOf(m)
	m.Terms = nil
	return m
}
