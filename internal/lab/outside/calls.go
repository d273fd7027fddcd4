//go:build linux

package main

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// The calls in this file go through whichever client a terminal uses. Each terminal also has a Go client, for all other calls.

func idOf(id *pb.PaymentId) client.PaymentID {
	parsed := client.PaymentID{Proposer: terminalOf(id.GetProposer()), Anchor: id.GetAnchor(), Time: id.GetTime()}
	copy(parsed.Key[:], id.GetKey())
	return parsed
}

func paymentOf(p *pb.Payment) client.Payment {
	return client.Payment{ID: idOf(p.GetId()), State: client.State(p.GetState()), Reason: client.Code(p.GetReason()), Captured: p.GetCaptured()}
}

func mustCommit(p client.Payment, err error) error {
	if err == nil && !p.Committed() {
		return fmt.Errorf("aborted as %v", p.Reason)
	}
	return err
}

func (s story) makeID(who terminal, t client.Terms) client.PaymentID {
	id := s.as(who).NewID(t)
	if usesNode(who) {
		results, err := s.node.do(patiently(), nodeCall{Who: who, Method: "newId"}, &pb.PayRequest{Terms: t.Proto()})
		must(err)
		must(id.UnmarshalText([]byte(results[0].Text)))
	} else if usesJSON(who) {
		if made, ok := s.json[who].newID(oneOf(s.rng, s.doors(who)...), id.Anchor); ok {
			id = made
		}
	}
	return id
}

// ask is for a request whose answer only the record needs. The Node client chooses its own door, and repeats.
func (s story) ask(who terminal, request *pb.Request) {
	if usesNode(who) {
		_, _ = s.node.do(within(4*time.Second), nodeCall{Who: who, Method: "call"}, request)
	} else {
		s.once(s.rng, who, request)
	}
}

// hurried is sometimes too little time for a call.
func (s story) hurried() context.Context {
	if s.chance(8) {
		return within(between(s.rng, 1, 300))
	}
	return patiently()
}

// pay waits for the outcome. What is told "committed" is often looked for at once.
func (s story) pay(who terminal, id client.PaymentID, t client.Terms) (p client.Payment) {
	ctx, start := s.hurried(), s.rec.now()
	var err error
	switch {
	case usesJSON(who):
		decided := func(r *pb.Response) bool { return r.GetPayment().GetState() != pending }
		p = paymentOf(s.json[who].insist(ctx, payRequest(id, t, true), decided).GetPayment())
	case usesNode(who):
		p, err = s.node.decide(ctx, nodeCall{Who: who, Method: "pay"}, payRequest(id, t, true).GetPay())
	default:
		p, err = s.as(who).Pay(ctx, id, t)
	}
	if !usesJSON(who) {
		s.rec.op(Op{Kind: "pay", Who: who, ID: id, Result: resultOf(p)}, start, err)
	}
	s.lookFor(p, t)
	return p
}

// take captures a hold or draws on it. The method has its name in Node.
func (s story) take(who terminal, method string, id, hold client.PaymentID, amount int64) (p client.Payment) {
	start := s.rec.now()
	var err error
	switch {
	case usesNode(who):
		p, err = s.node.decide(patiently(), nodeCall{Who: who, Method: method, ID: id, Hold: hold, Amount: amount})
	case method == "capturePart":
		p, err = s.as(who).CapturePart(patiently(), id, amount)
	case method == "captureMore":
		p, err = s.as(who).CaptureMore(patiently(), id, hold, amount)
	default:
		p, err = s.as(who).Raise(patiently(), id, hold, amount)
	}
	s.rec.op(Op{Kind: method, Who: who, ID: id, N: uint64(amount), Result: resultOf(p)}, start, err)
	return p
}

// bulk pays several at once, in Go or in Node. One may be malformed, which must spoil no other.
func (s story) bulk() {
	who := term(s.member(), oneOf[uint32](s.rng, bulkGateway, nodeTill))
	proposals, bad := make([]client.Proposal, 2+s.rng.IntN(14)), s.rng.IntN(40)
	for i := range proposals {
		t := s.terms(uint64(who.Member + traders*s.rng.Uint32N(2)))
		if s.chance(50) {
			t.Voters = []terminal{term(who.Member%traders+1, oneOf[uint32](s.rng, bulkGateway, nodeTill, 2))}
		}
		if i == bad {
			t.Legs[1].Amount++
		}
		proposals[i].Terms = t
	}
	s.as(who).NewIDs(proposals)
	start, told := s.rec.now(), make([]int, len(proposals))
	done := func(i int, r client.Result) {
		told[i]++
		s.rec.op(Op{Kind: "payAll", Who: who, ID: proposals[i].ID, Result: resultOf(r.Payment)}, start, r.Err)
	}
	if usesNode(who) {
		var requests []proto.Message
		for _, p := range proposals {
			requests = append(requests, payRequest(p.ID, p.Terms, true).GetPay())
		}
		results, _ := s.node.do(s.hurried(), nodeCall{Who: who, Method: "payAll"}, requests...) // if it throws, nothing is told
		for i, r := range results {
			done(i, r.result())
		}
	} else {
		s.as(who).PayEach(s.hurried(), proposals, done)
	}
	for i, p := range proposals {
		s.remember(p.ID)
		s.rec.probe(144, told[i] == 1, "%v was given %d results for %v", who, told[i], p.ID)
	}
}
