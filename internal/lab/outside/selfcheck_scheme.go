//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// commitInstead makes every answer about a payment that aborted for a reason say that it committed.
func commitInstead(reason pb.Code, match func(*checker, *payment) bool) func(*forgery) bool {
	return func(f *forgery) bool {
		return f.onPayment(func(p *payment) bool { return p.abortedAs(reason) && !p.isHold() && match(f.truth, p) }, func(p *payment) bool {
			return f.editAll(about(p, func(e *Event) bool { return e.Response.GetPayment() != nil || e.Response.GetReceipt() != nil }), func(e *Event) {
				e.Response = paymentResponse(&pb.Payment{Id: p.id, State: committed, Detail: p.last.GetDetail()})
			})
		})
	}
}

// otherTerms changes a payment's terms in every answer that has them.
func otherTerms(match func(*payment) bool, change func(*pb.Terms)) func(*forgery) bool {
	return inPayment(match, func(f *forgery, p *payment) bool {
		return f.editAll(about(p, func(e *Event) bool {
			return e.Response.GetPayment().GetDetail() != nil || e.Response.GetReceipt() != nil
		}), func(e *Event) {
			e.Response = paymentResponse(proto.CloneOf(p.last))
			change(e.Response.GetPayment().Detail.Terms)
		})
	})
}

func inItems(kind string, change func(f *forgery, items []string) []string) func(*forgery) bool {
	return func(f *forgery) (any bool) {
		for i, l := range f.Listings {
			if l.Kind == kind && len(l.Items) > 1 {
				forged := *l
				forged.Items = change(f, slices.Clone(l.Items))
				f.Listings[i], any = &forged, true
			}
		}
		return any
	}
}

func keepFirst(_ *forgery, items []string) []string   { return items[:1] }
func repeatFirst(_ *forgery, items []string) []string { return append(items, items[0]) }

func inOp(match func(Op) bool, change func(*Op)) func(*forgery) bool {
	return func(f *forgery) bool {
		i := slices.IndexFunc(f.Ops, match)
		if i >= 0 {
			change(&f.Ops[i])
		}
		return i >= 0
	}
}

func voteIsMissed(promise uint64) func(*forgery) bool {
	return inOp(func(o Op) bool { return o.Kind == "needs-vote" && o.N == promise }, func(o *Op) { o.OK, o.Start, o.End = false, -time.Minute, -time.Second })
}

func inPayroll(funded bool, change func(f *forgery, p *Payroll)) func(*forgery) bool {
	return func(f *forgery) bool {
		i := slices.IndexFunc(f.Payrolls, func(p Payroll) bool { return p.Funded == funded })
		if i >= 0 {
			f.Payrolls = slices.Clone(f.Payrolls)
			change(f, &f.Payrolls[i])
		}
		return i >= 0
	}
}

func (f *forgery) editPostings(change func(*pb.Posting)) bool {
	return f.editAll(func(e *Event) bool { return e.Response.GetPostings() != nil }, func(e *Event) {
		for _, x := range e.Response.GetPostings().Postings {
			change(x)
		}
	})
}

func getsStuck(kind string) func(*forgery) bool {
	return func(f *forgery) bool {
		f.Faults = append(slices.Clone(f.Faults), Fault{Kinds: []string{kind}, Stuck: "it never finished"})
		return true
	}
}

func withMemo(memo string) func(*Event) bool {
	return func(e *Event) bool { return e.Request.GetPay().GetTerms().GetMemo() == memo }
}

func isCapturedFurther(p *payment) bool { return p.isFurtherCapture() && p.committed() }

