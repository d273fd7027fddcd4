//go:build linux

package main

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A forgery is a copy of a record, in which one breach is planted.
type forgery struct {
	Record
	truth *checker // what the checker made of the original
}

// edit changes a copy of the first event that matches, and reports whether there was one.
func (f *forgery) edit(match func(*Event) bool, change func(*Event)) bool {
	i := slices.IndexFunc(f.Events, func(e *Event) bool { return e.Tag != tagRestored && match(e) })
	if i >= 0 {
		f.Events[i] = changed(f.Events[i], change)
	}
	return i >= 0
}

func (f *forgery) editAll(match func(*Event) bool, change func(*Event)) (any bool) {
	for i, e := range f.Events {
		if match(e) {
			f.Events[i], any = changed(e, change), true
		}
	}
	return any
}

func changed(e *Event, change func(*Event)) *Event {
	c := &Event{e.Head, proto.CloneOf(e.Request), proto.CloneOf(e.Response), proto.CloneOf(e.Invitation)}
	change(c)
	return c
}

// onPayment plants a breach in the first payment that matches. Only payments that were over within a second are used.
func (f *forgery) onPayment(match func(*payment) bool, plant func(*payment) bool) bool {
	i := slices.IndexFunc(f.truth.inOrder, func(p *payment) bool { return p.terms != nil && p.told < p.sent+time.Second && match(p) })
	return i >= 0 && plant(f.truth.inOrder[i])
}

func about(p *payment, match func(*Event) bool) func(*Event) bool {
	return func(e *Event) bool { return match(e) && slices.Contains(p.events, e) }
}

func (f *forgery) add(who terminal, sent Time, request *pb.Request, response *pb.Response) bool {
	f.Events = append(f.Events, &Event{Head: Head{Who: who, Server: 99, Sent: sent, Got: sent + 1}, Request: request, Response: response})
	return true
}

func saying(p *payment, state pb.State) *pb.Response {
	says := &pb.Payment{Id: p.id, State: state}
	if state == p.outcome.State {
		says = p.outcome
	}
	return &pb.Response{Body: &pb.Response_Payment{Payment: says}}
}

func refusal(code pb.Code) *pb.Response {
	return &pb.Response{Body: &pb.Response_Problem{Problem: &pb.Problem{Fate: pb.Fate_FATE_REFUSED, Code: code}}}
}

func refuse(e *Event) { e.Response = refusal(pb.Code_CODE_UNAVAILABLE) }

// The original's last change of any setting has a far lower version.
const forgedVersion = 1 << 20

// impose makes a control be in force from just before a payment.
func (f *forgery) impose(p *payment, account *pb.Account) bool {
	account.ControlsVersion, account.DelegatesVersion = forgedVersion, forgedVersion
	return f.add(operator, p.sent-10, accountRequest(account.Id), &pb.Response{Body: &pb.Response_Account{Account: account}})
}

func (f *forgery) confine(p *payment, who terminal, r *pb.Restrictions) bool {
	t := &pb.Terminal{Member: who.Member, Number: who.Number}
	return f.add(operator, p.sent-10, &pb.Request{Body: &pb.Request_SetConfinement{SetConfinement: &pb.SetConfinementRequest{Terminal: t, Restrictions: r, Replaces: forgedVersion}}},
		&pb.Response{Body: &pb.Response_Confinement{Confinement: &pb.Confinement{Terminal: t, Restrictions: r, Version: forgedVersion + 1}}})
}

func (f *forgery) onListing(match func(*Listing) bool, change func(*Listing)) bool {
	i := slices.IndexFunc(f.Listings, func(l *Listing) bool { return len(l.Places) > 3 && match(l) })
	if i >= 0 {
		l := *f.Listings[i]
		l.Places, l.CaughtUp = slices.Clone(l.Places), slices.Clone(l.CaughtUp)
		change(&l)
		f.Listings[i] = &l
	}
	return i >= 0
}

func (f *forgery) onOp(kind string, change func(*Op)) bool {
	i := slices.IndexFunc(f.Ops, func(o Op) bool { return o.Kind == kind })
	if i >= 0 {
		change(&f.Ops[i])
	}
	return i >= 0
}

