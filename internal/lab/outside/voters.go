//go:build linux

package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

var errSilent = errors.New("this voter has vanished")

// makeVoter says how a terminal's Go client answers invitations. An honest one always answers the same invitation in the same way.
func (w *world) makeVoter(who terminal, cfg *client.Config) {
	cfg.Overruled = func(client.Invitation, error) {}
	switch {
	case who.Member == bank:
		cfg.Listen, cfg.ForMember = true, who.Number != unwillingGateway
	case usesNode(who) || usesJSON(who):
	case who.Member == patchyBank && who.Number != bulkGateway:
		cfg.Listen, cfg.ForMember = true, true
	case !hasTills(who.Member):
	case who.Number == liar:
		record := cfg.Observer.Invited
		cfg.Listen, cfg.Observer.Invited = true, func(i *pb.Invitation, at time.Time) {
			record(i, at)
			go w.lie(who, i)
		}
	case who.Number == bulkGateway:
		cfg.ForMember = who.Member == patchyBank
		cfg.VoteAll = func(_ context.Context, ballots []client.Ballot) {
			slices.Reverse(ballots) // a program may sort them
			for i := range ballots {
				b := &ballots[i]
				b.Choice, b.Consent = client.No, consentOf(who, b.Invitation)
				if whimOf(who, b.ID.Proto()) {
					b.Choice = client.Yes
				}
			}
		}
	default:
		cfg.Vote = func(ctx context.Context, i client.Invitation) (bool, error) { return w.think(ctx, who, i) }
		cfg.Consent = func(_ context.Context, i client.Invitation) (client.Consent, error) { return consentOf(who, i), nil }
		if who.Number == 2 {
			cfg.Preview = func(_ context.Context, p client.Preview) any {
				shown := &pb.Invitation{Id: p.ID.Proto(), Terms: p.Terms.Proto()}
				w.rec.add(&Event{Head: Head{Who: who, Sent: -1, Got: w.rec.now(), Tag: tagPreview}, Invitation: shown})
				return shown.Terms
			}
		}
	}
}

func (w *world) think(ctx context.Context, who terminal, i client.Invitation) (bool, error) {
	if shown, ok := i.Previewed.(*pb.Terms); ok {
		w.rec.probe(145, proto.Equal(shown, i.Terms.Proto()), "the vote on %v was given what it had made of %s", i.ID, text(shown))
	}
	n := hash(who, i.ID.Key) % 100
	if n < 3 {
		return false, errSilent
	}
	if n > 80 || i.Terms.Reference == "slow" {
		sleep(ctx, time.Duration(hash(i.ID.Key, who)%1500)*time.Millisecond)
	}
	if n == 5 {
		return false, client.Decline("AM04")
	}
	return n >= 6, nil
}

// consentOf covers every debit that is asked of a terminal, unless the reference is "greedy".
func consentOf(who terminal, i client.Invitation) client.Consent {
	if i.ForMember {
		who = client.Member(who.Member)
	}
	consent := client.Consent{CaptureWithin: time.Hour}
	for _, l := range i.Terms.Legs {
		if l.Signer == who && i.Terms.Reference != "greedy" {
			consent.Debits = append(consent.Debits, client.Debit{Account: l.Account, Currency: l.Currency, AtMost: -l.Amount})
		}
	}
	return consent
}

// whimOf is the choice of a program that votes in bulk, in Node or over JSON.
func whimOf(who terminal, id *pb.PaymentId) bool {
	return who.Member == patchyBank || who.Member == poller || (uint32(id.Key[14])*256+uint32(id.Key[15])+7*who.Member+who.Number)%100 >= 5
}

// wouldSign is the vote that such a program's choice and consent come to.
func wouldSign(who terminal, id *pb.PaymentId, t *pb.Terms) bool {
	signs := slices.ContainsFunc(t.Legs, func(l *pb.Leg) bool { return terminalOf(l.Signer) == who })
	return whimOf(who, id) && !(signs && t.Reference == "greedy")
}

// dieWithInvitations has a gateway listen for its member, and leave without voting.
func (s story) dieWithInvitations() {
	cfg := s.config(term(patchyBank, 2), "")
	s.makeVoter(term(patchyBank, 2), &cfg)
	if c, err := client.Dial(patiently(), cfg); err == nil {
		time.Sleep(between(s.rng, 100, 1500))
		c.Close()
	}
}

// needVote makes a payment that nothing can spoil but the want of one vote, which its voter never withholds.
func (s story) needVote(promise int, voter terminal) {
	who, t := term(bystander, 1), s.cleanTerms()
	t.Voters, t.VoteTimeout = []terminal{voter}, 30*time.Second
	id, start := s.as(who).NewID(t), s.rec.now()
	s.rec.op(Op{Kind: "needs-vote", Who: who, ID: id, N: uint64(promise)}, start, mustCommit(s.as(who).Pay(within(t.VoteTimeout), id, t)))
}