var schemeBreaches = []breach{
	{3, "a gateway's own yes counts as its member's", inPayment(func(p *payment) bool { return p.committed() && p.yes[client.Member(patchyBank)] != 0 }, func(f *forgery, p *payment) bool {
		return f.editAll(about(p, isYes), func(e *Event) { e.Request.GetVote().ForMember = false })
	})},
	{3, "a voter's yes was for its member", inPayment(func(p *payment) bool {
		return isVoted(p) && p.yes[client.Member(bank)]+p.yes[client.Member(patchyBank)] == 0
	}, func(f *forgery, p *payment) bool {
		return f.editAll(about(p, isYes), func(e *Event) { e.Request.GetVote().ForMember = true })
	})},
	{34, "a payment that is no refund is too much of one", abortAs(isPlain, pb.Code_CODE_EXCESS_REFUND)},
	{34, "a sound refund is not refundable", abortAs(func(p *payment) bool { return p.committed() && p.sale != nil && p.sale.told < p.sent }, pb.Code_CODE_NOT_REFUNDABLE)},
	{34, "an account with no limit is over it", abortAs(func(p *payment) bool { return isPlain(p) && p.payer() < firstLimited }, pb.Code_CODE_OVER_LIMIT)},
	{34, "a trader fails a requirement", abortAs(func(p *payment) bool { return isPlain(p) && proposer(p).Member <= traders }, pb.Code_CODE_REQUIREMENT_UNMET)},
	{50, "a child numbers its postings from 1", func(f *forgery) bool {
		child := f.truth.byShard[uint32(max(1, f.Shards))]
		return len(child) > 0 && f.editPostings(func(x *pb.Posting) {
			if x.Shard == child[0].Shard {
				x.Number -= child[0].Number - 1
			}
		})
	}},
	{54, "a posting lacks its hold", func(f *forgery) bool {
		return slices.ContainsFunc(f.truth.inOrder, isCapturedFurther) && f.editPostings(func(x *pb.Posting) { x.DrawsOn = nil })
	}},
	{63, "a hold ends as drawn, with money left", abortAs(func(p *payment) bool { return isPartial(p) && len(p.draws) == 0 }, pb.Code_CODE_DRAWN)},
	{65, "a hold is captured, and drawn on too", commitInstead(pb.Code_CODE_NOT_HELD, func(_ *checker, p *payment) bool { return p.isFurtherCapture() && p.hold.committed() })},
	{65, "a capture of a hold that was voided is id_reused", afterwards(func(p *payment) bool { return p.isHold() && p.abortedAs(pb.Code_CODE_CANCELLED) && len(p.draws) == 0 },
		func(p *payment) (*pb.Request, *pb.Response) {
			return voteRequest(p.id, nil, true, 0), refusal(pb.Code_CODE_ID_REUSED)
		})},
	{110, "a restored account holds a cent too much", func(f *forgery) bool {
		return f.editAll(func(e *Event) bool { return e.Tag == tagRestored && e.Response.GetAccount().GetId() == payrollAccount }, func(e *Event) {
			a := e.Response.GetAccount()
			a.Held = fmt.Sprint(number(a.Held) + 1)
		})
	}},
	{120, "status says that the shipped logs are newer than they are", func(f *forgery) bool {
		taken := slices.ContainsFunc(f.Ops, func(o Op) bool { return o.Kind == "place-taken" })
		return taken && f.onOp("restorable", func(o *Op) { o.Start = time.Hour })
	}},
	{120, "a restore to a time lacks what came before it", inOp(func(o Op) bool { return o.Kind == "time-chosen" }, func(o *Op) { o.Start = time.Hour })},
	{121, "a payment waits for the place", func(f *forgery) bool {
		f.Faults = append(slices.Clone(f.Faults), Fault{Kinds: []string{"place-down"}, Start: -time.Minute})
		return inOp(func(o Op) bool { return o.Kind == "clean" }, func(o *Op) { o.OK, o.Start, o.End = false, -time.Minute, -time.Second })(f)
	}},
	{123, "an amount with a point is accepted", inEvent(func(e *Event) bool { return e.Promise == 123 && e.Response != nil }, func(e *Event) { e.Response = &pb.Response{} })},
	{127, "a stranger's authorisation credits a guarded account", func(f *forgery) bool {
		return f.onPayment(func(p *payment) bool {
			return p.authorisedBy != never && len(p.terms.Legs) > 2 && !f.truth.mayUse(proposer(p).Member, p.terms.Legs[2].Account, Span{p.sent, p.told})
		}, func(p *payment) bool {
			return f.impose(p, &pb.Account{Id: p.terms.Legs[2].Account, Guarded: true, GuardVersion: forgedVersion})
		})
	}},
	{128, "a payee is told not_found", inPayment(isPlain, func(f *forgery, p *payment) bool {
		return f.add(term(ownerOf(p.terms.Legs[1].Account), 1), p.told+1, statusRequest(p.id, false), refusal(pb.Code_CODE_NOT_FOUND))
	})},
	{131, "a payment waits for a gateway that hangs", voteIsMissed(131)},
	{132, "a poll misses an invitation", voteIsMissed(132)},
	{133, "a modest member is refused", inPayment(func(p *payment) bool { return p.terms.Memo == "modest" }, func(f *forgery, p *payment) bool {
		return f.editAll(about(p, func(e *Event) bool { return e.Response != nil }), func(e *Event) { e.Response = refusal(pb.Code_CODE_VOTER_BEHIND) })
	})},
	{133, "refusals are slow", func(f *forgery) bool {
		return f.editAll(withMemo("flood"), func(e *Event) { e.Got += 3 * time.Second })
	}},
	{134, "refunds exceed their sale", commitInstead(pb.Code_CODE_EXCESS_REFUND, func(_ *checker, p *payment) bool {
		credit := p.terms.Legs[1]
		return p.reverses() && credit.Amount+sum(p.sale.refunds, credit.Account, (*payment).committed) > -p.sale.moved()[credit.Account]
	})},
	{134, "a refund goes to another account", commitInstead(pb.Code_CODE_NOT_REFUNDABLE, func(_ *checker, p *payment) bool { return p.sale != nil && p.sale.committed() && !p.reverses() })},
	{134, "a sale forgets its refunds", func(f *forgery) bool {
		return f.editAll(func(e *Event) bool { return len(e.Response.GetRefunds().GetTotals()) > 0 }, func(e *Event) { e.Response.GetRefunds().Totals[0].Refunded = 0 })
	}},
	{135, "a stranger learns that a sale is absent", func(f *forgery) bool {
		return f.editAll(func(e *Event) bool {
			p := e.Response.GetPayment()
			return p.GetReason() == pb.Code_CODE_TIMED_OUT && p.Id.Proposer.Member == stranger
		}, func(e *Event) { e.Response.GetPayment().Reason = pb.Code_CODE_NOT_REFUNDABLE })
	}},
	{136, "the operators' limit is passed", commitInstead(pb.Code_CODE_OVER_LIMIT, func(c *checker, p *payment) bool {
		a := c.final[p.payer()]
		return a.SpentToday+p.debit() > a.OperatorDailyLimit
	})},
	{136, "a till passes its limit", func(f *forgery) bool {
		return f.editAll(func(e *Event) bool { return e.Request.GetSetConfinement().GetRestrictions().GetDailyLimit() != 0 }, func(e *Event) { e.Request.GetSetConfinement().Restrictions.DailyLimit /= 2 })
	}},
	{136, "what a void freed is not given back", func(f *forgery) bool {
		return f.editAll(func(e *Event) bool { return isFinalRead(e) && e.Response.GetAccount().SpentToday > 0 }, func(e *Event) { e.Response.GetAccount().SpentToday++ })
	}},
	{137, "a payment commits without its fee or voter", commitInstead(pb.Code_CODE_REQUIREMENT_UNMET, func(c *checker, p *payment) bool {
		return c.requirement().surely(Span{p.sent, p.told}, func(v value) bool { return v.fallsShort(p.terms) })
	})},
	{138, "draws exceed their hold", commitInstead(pb.Code_CODE_NOT_HELD, func(_ *checker, p *payment) bool {
		return p.hold != nil && p.sent < p.hold.told && p.debit() > p.hold.undrawn()
	})},
	{138, "a further capture pays another account", otherTerms(isCapturedFurther, func(t *pb.Terms) { t.Legs[1].Account = shopAccount })},
	{138, "a hold's fee is never paid", otherTerms(func(p *payment) bool { return isCapturedFurther(p) && len(p.terms.Legs) > 2 }, func(t *pb.Terms) { t.Legs = t.Legs[:2] })},
	{138, "a freeze stops a further capture", abortAs(isCapturedFurther, pb.Code_CODE_ACCOUNT_FROZEN)},
	{138, "a hold that stands is not held", abortAs(func(p *payment) bool { return isCapturedFurther(p) && !p.mayBeUnheld() }, pb.Code_CODE_NOT_HELD)},
	{139, "lists lack holds", inItems("holds", keepFirst)},
	{139, "lists have a stranger's hold", inItems("holds", func(f *forgery, items []string) []string {
		i := slices.IndexFunc(f.truth.inOrder, func(p *payment) bool { return p.isHold() && p.id.Proposer.Member == firm })
		return append(items, text(f.truth.inOrder[max(i, 0)].id))
	})},
	{140, "a line is paid twice", inPayroll(true, func(f *forgery, p *Payroll) {
		f.editPostings(func(x *pb.Posting) {
			if x.Account == p.Lines[0].Account {
				x.Reference = p.Lines[0].Reference
			}
		})
	})},
	{140, "a payroll that lacks funds pays some", inPayroll(true, func(_ *forgery, p *Payroll) { p.Funded, p.Exit = false, 3 })},
	{141, "an order is paid twice", commitInstead(pb.Code_CODE_DUPLICATE_REFERENCE, func(c *checker, p *payment) bool {
		return millis(p.terms.OnceWithinMs) == time.Hour && slices.ContainsFunc(c.orders[p.order()], (*payment).committed)
	})},
	{141, "another member uses a reference up", func(f *forgery) bool {
		return abortAs(func(p *payment) bool {
			return p.committed() && p.terms.OnceWithinMs != 0 && len(f.truth.orders[p.order()]) == 1
		}, pb.Code_CODE_DUPLICATE_REFERENCE)(f)
	}},
	{141, "another member finds an order", inEvent(func(e *Event) bool { return e.Request.GetGetOrder() != nil && e.ok() }, func(e *Event) { e.Who = term(stranger, 1) })},
	{142, "look-ups lack postings", inItems("lookUp", keepFirst)},
	{142, "look-ups repeat a posting", inItems("lookUp", repeatFirst)},
	{143, "a closing balance is wrong", inItems("report", func(_ *forgery, items []string) []string { return append(items[1:], items[0]+"1") })},
	{143, "reports lack accounts", inItems("report", keepFirst)},
	{144, "a proposal is given another's result", inOp(func(o Op) bool { return o.Kind == "payAll" && o.OK }, func(o *Op) { o.Result.ID.Key[15]++ })},
	{144, "a choice goes to another invitation", inEvent(func(e *Event) bool { return isNo(e) && e.Who.Number == bulkGateway && e.Tag == "" }, func(e *Event) { e.Request.GetVote().Yes = true })},
	{145, "a preview has terms that nobody proposed", inEvent(func(e *Event) bool { return e.Tag == tagPreview }, func(e *Event) { e.Invitation.Terms.Memo = "other" })},
	{145, "a stranger is shown a preview", inEvent(func(e *Event) bool { return e.Tag == tagPreview }, func(e *Event) { e.Who = term(stranger, 1) })},
	{146, "a split never finishes", getsStuck("grow")},
	{147, "a move never finishes", getsStuck("move")},
	{148, "a shard whose disks are all old answers", inEvent(func(e *Event) bool { return e.Tag == tagAllOld }, func(e *Event) {
		e.Response = &pb.Response{Body: &pb.Response_Account{Account: &pb.Account{Id: e.Request.GetGetAccount().Account}}}
	})},
	{149, "Node says committed of an abort", inOp(func(o Op) bool { return o.Kind == "pay" && usesNode(o.Who) && o.Result.State == aborted }, func(o *Op) { o.Result.State, o.Result.Reason = committed, 0 })},
	{149, "a capture succeeds with another amount", inOp(func(o Op) bool { return strings.HasPrefix(o.Kind, "capture") && o.Result.State == committed }, func(o *Op) { o.N++ })},
	{150, "a door never comes back", getsStuck("door-kill")},
	{159, "a mirror says that it is newer than it is", inOp(func(o Op) bool { return o.Kind == "mirror" }, func(o *Op) { o.N = 1 << 30 })},
}