// onGrants plants a breach in two leases of the lock, of which the second waited for the first.
func (f *forgery) onGrants(plant func(first, next *grant) bool) bool {
	grants := slices.DeleteFunc(f.truth.sortedGrants(), func(g *grant) bool { return g.resource != text(lock.Proto()) })
	for i := 1; i < len(grants); i++ {
		if a, b := grants[i-1], grants[i]; a.released && a.queued < b.asked && b.queued < a.reliable && a.holder != b.holder {
			return plant(a, b)
		}
	}
	return false
}

func isPlain(p *payment) bool {
	return p.committed() && len(p.yes) == 1 && !p.terms.VoteLater && len(p.terms.Fences) == 0
}
func isVoted(p *payment) bool { return p.committed() && len(p.yes) > 1 && !p.terms.VoteLater }
func isPartial(p *payment) bool {
	return p.committed() && p.outcome.Captured != 0 && p.outcome.Captured < p.debit() && p.authorisedBy != never
}
func isSignedByBank(p *payment) bool {
	return p.committed() && p.terms.VoteLater && len(p.last.GetDetail().GetCastBy()) == 1 && slices.ContainsFunc(p.events, func(e *Event) bool { return e.Invitation != nil }) &&
		slices.ContainsFunc(p.reports, func(r report) bool {
			return isCast(r.Event) && r.Who != terminalOf(p.last.Detail.CastBy[0]) && r.says.State == pending
		})
}
func isYes(e *Event) bool { return e.Request.GetVote().GetYes() }
func isFinalPage(e *Event) bool {
	return e.Tag == tagFinal && len(e.Response.GetPostings().GetPostings()) > 50
}
func isFinalRead(e *Event) bool    { return e.Tag == tagFinal && e.Response.GetAccount() != nil }
func proposer(p *payment) terminal { return terminalOf(p.terms.Proposer) }

func lastPosting(e *Event) *pb.Posting {
	postings := e.Response.GetPostings().Postings
	return postings[len(postings)-1]
}

func listingOf(kind string) func(*Listing) bool {
	return func(l *Listing) bool { return l.Kind == kind }
}
func skipOne(l *Listing)   { l.Places = slices.Delete(l.Places, 1, 2) }
func repeatOne(l *Listing) { l.Places = slices.Insert(l.Places, 1, l.Places[1]) }

func afterwards(match func(*payment) bool, answer func(*payment) (*pb.Request, *pb.Response)) func(*forgery) bool {
	return func(f *forgery) bool {
		return f.onPayment(match, func(p *payment) bool {
			request, response := answer(p)
			return f.add(proposer(p), p.told+time.Minute, request, response)
		})
	}
}

func statusSays(state pb.State) func(*payment) (*pb.Request, *pb.Response) {
	return func(p *payment) (*pb.Request, *pb.Response) { return statusRequest(p.id, false), saying(p, state) }
}

// abortAs makes every answer about a payment give another reason.
func abortAs(match func(*payment) bool, reason pb.Code) func(*forgery) bool {
	return func(f *forgery) bool {
		return f.onPayment(match, func(p *payment) bool {
			return f.editAll(about(p, func(e *Event) bool { return sameOutcome(e.Response.GetPayment(), p.outcome) }), func(e *Event) {
				says := e.Response.GetPayment()
				says.State, says.Reason, says.Captured = aborted, reason, 0
			})
		})
	}
}

func inPayment(match func(*payment) bool, plant func(*forgery, *payment) bool) func(*forgery) bool {
	return func(f *forgery) bool { return f.onPayment(match, func(p *payment) bool { return plant(f, p) }) }
}

func inEvent(match func(*Event) bool, change func(*Event)) func(*forgery) bool {
	return func(f *forgery) bool { return f.edit(match, change) }
}

func inListing(match func(*Listing) bool, change func(*Listing)) func(*forgery) bool {
	return func(f *forgery) bool { return f.onListing(match, change) }
}

