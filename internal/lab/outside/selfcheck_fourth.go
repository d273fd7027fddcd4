//go:build linux

package main

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func hasCode(p *payment) bool    { return p.outcome.GetDeclineCode() != "" }
func hasDetails(p *payment) bool { return len(p.terms.Details) > 0 }
func showsTerms(e *Event) bool   { return e.Response.GetPayment().GetDetail().GetTerms() != nil }

func creditsCustomer(p *payment) bool {
	return isPlain(p) && p.leg(firstScreened) != nil && p.id.Proposer.Member != bank
}

func isPageWithTerms(e *Event) bool {
	return len(e.Response.GetPostings().GetPostings()) > 0 && lastPosting(e).Terms != nil
}

// inStream changes the stream at its first line of a commit.
func inStream(change func(lines []Line, i int) []Line) func(*forgery) bool {
	return func(f *forgery) bool {
		i := slices.IndexFunc(f.Stream, func(l Line) bool {
			id, _ := client.ParsePaymentID(l.ID) // some lines have none
			return l.State == "committed" && id.Proposer.Member != employer
		})
		if i >= 0 {
			f.Stream = change(slices.Clone(f.Stream), i)
		}
		return i >= 0
	}
}

// underLimit has a proposal ask for two minutes, long after a limit was published.
func underLimit(limit time.Duration, answer func(*pb.PaymentId) *pb.Response) func(*forgery) bool {
	return func(f *forgery) bool {
		id, t := client.PaymentID{Proposer: term(shop, 1), Anchor: 1, Time: 1}, client.Terms{VoteTimeout: 2 * time.Minute}
		return f.add(id.Proposer, time.Hour, payRequest(id, t, false), answer(id.Proto())) && f.addOp(Op{Kind: "publish", N: uint64(limit.Milliseconds()), OK: true})
	}
}

var fourthBreaches = []breach{
	{160, "a screened account is credited without its owner's vote", inPayment(creditsCustomer, func(f *forgery, p *payment) bool {
		return f.impose(p, &pb.Account{Id: firstScreened, Screened: true, ScreeningVersion: forgedVersion})
	})},
	{34, "a payment aborts for a screening that nobody set", abortAs(isPlain, pb.Code_CODE_REQUIREMENT_UNMET)},
	{161, "a decline has a code that its voter did not send", inPayment(hasCode, func(f *forgery, p *payment) bool {
		return f.editAll(about(p, isNo), func(e *Event) { e.Request.GetVote().DeclineCode = "OTHER" })
	})},
	{161, "a decline loses its code", afterwards(hasCode, func(p *payment) (*pb.Request, *pb.Response) {
		return statusRequest(p.id, false), paymentResponse(&pb.Payment{Id: p.id, State: aborted, Reason: p.outcome.Reason, Culprit: p.outcome.Culprit})
	})},
	{162, "details are cut short", inPayment(hasDetails, func(f *forgery, p *payment) bool {
		return f.editAll(about(p, showsTerms), func(e *Event) { t := e.Response.GetPayment().Detail.Terms; t.Details = t.Details[1:] })
	})},
	{162, "a repeat with other details is taken", afterwards(hasDetails, func(p *payment) (*pb.Request, *pb.Response) {
		return payRequest(idOf(p.id), client.Terms{}, false), paymentResponse(p.outcome)
	})},
	{163, "a posting lacks its terms", inEvent(isPageWithTerms, func(e *Event) { lastPosting(e).Terms = nil })},
	{163, "a posting has other terms", inEvent(isPageWithTerms, func(e *Event) { lastPosting(e).Terms.Memo += "x" })},
	{164, "the stream skips a commit", inStream(func(l []Line, i int) []Line { return slices.Delete(l, i, i+1) })},
	{164, "the stream repeats a commit", inStream(func(l []Line, i int) []Line {
		again := l[i]
		again.Cursor += "0"
		return slices.Insert(l, i+1, again)
	})},
	{164, "the stream calls a commit aborted", inStream(func(l []Line, i int) []Line { l[i].State = "aborted"; return l })},
	{164, "the stream has other details", inStream(func(l []Line, i int) []Line { l[i].Terms.Details = []byte("other"); return l })},
	{164, "a cursor falls", inStream(func(l []Line, i int) []Line { l[i].Cursor = ""; return l })},
	{164, "a line comes after its time was called complete", inStream(func(l []Line, i int) []Line {
		l[i].Restated = false
		return slices.Insert(l, i, Line{Kind: "progress", Cursor: l[i-1].Cursor + "0", At: l[i].At.Add(time.Second)})
	})},
	{164, "a restore undoes nothing", func(f *forgery) bool {
		all := len(f.Restated)
		f.Restated = slices.DeleteFunc(slices.Clone(f.Restated), func(l Line) bool { return l.Kind == "undone" })
		return len(f.Restated) < all
	}},
	{165, "a move waits for a file", func(f *forgery) bool {
		f.Faults = append(slices.Clone(f.Faults), Fault{Kinds: []string{"move"}, Uncopied: true, Stuck: "its replica is not in service"})
		return true
	}},
	{166, "a published limit is ignored", underLimit(time.Minute, func(id *pb.PaymentId) *pb.Response { return paymentResponse(&pb.Payment{Id: id, State: pending}) })},
	{166, "a limit binds that nobody published", underLimit(3*time.Minute, func(*pb.PaymentId) *pb.Response { return refusal(pb.Code_CODE_TOO_LARGE) })},
	{167, "a repair is not on record", func(f *forgery) bool {
		return f.addOp(Op{Kind: "repair", Start: time.Hour, End: 2 * time.Hour, OK: true})
	}},
	{167, "a replica is moved before its time", func(f *forgery) bool {
		f.Acts = append(slices.Clone(f.Acts), client.Act{Caller: repairer, At: f.Began})
		return f.Finished
	}},
	{168, "a payment of a burst is refused, and commits", inPayment(isPlain, func(f *forgery, p *payment) bool {
		return f.addOp(Op{Kind: "payAll", Who: term(shop, 1), ID: idOf(p.id), Refused: true})
	})},
	{168, "a member that sends little is turned away in a burst", inPayment(isPlain, func(f *forgery, p *payment) bool {
		f.addOp(Op{Kind: "payAll", Who: term(shop, 1), ID: idOf(p.id), End: never, OK: true})
		f.add(proposer(p), p.sent-10, payRequest(idOf(p.id), client.Terms{}, true), refusal(pb.Code_CODE_OVERLOADED))
		return f.addOp(Op{Kind: "clean", ID: idOf(p.id), OK: true})
	})},
}
