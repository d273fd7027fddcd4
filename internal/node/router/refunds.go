package router

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
)

// beforeRefund returns a call that looks a refund's sale up, and then submits the refund with what it has found.
// A shard cannot do that as it applies its log, since the sale may be on another shard, or in the archive.
//
// The caller may be no party to the sale, so the question is asked by way of the account that it would debit.
// The caller is never given the answer, and the coordinator uses it only once that account's signer has said yes.
//
// A sale that has committed may still wait for a shard. Only its own member, or a caller that may use that account, waits with it.
// Any other needs only that account's shard, which is asked first. So the same shards are needed whether or not there is a sale.
func (c *chain) beforeRefund(refund call.Pay) Submission {
	lookUp := &call.Status{ID: *refund.Terms.Remittance.Purpose().Refunds, Detail: true, Via: refund.Terms.Payer().Account}
	question := c.Call
	if lookUp.ID.Member() == question.Caller.Member() {
		question.Request = lookUp
		return Submission{Call: question, Waited: c.Waited, Done: c.withSale(refund)}
	}
	question.Request = &call.GetAccount{OnAccount: call.OnAccount{Account: lookUp.Via}, ToChange: true}
	return Submission{Call: question, Waited: c.Waited, Done: func(answer call.Answer, marked bool) {
		problem, refused := answer.(*domain.Problem)
		if refused && problem.Reason != domain.NotPermitted && problem.Reason != domain.UnknownAccount {
			c.Done(problem, marked)
			return
		}
		lookUp.Blind = refused
		c.ask(lookUp, c.withSale(refund))
	}}
}

// withSale returns what takes the answer to the look-up.
func (c *chain) withSale(refund call.Pay) Done {
	return func(answer call.Answer, marked bool) {
		var uncounted []ledger.Purchase
		var openFor time.Duration
		switch a := answer.(type) {
		case *domain.Payment:
			refund.Sale = commit.SaleOf(a, refund.Terms.Legs)
			if a.Detail.FromVersion1 && refund.Sale.ReversedBy(refund.Terms.Legs) {
				openFor = a.Detail.OpenFor()
				for _, credit := range refund.Terms.Credits() {
					uncounted = append(uncounted, ledger.Purchase{Account: credit.Account, Sale: a.ID})
				}
			}
		case *domain.Problem:
			if a.Reason != domain.NotFound && a.Reason != domain.Lost {
				c.Done(a, marked)
				return
			}
			refund.Sale = new(domain.Sale)
		}
		c.refund(&refund, uncounted, openFor)
	}
}

// refund submits one, once the totals of some purchases have been added up.
func (c *chain) refund(refund *call.Pay, uncounted []ledger.Purchase, openFor time.Duration) {
	if len(uncounted) == 0 {
		c.ask(refund, c.Done)
		return
	}
	c.recount(uncounted[0], openFor, func(found domain.Refunded) {
		refund.Sale.Recounts = append(refund.Sale.Recounts, domain.Recount{Account: uncounted[0].Account, Total: found})
		c.refund(refund, uncounted[1:], openFor)
	})
}