func failed(kind, output string) func(*forgery) bool {
	return func(f *forgery) bool { return f.onOp(kind, func(o *Op) { o.OK, o.Exit, o.Text = false, 1, output }) }
}

func hasPositions(e *Event) bool { return len(e.Response.GetSettlement().GetPositions()) > 0 }

type breach struct {
	promise int
	what    string
	plant   func(*forgery) bool // reports whether the record had a place for it
}

var breaches = slices.Concat(firstBreaches, schemeBreaches, strictBreaches, fourthBreaches)

var firstBreaches = []breach{
	{1, "a committed payment is reported as aborted", afterwards(isPlain, statusSays(aborted))},
	{2, "an aborted payment has postings", abortAs(isPlain, pb.Code_CODE_INSUFFICIENT_FUNDS)},
	{3, "a voter's yes was refused", inPayment(isVoted, func(f *forgery, p *payment) bool { return f.editAll(about(p, isYes), refuse) })},
	{4, "a committed payment is not found", afterwards(isPlain, func(p *payment) (*pb.Request, *pb.Response) {
		return statusRequest(p.id, false), refusal(pb.Code_CODE_NOT_FOUND)
	})},
	{5, "a read lacks a committed leg", inPayment(func(p *payment) bool { return isPlain(p) && p.postings[0].Number > 50 }, func(f *forgery, p *payment) bool {
		x := p.postings[0]
		before := fmt.Sprint(number(x.Balance) - x.Amount)
		return f.add(operator, p.told+1, accountRequest(x.Account), &pb.Response{Body: &pb.Response_Account{Account: &pb.Account{Id: x.Account, Balance: before, Available: before}}})
	})},
	{7, "a payment is pending long after its deadline", afterwards(isPlain, statusSays(pending))},
	{8, "money is still held in the end", inEvent(isFinalRead, func(e *Event) { e.Response.GetAccount().Held = "5" })},
	{9, "an answer takes 3 s", inEvent(func(e *Event) bool { return e.Request != nil && e.ok() }, func(e *Event) { e.Server, e.Got = 99, e.Sent+3*time.Second })},
	{10, "a lock is granted while it is held", func(f *forgery) bool {
		return f.onGrants(func(first, next *grant) bool {
			return f.edit(func(e *Event) bool {
				return e.Response.GetStanding().GetLease().GetToken() == next.token && slices.Contains(next.events, e)
			}, func(e *Event) { e.Got = first.reliable - 1 })
		})
	}},
	{11, "a token is given twice", func(f *forgery) bool {
		return f.onGrants(func(first, next *grant) bool {
			return f.editAll(func(e *Event) bool {
				return e.Response.GetStanding().GetLease() != nil && slices.Contains(next.events, e)
			}, func(e *Event) { e.Response.GetStanding().Lease.Token = first.token })
		})
	}},
	{12, "a write under a released lease lands", func(f *forgery) bool {
		return f.onGrants(func(first, _ *grant) bool {
			return f.add(first.holder, first.ended+1, &pb.Request{Body: &pb.Request_Put{Put: &pb.PutRequest{Resource: lock.Proto(), Token: first.token, Version: forgedVersion, Data: []byte("late")}}},
				&pb.Response{Body: &pb.Response_Value{Value: &pb.Value{Version: forgedVersion}}})
		})
	}},
	{13, "a later waiter is served first", func(f *forgery) bool {
		return f.onGrants(func(first, next *grant) bool {
			return f.editAll(func(e *Event) bool {
				return e.Response.GetStanding().GetLease() != nil && slices.Contains(first.events, e)
			}, func(e *Event) { e.Response.GetStanding().Lease.Token = next.token + 1<<30 })
		})
	}},
	{14, "live waiters lose their places", func(f *forgery) bool {
		return f.editAll(func(e *Event) bool { return e.Request.GetAwait() != nil }, func(e *Event) { e.Response = refusal(pb.Code_CODE_NOT_WAITING) })
	}},
	{21, "a shard with old disks answers", inEvent(func(e *Event) bool { return e.Tag == tagOldDisks && e.Response.GetAccount() != nil }, func(e *Event) { e.Response.GetAccount().Balance = "1" })},
	{22, "a server crashes", failed("process", "panic")},
	{23, "every Pay of a committed payment was refused", inPayment(isPlain, func(f *forgery, p *payment) bool { return f.editAll(about(p, isPay), refuse) })},
	{24, "a repeat gets another outcome", afterwards(isPlain, func(p *payment) (*pb.Request, *pb.Response) { return p.events[0].Request, saying(p, aborted) })},
	{25, "other terms are accepted", afterwards(isPlain, func(p *payment) (*pb.Request, *pb.Response) {
		request := proto.CloneOf(p.events[0].Request)
		request.GetPay().Terms.Memo = "other"
		return request, saying(p, committed)
	})},
	{28, "a payment commits after a no", inPayment(isVoted, func(f *forgery, p *payment) bool {
		return f.add(proposer(p), p.sent, voteRequest(p.id, p.digest, false, 0), saying(p, pending))
	})},
	{29, "a committed payment is pending again", afterwards(isPlain, statusSays(pending))},
	{30, "an expired id moves money", abortAs(isPlain, pb.Code_CODE_EXPIRED)},
	{31, "a young id expires", abortAs(isPlain, pb.Code_CODE_EXPIRED)},
	{33, "malformed terms are accepted", inEvent(func(e *Event) bool { return e.Promise == 33 && e.Response != nil }, func(e *Event) { e.Response = &pb.Response{} })},
	{34, "a payment is declined by nobody", abortAs(isPlain, pb.Code_CODE_DECLINED)},
	{35, "an invitation has other terms", inEvent(func(e *Event) bool { return e.Invitation != nil && e.Tag != tagPreview }, func(e *Event) { e.Invitation.Terms.Memo = "other" })},
	{36, "there is evidence against an honest terminal", func(f *forgery) bool {
		f.Evidence = append(slices.Clone(f.Evidence), client.Evidence{Terminal: term(bystander, 1), DoubleVotes: 1})
		return true
	}},
	{39, "a cent appears", inEvent(isFinalRead, func(e *Event) { a := e.Response.GetAccount(); a.Balance = fmt.Sprint(number(a.Balance) + 1) })},
	{40, "a read shows a balance that never was", inEvent(func(e *Event) bool { return e.Response.GetAccount() != nil }, func(e *Event) {
		e.Response.GetAccount().Balance, e.Response.GetAccount().Available, e.Response.GetAccount().Held = "987654321", "987654321", "0"
	})},
	{41, "an account is below its floor", inEvent(isFinalRead, func(e *Event) { e.Response.GetAccount().Available = "-999999" })},
	{42, "a read shows old delegates", inEvent(func(e *Event) bool { return isFinalRead(e) && e.Response.GetAccount().DelegatesVersion > 2 }, func(e *Event) { e.Response.GetAccount().DelegatesVersion = 0 })},
	{43, "a former delegate debits", inPayment(func(p *payment) bool { return isPlain(p) && proposer(p).Member != ownerOf(p.terms.Legs[0].Account) },
		func(f *forgery, p *payment) bool { return f.impose(p, &pb.Account{Id: p.terms.Legs[0].Account}) })},
	{47, "a feed skips a posting", inListing(listingOf("feed"), skipOne)},
	{48, "a followed feed repeats a posting", inListing(listingOf("follow"), repeatOne)},
	{49, "a feed says too soon that it has no more", inListing(listingOf("feed"), func(l *Listing) { l.CaughtUp = []Mark{{never, 1}} })},
	{50, "a posting changes", inEvent(func(e *Event) bool { return len(e.Response.GetPostings().GetPostings()) > 0 }, func(e *Event) { lastPosting(e).PostedAtUs++ })},
	{51, "a statement skips a posting", inListing(func(l *Listing) bool { return l.Kind == "statement" && l.From+l.Until == 0 && l.Reference == "" }, skipOne)},
	{52, "a dated statement ends early", inListing(func(l *Listing) bool { return l.From != 0 && l.Reference == "" && l.Complete }, func(l *Listing) { l.Places = l.Places[:len(l.Places)-1] })},
	{53, "a search repeats a posting", inListing(func(l *Listing) bool { return l.Reference != "" }, repeatOne)},
	{54, "a posting has another reference", inEvent(isFinalPage, func(e *Event) { lastPosting(e).Reference = "other" })},
	{55, "an old payment has expired", afterwards(isPlain, func(p *payment) (*pb.Request, *pb.Response) { return statusRequest(p.id, false), saying(p, aborted) })},
	{62, "an authorisation holds nothing", func(f *forgery) bool {
		return len(f.truth.sureHolds()) > 0 &&
			f.editAll(func(e *Event) bool { return e.Response.GetAccount() != nil }, func(e *Event) { e.Response.GetAccount().Held = "0" })
	}},
	{63, "a freeze ends an authorisation", abortAs(isPartial, pb.Code_CODE_ACCOUNT_FROZEN)},
	{64, "an authorisation times out early", abortAs(func(p *payment) bool { return isPartial(p) && p.terms.CaptureWithinMs > 2000 }, pb.Code_CODE_TIMED_OUT)},
	{65, "a second till is told that it has its amount", afterwards(isPartial, func(p *payment) (*pb.Request, *pb.Response) {
		return voteRequest(p.id, nil, true, 0), saying(p, committed)
	})},
	{66, "a partial capture posts another amount", inPayment(isPartial, func(f *forgery, p *payment) bool {
		return f.editAll(about(p, func(e *Event) bool { return e.Response.GetPayment().GetCaptured() != 0 }), func(e *Event) { e.Response.GetPayment().Captured++ })
	})},
	{68, "a payment commits without its proposer's vote", inPayment(isPartial, func(f *forgery, p *payment) bool { return f.editAll(about(p, p.standsIn), refuse) })},
	{69, "a payment is in two periods", inEvent(isFinalPage, func(e *Event) { lastPosting(e).Period++ })},
	{70, "a position is a cent out", inEvent(hasPositions, func(e *Event) { p := e.Response.GetSettlement().Positions[0]; p.Net = fmt.Sprint(number(p.Net) + 1) })},
	{71, "a period's figures change", inEvent(func(e *Event) bool { return e.Tag == tagFinal && hasPositions(e) }, func(e *Event) { e.Response.GetSettlement().ClosedAtUs++ })},
	{72, "a period's feed skips a posting", inListing(listingOf("period"), skipOne)},
	{73, "a period closes twice", inEvent(hasPositions, func(e *Event) { e.Response.GetSettlement().OpenPeriod += 50 })},
	{74, "a receipt does not verify", inEvent(func(e *Event) bool { return e.Response.GetReceipt() != nil }, func(e *Event) { e.Response.GetReceipt().Signature[9] ^= 1 })},
	{77, "a frozen account is debited", inPayment(isPlain, func(f *forgery, p *payment) bool {
		return f.impose(p, &pb.Account{Id: p.terms.Legs[0].Account, Frozen: true})
	})},
	{78, "a closing account is credited", inPayment(isPlain, func(f *forgery, p *payment) bool {
		return f.impose(p, &pb.Account{Id: p.terms.Legs[1].Account, Closing: true})
	})},
	{79, "a closed account opens again", func(f *forgery) bool {
		i := slices.IndexFunc(f.Events, func(e *Event) bool { return isFinalRead(e) && e.Response.GetAccount().Closed })
		return i >= 0 && f.add(operator, f.Events[i].Got+1, f.Events[i].Request, changed(f.Events[i], func(e *Event) { e.Response.GetAccount().Closed = false }).Response)
	}},
	{80, "an empty account stays closing", inEvent(func(e *Event) bool { return isFinalRead(e) && e.Response.GetAccount().Closed }, func(e *Event) { e.Response.GetAccount().Closed = false })},
	{82, "a freeze comes from nowhere", inEvent(isFinalRead, func(e *Event) { e.Response.GetAccount().Frozen = !e.Response.GetAccount().Frozen })},
	{83, "a till that may only receive pays", inPayment(isPlain, func(f *forgery, p *payment) bool {
		return f.confine(p, proposer(p), &pb.Restrictions{ReceiveOnly: true})
	})},
	{84, "a suspended member pays", inPayment(isPlain, func(f *forgery, p *payment) bool {
		return f.confine(p, term(proposer(p).Member, 0), &pb.Restrictions{Suspended: true})
	})},
	{86, "a confinement goes back", inEvent(func(e *Event) bool {
		return e.Request.GetGetConfinement() != nil && e.Response.GetConfinement().GetVersion() > 2 && len(e.Response.GetConfinement().SilentShards) == 0
	}, func(e *Event) { e.Response.GetConfinement().Version = 0 })},
	{87, "a voter is invited by a member that it shut out", inPayment(isVoted, func(f *forgery, p *payment) bool {
		for party := range p.yes {
			f.add(party, p.sent-10, &pb.Request{Body: &pb.Request_SetInviters{SetInviters: &pb.SetInvitersRequest{Members: []uint32{stranger}, Replaces: forgedVersion}}},
				&pb.Response{Body: &pb.Response_Inviters{Inviters: &pb.Inviters{Members: []uint32{stranger}, Version: forgedVersion + 1}}})
		}
		return true
	})},
	{88, "a revoked terminal is served", inPayment(isPlain, revokeProposer)},
	{89, "a revoked terminal's payment commits", inPayment(isPlain, revokeProposer)},
	{90, "a lease ends early", func(f *forgery) bool {
		return f.onGrants(func(first, _ *grant) bool {
			return f.add(first.holder, first.seen+1, &pb.Request{Body: &pb.Request_Renew{Renew: &pb.RenewRequest{Resource: lock.Proto(), Token: first.token}}}, refusal(pb.Code_CODE_STALE_TOKEN))
		})
	}},
	{91, "a fenced payment commits after the next grant", afterwards(func(p *payment) bool { return p.committed() && len(p.terms.Fences) > 0 }, statusSays(pending))},
	{93, "a value goes back", inEvent(func(e *Event) bool { return e.Request.GetGet() != nil && e.Response.GetValue().GetVersion() > 5 }, func(e *Event) { e.Response.GetValue().Version = 0 })},
	{94, "a pool grants one slot too many", inEvent(func(e *Event) bool { return e.Response.GetStanding().GetLease() != nil }, func(e *Event) { e.Response.GetStanding().Lease.Slot = poolSlots })},
	{100, "a stranger reads a payment", inPayment(isPlain, func(f *forgery, p *payment) bool {
		return f.add(term(stranger, 1), p.told+1, statusRequest(p.id, false), saying(p, committed))
	})},
	{103, "acts are missing", func(f *forgery) bool {
		f.Acts = f.Acts[:len(f.Acts)/2]
		return len(f.truth.Acts) > 0
	}},
	{107, "an audit finds differences", failed("audit", "the audit found differences")},
	{108, "a backup lacks a payment", inPayment(isPlain, func(f *forgery, p *payment) bool {
		promise, _ := f.truth.restoredUntil()
		return promise == 108 && f.editAll(func(e *Event) bool { return e.Tag == tagRestored && keyOf(idIn(e.Request)) == keyOf(p.id) }, func(e *Event) { e.Response = refusal(pb.Code_CODE_LOST) })
	})},
	{111, "lost payments are called expired", func(f *forgery) bool {
		return f.editAll(func(e *Event) bool { return e.code() == pb.Code_CODE_LOST }, func(e *Event) {
			e.Response = &pb.Response{Body: &pb.Response_Payment{Payment: &pb.Payment{Id: idIn(e.Request), State: aborted, Reason: pb.Code_CODE_EXPIRED}}}
		})
	}},
	{112, "a restored cluster issues an old token", func(f *forgery) bool { return f.onOp("lease-after-activation", func(o *Op) { o.N = 1 }) }},
	{96, "a live waiter is not served", func(f *forgery) bool {
		f.Ops = append(f.Ops, Op{Kind: "probe", N: 96, Text: "it lost its place"})
		return true
	}},
	{55, "history cannot be read after the archive decayed", func(f *forgery) bool {
		f.Faults = append(slices.Clone(f.Faults), Fault{Kinds: []string{"archive-decays"}})
		f.Finished = false
		return true
	}},
	{118, "a payment stays pending while a clock is wrong", func(f *forgery) bool {
		f.Faults = append(slices.Clone(f.Faults), Fault{Kinds: []string{"step-clock"}})
		return afterwards(isPlain, statusSays(pending))(f)
	}},
	{115, "a server never becomes ready", func(f *forgery) bool {
		f.Faults = append(slices.Clone(f.Faults), Fault{Kinds: []string{"kill"}, Stuck: "it is still catching up"})
		return true
	}},
	{129, "a member's vote is put down to a gateway that voted later", inPayment(isSignedByBank, func(f *forgery, p *payment) bool {
		caster := terminalOf(p.last.Detail.CastBy[0])
		return f.editAll(about(p, func(e *Event) bool { return isCast(e) && e.Who == caster }), func(e *Event) { e.Sent, e.Got = p.told-2, p.told-1 })
	})},
	{129, "a payment commits though the vote that counted was no", inPayment(isSignedByBank, func(f *forgery, p *payment) bool {
		return f.editAll(about(p, isCast), func(e *Event) { e.Request.GetVote().Yes = false })
	})},
	{129, "gateways that disagree are taken for liars", func(f *forgery) bool {
		f.Evidence = append(slices.Clone(f.Evidence), client.Evidence{Terminal: term(bank, 1), DoubleVotes: 1})
		return f.Finished
	}},
	{130, "a confined gateway is asked for its member's vote", inPayment(isSignedByBank, func(f *forgery, p *payment) bool {
		return f.edit(about(p, func(e *Event) bool { return e.Invitation != nil }), func(e *Event) { e.Who = term(bank, confinedGateway) })
	})},
	{130, "a till casts its member's vote", inPayment(isSignedByBank, func(f *forgery, p *payment) bool {
		return f.editAll(about(p, func(e *Event) bool { return len(e.Response.GetPayment().GetDetail().GetCastBy()) > 0 }), func(e *Event) {
			e.Response.GetPayment().Detail.CastBy[0].Number = bankTill
		})
	})},
}

func revokeProposer(f *forgery, p *payment) bool {
	f.Ops = append(f.Ops, Op{Kind: "revoke", Who: proposer(p), Start: p.sent - 20, End: p.sent - 10, OK: true})
	return true
}

const (
	caught  = "caught"
	missed  = "MISSED"
	noPlace = "no place"
)

// try plants a breach in a copy of a record, and says whether the promise that it breaks noticed.
func (b breach) try(r *Record, truth *checker) string {
	f := &forgery{*r, truth}
	f.Events = slices.Clone(r.Events)
	f.Ops = slices.Clone(r.Ops)
	f.Listings = slices.Clone(r.Listings)
	switch {
	case !b.plant(f):
		return noPlace
	case check(&f.Record).broken(b.promise) <= truth.broken(b.promise):
		return missed
	}
	return caught
}

// plantBreaches plants each breach in a copy of a record, and reports whether the promise that it breaks noticed each.
func plantBreaches(r *Record, truth *checker) bool {
	verdicts := make([]string, len(breaches))
	var all sync.WaitGroup
	room := make(chan struct{}, min(runtime.NumCPU(), 6))
	for i, b := range breaches {
		room <- struct{}{}
		all.Go(func() {
			defer func() { <-room }()
			verdicts[i] = b.try(r, truth)
		})
	}
	all.Wait()
	counts := map[string]int{}
	for i, b := range breaches {
		counts[verdicts[i]]++
		fmt.Printf("self-check: P%-3d %-8s %s\n", b.promise, verdicts[i], b.what)
	}
	fmt.Printf("Of %d planted breaches, %d were caught, %d were missed, and %d found no place in this record.\n", len(breaches), counts[caught], counts[missed], counts[noPlace])
	return counts[missed] == 0
}
